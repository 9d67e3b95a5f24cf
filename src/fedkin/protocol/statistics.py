"""Recognizes running statistics that the schema takes for trained tensors, by names and initial values.

The schema's pattern of names defines the layout of `int8` and cannot grow. These tensors are encoded like
trained ones, but count in no distance.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from fnmatch import fnmatchcase
from typing import NamedTuple

from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.schema import FLOAT_DTYPES, Buffer, Parameters, Schema

_VARIANCE_NAME = re.compile(r"(?i)(?<!log_)(?<![a-z])var(iance)?(?=(:\d+)?$)")
_AFFINE_WORD = re.compile(r"(?i)(scale|bias|offset|gamma|beta)")
_AFFINE_NAME = re.compile(_AFFINE_WORD.pattern + r"(:\d+)?$")
_NORMALIZATION_NAME = re.compile(
    r"(?i)norm(?!al)|normali[sz](ation|er)|(?<![a-z])(bn|running|moving)(?![a-z])"
)
_LAST_NAME_PART = re.compile(r"[^./]*$")
_MAX_ELEMENT_FRACTION = 0.5
"""Vectors that make up more of a model are its parameters, such as those of a posterior."""


class Statistic(NamedTuple):
    layer: str
    is_variance: bool


def match_statistic_patterns(schema: Schema, patterns: Sequence[str]) -> set[str]:
    """Return the names of the float tensors that the setting `running_statistics` matches, or raise."""
    float_names = [tensor.name for tensor in schema.tensors if tensor.dtype in FLOAT_DTYPES]
    names: set[str] = set()
    for pattern in patterns:
        if not (matches := {name for name in float_names if name == pattern or fnmatchcase(name, pattern)}):
            raise InvalidRequestError(f"running_statistics pattern {pattern!r} matches no float tensor")
        names |= matches
    if names and all(tensor.name in names for tensor in schema.list_trained_tensors()):
        raise InvalidRequestError("running_statistics matches every trained tensor; at least one must remain")
    return names


def find_unlisted_statistics(
    schema: Schema, initial_payload: Buffer, patterns: Sequence[str] = ()
) -> dict[str, Statistic]:
    """Return by name the trained tensors that match one of `patterns`, or are recognized as statistics."""
    initial, stated_names = schema.unpack(initial_payload), match_statistic_patterns(schema, patterns)
    trained = {tensor.name: initial[tensor.name] for tensor in schema.list_trained_tensors()}
    stated = {
        name: Statistic(_LAST_NAME_PART.sub("", name), bool((values > 0).all()))
        for name, values in trained.items()
        if name in stated_names
    }
    statistics = stated | _recognize_statistics(trained)
    return statistics if len(statistics) < len(trained) else stated


def _recognize_statistics(trained: Parameters) -> dict[str, Statistic]:
    """Return by name a normalization's positive vector `var`, and the vectors of a new batch normalization.

    That is a layer with the name of a normalization, two vectors of ones and two of zeros, of which at most
    two have the name of a scale or bias. Those look like its statistics.
    `mean` and `var` may be trained, so they count only as a pair beside a scale or bias. `var` also counts
    if its layer has the name of a normalization.
    """
    statistics: dict[str, Statistic] = {}
    layers: dict[str, list[str]] = defaultdict(list)
    for name in trained:
        layers[_LAST_NAME_PART.sub("", name)].append(name)
    layers.pop("", None)
    for layer, names in layers.items():
        for name in filter(_VARIANCE_NAME.search, names):
            if trained[name].ndim == 1 and (trained[name] > 0).all():
                has_affine = any(_AFFINE_NAME.search(each) for each in names)
                if has_affine and (mean_name := _VARIANCE_NAME.sub("mean", name)) in trained:
                    statistics |= {name: Statistic(name, True), mean_name: Statistic(name, False)}
                elif _NORMALIZATION_NAME.search(name):
                    statistics[name] = Statistic(name, True)
        affine_count = sum(bool(_AFFINE_WORD.search(name, len(layer))) for name in names)
        is_normalization = len(names) == 4 and affine_count <= 2 and _NORMALIZATION_NAME.search(layer)
        if is_normalization and statistics.keys().isdisjoint(names):
            vectors = [name for name in names if trained[name].shape == (trained[names[0]].size,)]
            ones, zeros = ([name for name in vectors if (trained[name] == value).all()] for value in (1, 0))
            if len(ones) == len(zeros) == 2:
                statistics |= {name: Statistic(layer, name in ones) for name in names}
    element_count = sum(values.size for values in trained.values())
    is_minor = sum(trained[name].size for name in statistics) < _MAX_ELEMENT_FRACTION * element_count
    return statistics if is_minor else {}
