"""Lower bounds on the ages of a federation's rows, which carry retention across a move or a restore.

Two clusters share no clock, so an export states ages in its own ledger time, and they count on from the last
page of the import. Every approximation makes a row younger. See journal/retention-across-imports.md.
"""

import bisect
import itertools
from collections.abc import Callable, Iterable
from operator import attrgetter, itemgetter

from fedkin.ledger.state import ClusterState, Federation, TimeMark
from fedkin.protocol.transfer import AgeMark

_AGE_BIT_COUNT = 6


def round_age(age_s: int) -> int:
    """Round down by at most 3%, so that 90 days have under 600 distinct ages."""
    shift = max(0, age_s.bit_length() - _AGE_BIT_COUNT)
    return age_s >> shift << shift


def find_age(marks: list[AgeMark], key: int) -> int:
    """Return the least age in seconds of the row with `key`."""
    index = bisect.bisect_left(marks, key, key=itemgetter(0))
    return marks[index][1] if index < len(marks) else 0


def find_last_key(marks: Iterable[AgeMark], min_age_s: float) -> int:
    """Return the highest key among the marks with at least this age, or 0."""
    return max((key for key, age_s in marks if age_s >= min_age_s), default=0)


def get_import_age(cluster: ClusterState, federation: Federation) -> int:
    """Return the least number of seconds since the last page of the federation's import."""
    progress = federation.lifecycle.imported
    return find_age(list_position_ages(cluster), progress.last_page_position) if progress else 0


def list_position_ages(cluster: ClusterState) -> list[AgeMark]:
    return _convert_time_marks(cluster, attrgetter("position"), [], 0)


def list_upload_ages(cluster: ClusterState, federation: Federation) -> list[AgeMark]:
    """The keys are upload ids."""
    imported = progress.upload_ages if (progress := federation.lifecycle.imported) else []
    return _convert_time_marks(
        cluster, attrgetter("upload_id"), imported, get_import_age(cluster, federation)
    )


def list_model_ages(cluster: ClusterState, federation: Federation) -> list[AgeMark]:
    """The keys are the positions at which the models were committed or imported."""
    imported = progress.model_ages if (progress := federation.lifecycle.imported) else []
    return _convert_time_marks(cluster, attrgetter("position"), imported, get_import_age(cluster, federation))


def _convert_time_marks(
    cluster: ClusterState, get_key: Callable[[TimeMark], int], imported: list[AgeMark], import_age_s: int
) -> list[AgeMark]:
    """Merge the cluster's marks with `imported`, and omit each that another one implies."""
    marks = itertools.chain(
        ((key, age_s + import_age_s) for key, age_s in imported),
        ((get_key(mark), max(0, int(cluster.clock_s - mark.clock_s))) for mark in cluster.time_marks),
    )
    result: list[AgeMark] = []
    for key, age_s in sorted(marks, key=itemgetter(1, 0), reverse=True):
        if not result or key > result[-1][0]:
            result.append((key, age_s))
    return result
