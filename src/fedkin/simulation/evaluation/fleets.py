"""The synthetic fleets. A *layout* says how the stores differ, and a `Training` how they learn."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import numpy as np
from numpy.random import Generator

from fedkin.simulation.evaluation.synthetic_task import FEATURE_COUNT, ITEM_COUNT, SyntheticTask, Training
from fedkin.simulation.evaluation.task import DEFAULT_ROUND_COUNT, Fault, Fleet, Indexes, Matrix

EVENT_ROUND = 28
DEPARTMENT_COUNT = 5
UNEQUAL_SIZES = (70, 40, 20, 12, 6, 4, 2, 2, 1, 1, 1, 1)
SIMILAR_SIZES = (60, 40, 30, 20, 10)
_FEATURE_DEVIATIONS = np.array([0.35, 0.2, 0.2, 0.15, 0.15, 0.12, 0.12, 0.08])


@dataclass
class _Layout:
    deviations: Matrix
    """Each store's coefficients less those of the chain, with the axes (store, item, feature)."""
    final_deviations: Matrix | None = None
    row_counts: Indexes | None = None
    fleet_arguments: dict[str, Any] = field(default_factory=dict)


def _draw_patterns(generator: Generator, count: int) -> Matrix:
    """Draw coefficients with a storewide, a per-department and a per-item component."""
    storewide, departments, items = (
        generator.standard_normal((count, size, FEATURE_COUNT)) for size in (1, DEPARTMENT_COUNT, ITEM_COUNT)
    )
    patterns = 0.5 * storewide + 0.75 * departments[:, np.arange(ITEM_COUNT) % DEPARTMENT_COUNT] + 0.4 * items
    return np.asarray(patterns * _FEATURE_DEVIATIONS, np.float32)


def _create_types(
    generator: Generator,
    sizes: Sequence[int] = UNEQUAL_SIZES,
    contrast: float = 1.0,
    individuality: float = 0,
) -> _Layout:
    types = generator.permutation(np.repeat(np.arange(len(sizes)), sizes))
    deviations = contrast * _draw_patterns(generator, len(sizes))[types]
    deviations += individuality * _draw_patterns(generator, len(types))
    type_sizes = np.array(sizes)[types]
    subgroups = {"rare": (type_sizes > 1) & (type_sizes <= 6), "unique": type_sizes == 1}
    members = {name: np.flatnonzero(mask) for name, mask in subgroups.items() if mask.any()}
    return _Layout(deviations, fleet_arguments={"subgroups": members})


def _create_continuum(generator: Generator, is_ring: bool) -> _Layout:
    if is_ring:
        angles = generator.uniform(0, 2 * np.pi, 160)
        coordinates = np.stack([np.cos(angles), np.sin(angles)], axis=1)
    else:
        coordinates = generator.uniform(-1.2, 1.2, (160, 2))
    return _Layout(np.tensordot(coordinates.astype(np.float32), _draw_patterns(generator, 2), 1))


def _create_changes(generator: Generator) -> _Layout:
    layout = _create_types(generator, SIMILAR_SIZES)
    changed = np.arange(0, len(layout.deviations), 10)
    layout.final_deviations = layout.deviations.copy()
    for store in changed:
        other_types = np.flatnonzero((layout.deviations != layout.deviations[store]).any(axis=(1, 2)))
        layout.final_deviations[store] = layout.deviations[generator.choice(other_types)]
    layout.fleet_arguments = {
        "subgroups": {"changed": changed},
        "event_rounds": dict.fromkeys(changed.tolist(), EVENT_ROUND),
    }
    return layout


def _create_newcomers(generator: Generator) -> _Layout:
    layout = _create_types(generator, SIMILAR_SIZES)
    new = np.arange(0, len(layout.deviations), 7)
    # Half of the new stores join in one round; the others join one by one.
    join_rounds = {int(store): EVENT_ROUND + (index % 2) * index // 2 for index, store in enumerate(new)}
    layout.fleet_arguments = {
        "subgroups": {"new": new},
        "event_rounds": join_rounds,
        "offline_rounds": {store: range(join_round) for store, join_round in join_rounds.items()},
    }
    return layout


def _create_short_newcomers(generator: Generator) -> _Layout:
    """New stores have 15 rows, and the others 200."""
    layout = _create_newcomers(generator)
    layout.row_counts = np.full(len(layout.deviations), 200)
    layout.row_counts[layout.fleet_arguments["subgroups"]["new"]] = 15
    return layout


def _create_hierarchy(generator: Generator) -> _Layout:
    """Three types with four subtypes each."""
    subtypes = generator.integers(12, size=160)
    return _Layout(
        _draw_patterns(generator, 3)[subtypes // 4] + 0.5 * _draw_patterns(generator, 12)[subtypes]
    )


def _create_unequal_histories(generator: Generator) -> _Layout:
    layout = _create_types(generator, SIMILAR_SIZES)
    layout.row_counts = np.geomspace(15, 1500, len(layout.deviations)).astype(np.int64)
    layout.fleet_arguments["subgroups"] = {
        "short history": np.flatnonzero(layout.row_counts < 50),
        "long history": np.flatnonzero(layout.row_counts > 500),
    }
    return layout


def _create_outages(generator: Generator) -> _Layout:
    layout = _create_types(generator, SIMILAR_SIZES)
    offline = np.arange(0, len(layout.deviations), 3)
    starts = generator.integers(3, 15, len(offline))
    layout.fleet_arguments = {
        "subgroups": {"often offline": offline},
        "offline_rounds": {
            int(store): range(start, start + 36) for store, start in zip(offline, starts, strict=True)
        },
    }
    return layout


def _create_departments(generator: Generator) -> _Layout:
    """Two independent type assignments, each of which determines half of the items."""
    first, second = (_create_types(generator, (60, 45, 35, 20)).deviations for _ in range(2))
    return _Layout(np.where((np.arange(ITEM_COUNT) % 2 == 0)[:, None], first, second))


def _create_faults(generator: Generator, fault: Fault) -> _Layout:
    layout = _create_types(generator, SIMILAR_SIZES)
    layout.fleet_arguments["faults"] = dict.fromkeys(range(5, len(layout.deviations), 10), fault)
    return layout


@dataclass(frozen=True)
class FleetDefinition:
    create_layout: Callable[[Generator], _Layout]
    training: Training
    row_count: int = 160
    is_held_out: bool = False
    """Whether the fleet was kept out of the development of the default rule."""


_LINEAR_SGD = Training("linear", "sgd", 0.4)
_LINEAR_ADAM = Training("linear", "adam", 0.02, proximal_weight=0.01)
_FACTORIZED_SGD = Training("factorized", "sgd", 0.4, proximal_weight=0.02)
_FACTORIZED_ADAM = Training("factorized", "adam", 0.015)
_MLP_SGD = Training("mlp", "sgd", 0.6)
_MLP_ADAM = Training("mlp", "adam", 0.02, proximal_weight=0.01)
_DEEP_SGD = Training("deep", "sgd", 0.5)
_DEEP_ADAM = Training("deep", "adam", 0.02)

FLEETS = {
    "types": FleetDefinition(_create_types, _MLP_ADAM),
    "types-sgd": FleetDefinition(_create_types, _FACTORIZED_SGD),
    "subtle-types": FleetDefinition(
        partial(_create_types, sizes=SIMILAR_SIZES, contrast=0.4), _FACTORIZED_ADAM
    ),
    "individual": FleetDefinition(
        partial(_create_types, sizes=SIMILAR_SIZES, contrast=0.5, individuality=0.3), _LINEAR_ADAM
    ),
    "ring": FleetDefinition(partial(_create_continuum, is_ring=True), _MLP_SGD),
    "alike": FleetDefinition(partial(_create_types, sizes=(160,)), _MLP_ADAM),
    "changes": FleetDefinition(_create_changes, _MLP_ADAM),
    "newcomers": FleetDefinition(_create_newcomers, _FACTORIZED_ADAM),
    "histories": FleetDefinition(_create_unequal_histories, _LINEAR_SGD),
    "outages": FleetDefinition(_create_outages, _MLP_SGD),
    "departments": FleetDefinition(_create_departments, _LINEAR_ADAM),
    "small-fleet": FleetDefinition(partial(_create_types, sizes=(8, 6, 4, 2)), _FACTORIZED_ADAM),
    "histories-many-steps": FleetDefinition(_create_unequal_histories, replace(_MLP_ADAM, step_count=48)),
    "types-deep": FleetDefinition(_create_types, _DEEP_ADAM, row_count=200),
    "types-few-steps": FleetDefinition(_create_types, replace(_LINEAR_SGD, step_count=5)),
    "small-fleet-sgd": FleetDefinition(partial(_create_types, sizes=(10, 7, 5, 3)), _MLP_SGD),
    "plane": FleetDefinition(partial(_create_continuum, is_ring=False), _LINEAR_ADAM),
    "changes-sgd": FleetDefinition(_create_changes, _FACTORIZED_SGD),
    "newcomers-deep": FleetDefinition(_create_newcomers, _DEEP_SGD),
    "histories-factorized": FleetDefinition(
        _create_unequal_histories, replace(_FACTORIZED_ADAM, step_count=40)
    ),
    "short-newcomers": FleetDefinition(_create_short_newcomers, _MLP_SGD),
    "small-subtle": FleetDefinition(
        partial(_create_types, sizes=(4, 4, 4), contrast=0.25), replace(_FACTORIZED_ADAM, step_count=30)
    ),
}
FAULT_FLEETS = {
    f"faults-{fault}": FleetDefinition(partial(_create_faults, fault=fault), _FACTORIZED_ADAM)
    for fault in ("absent", "noise", "huge", "copy", "sign_flip")
}
_HELD_OUT_FLEETS = {
    "many-small-types": FleetDefinition(partial(_create_types, sizes=[8] * 15), _DEEP_ADAM, row_count=240),
    "two-types": FleetDefinition(
        partial(_create_types, sizes=(100, 25), contrast=0.6), replace(_FACTORIZED_SGD, step_count=30), 100
    ),
    "hierarchy": FleetDefinition(_create_hierarchy, _FACTORIZED_ADAM),
    "ring-slow": FleetDefinition(
        partial(_create_continuum, is_ring=True), Training("linear", "sgd", 0.1, batch_size=96)
    ),
    "plane-deep": FleetDefinition(partial(_create_continuum, is_ring=False), _DEEP_SGD, row_count=300),
    "changes-linear": FleetDefinition(_create_changes, _LINEAR_ADAM),
    "short-newcomers-deep": FleetDefinition(_create_short_newcomers, _DEEP_ADAM),
    "histories-sgd": FleetDefinition(_create_unequal_histories, replace(_MLP_SGD, step_count=32)),
    "outages-factorized": FleetDefinition(_create_outages, _FACTORIZED_ADAM, row_count=100),
    "small-fleet-linear": FleetDefinition(partial(_create_types, sizes=(6, 5, 3, 1)), _LINEAR_SGD, 300),
    "small-subtle-deep": FleetDefinition(partial(_create_types, sizes=(6, 6, 4), contrast=0.35), _DEEP_ADAM),
}
FLEETS |= FAULT_FLEETS | {name: replace(fleet, is_held_out=True) for name, fleet in _HELD_OUT_FLEETS.items()}

LARGE_FLEETS = {
    "types-12000": FleetDefinition(
        partial(
            _create_types, sizes=(5000, 3000, 1500, *[400] * 4, *[100] * 6, *[20] * 10, *[4] * 20, *[1] * 20)
        ),
        _FACTORIZED_ADAM,
        is_held_out=True,
    ),
    "types-wide": FleetDefinition(
        partial(_create_types, sizes=(36, 8, 3, 1)), Training("wide", "adam", 0.002, 8)
    ),
}
"""Fleets that take minutes per run and are evaluated only on request."""


def create_fleet(name: str, seed: int, round_count: int = DEFAULT_ROUND_COUNT) -> Fleet:
    definition = (FLEETS | LARGE_FLEETS)[name]
    generator = np.random.default_rng([seed, 0])
    chain = 1.2 * _draw_patterns(generator, 1)
    layout = definition.create_layout(generator)
    store_count = len(layout.deviations)
    first = chain + layout.deviations
    final = first if layout.final_deviations is None else chain + layout.final_deviations
    row_counts = (
        np.full(store_count, definition.row_count) if layout.row_counts is None else layout.row_counts
    )
    return Fleet(
        SyntheticTask(definition.training, row_counts, first, final, EVENT_ROUND, seed),
        seed,
        round_count,
        get_true_positions=lambda index: (final if index >= EVENT_ROUND else first).reshape(store_count, -1),
        **layout.fleet_arguments,
    )
