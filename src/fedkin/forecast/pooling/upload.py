"""Writes a store's own estimates into the tables of its upload."""

from weakref import WeakKeyDictionary

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Indexes
from fedkin.forecast.pooling.estimates import OwnEstimates, estimate_tables
from fedkin.forecast.pooling.product_seasons import fit_season_slopes
from fedkin.forecast.pooling.tables import (
    LAUNCH_COURSE_NAME,
    MAX_LOG_INDEX,
    MAX_LOG_LEVEL,
    PRODUCT_EFFECTS_NAME,
    PRODUCT_SEASONS_NAME,
    PRODUCT_TABLE_NAMES,
    PROFILE_NAME,
    RELATIVE_LEVELS_NAME,
    SEASON_SLOPES_NAME,
    decode_evidence,
    merge_evidence,
)
from fedkin.protocol.schema import Parameters

# The rest of a row holds the neighbors' evidence, so that a blend averages the noise of more stores than it
# has inputs. journal/young-stores.md has the measurements.
_STEP = 0.3

# A simulation uploads many times from one table.
_estimates: WeakKeyDictionary[FeatureTable, tuple[object, OwnEstimates]] = WeakKeyDictionary()


def get_own_estimates(
    parameters: Parameters,
    table: FeatureTable,
    full_table: FeatureTable,
    secret: bytes | None,
    shared_columns: Indexes,
    shares_dates: bool,
) -> OwnEstimates:
    """Return `estimate_tables` for the federation of `parameters`, computed once for each table."""
    has_all_tables = PROFILE_NAME in parameters
    key = (full_table.history.period_count, secret, shared_columns.tobytes(), has_all_tables, shares_dates)
    if table not in _estimates or _estimates[table][0] != key:
        own = estimate_tables(table, full_table, secret, shared_columns, has_all_tables, shares_dates)
        _estimates[table] = key, own
    return _estimates[table][1]


def write_evidence(
    parameters: Parameters,
    table: FeatureTable,
    full_table: FeatureTable,
    secret: bytes | None,
    shared_columns: Indexes,
    shares_dates: bool = True,
) -> Parameters:
    """Return `parameters` with the results of `estimate_tables` in those tables that its federation has."""
    if RELATIVE_LEVELS_NAME not in parameters:
        return parameters
    own = get_own_estimates(parameters, table, full_table, secret, shared_columns, shares_dates)
    levels, product_indexes = own.levels.log_ratios, table.history.product_indexes
    if PROFILE_NAME in parameters:
        # The receiver applies the course to its own launch, so the level must be the later one.
        course = decode_evidence(parameters[LAUNCH_COURSE_NAME], MAX_LOG_INDEX)[0]
        levels = levels - own.levels.launch_shares @ course / MAX_LOG_LEVEL
    tables = own.tables | {RELATIVE_LEVELS_NAME: (levels[:, None], own.levels.precisions)}
    if own.recent_weeks:
        seasons, known_shares = decode_evidence(
            parameters[PRODUCT_SEASONS_NAME][product_indexes], MAX_LOG_INDEX
        )
        tables[SEASON_SLOPES_NAME] = fit_season_slopes(own.recent_weeks, seasons), known_shares.mean()
    result = dict(parameters)
    for name in tables.keys() & parameters.keys():
        estimates, precisions = tables[name]
        rows = product_indexes[shared_columns] if name in PRODUCT_TABLE_NAMES else slice(None)
        if name == PRODUCT_EFFECTS_NAME:
            estimates, precisions = (each[:, : result[name].shape[1]] for each in (estimates, precisions))
        result[name] = result[name].copy()
        result[name][rows] = merge_evidence(result[name][rows], estimates, precisions, _STEP)
    if own.profile:
        result[PROFILE_NAME] = own.profile.update(parameters[PROFILE_NAME])
    return result
