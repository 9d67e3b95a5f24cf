"""The parameters of the weighting rules, with their defaults and ranges."""

from typing import NamedTuple

from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.messages import FederationSettings, WeightingRule


class _Parameter(NamedTuple):
    default: float
    minimum: float
    maximum: float

    def clip(self, value: float) -> float:
        return float(min(max(value, self.minimum), self.maximum))


_SWITCH = _Parameter(1.0, 0.0, 1.0)

RULE_PARAMETERS: dict[WeightingRule, dict[str, _Parameter]] = {
    "adaptive": {"isolation": _SWITCH, "grouping": _SWITCH},
    "fedamp": {"sigma": _Parameter(1.0, 1e-30, 1e30), "alpha": _Parameter(0.03, 1e-30, 1e30)},
    "fedaghn": {
        "p": _Parameter(0.05, 1e-3, 1e3),
        "q": _Parameter(1.0, 0.0, 100.0),
        "learning_rate": _Parameter(0.005, 0.0, 1e6),
    },
}


def validate_settings(settings: FederationSettings) -> None:
    """Raise `InvalidRequestError` if `rule_parameters` does not fit `weighting_rule`."""
    parameters = RULE_PARAMETERS[settings.weighting_rule]
    for name, value in settings.rule_parameters.items():
        if name not in parameters:
            raise InvalidRequestError(
                f"weighting_rule {settings.weighting_rule!r} has no parameter {name[:80]!r}; "
                f"its rule_parameters are {sorted(parameters)}"
            )
        if parameters[name] is _SWITCH and value not in (0, 1):
            raise InvalidRequestError(f"rule parameter {name!r} is {value}; expected 0 or 1")
        _, minimum, maximum = parameters[name]
        if not minimum <= value <= maximum:
            raise InvalidRequestError(
                f"rule parameter {name!r} is {value}; expected a value from {minimum:g} to {maximum:g}"
            )


def get_rule_parameters(settings: FederationSettings) -> dict[str, float]:
    """Return all parameters of the selected rule, with defaults for those that `settings` omits."""
    defaults = {name: item.default for name, item in RULE_PARAMETERS[settings.weighting_rule].items()}
    return defaults | {name: float(value) for name, value in settings.rule_parameters.items()}


def get_client_size(client_sizes: dict[str, float], client_id: str) -> float:
    """Return the entry of `client_id`, or else that of its longest prefix followed by `*`, or else 1."""
    if client_id in client_sizes:
        return client_sizes[client_id]
    patterns = (client_id[:length] + "*" for length in range(len(client_id), -1, -1))
    return next((client_sizes[pattern] for pattern in patterns if pattern in client_sizes), 1.0)
