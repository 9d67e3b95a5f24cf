"""The options for a federation's settings."""

import functools
import math
import re
import typing
from collections.abc import Callable
from decimal import Decimal
from typing import Any

import click

from fedkin.client.admin import AdminClient
from fedkin.protocol.messages import (
    FederationSettings,
    WeightingRule,
)

_UNITS_S = {"d": 86_400, "h": 3600, "m": 60, "s": 1}
_UNIT_PREFIXES = ["", "K", "M", "G", "T", "P"]
_NO_LIMIT = math.inf


def parse_duration(context: click.Context, option: click.Parameter, text: str | None) -> float | None:
    if text is None:
        return None
    if not (match := re.fullmatch(r"(\d{1,10}(?:\.\d+)?) ?([dhms])", text)):
        raise click.BadParameter(f"{text!r} is not a number with the unit s, m, h or d, such as 36h")
    return float(match[1]) * _UNITS_S[match[2]]


def parse_lifetime(context: click.Context, option: click.Parameter, text: str | None) -> float | None:
    """Return 0 for `never`."""
    if (lifetime_s := None if text == "never" else parse_duration(context, option, text)) == 0:
        raise click.BadParameter(f"{text!r} is not above 0")
    return 0.0 if text == "never" else lifetime_s


def _parse_token_lifetime(context: click.Context, option: click.Parameter, text: str | None) -> float | None:
    return _NO_LIMIT if text == "none" else parse_duration(context, option, text)


def _parse_size(context: click.Context, option: click.Parameter, text: str | None) -> float | None:
    if text is None:
        return None
    if text == "none":
        return _NO_LIMIT
    if not (match := re.fullmatch(r"(\d{1,19}(?:\.\d{1,9})?) ?(?:([KMGTP])(I?))?B?", text.upper())):
        raise click.BadParameter(f"{text!r} is neither 'none' nor a number of bytes, such as 500MB or 2GiB")
    return int(Decimal(match[1]) * (1024 if match[3] else 1000) ** _UNIT_PREFIXES.index(match[2] or ""))


def _parse_named_numbers(
    context: click.Context, option: click.Parameter, texts: tuple[str, ...]
) -> dict[str, float] | None:
    parameters = {}
    for text in texts:
        name, _, value = text.partition("=")
        try:
            parameters[name] = float(value)
        except ValueError:
            parameters[name] = math.nan
        if not math.isfinite(parameters[name]):
            raise click.BadParameter(f"{text!r} is not NAME=NUMBER")
    return parameters or None


def _parse_client_sizes(
    context: click.Context, option: click.Parameter, texts: tuple[str, ...]
) -> dict[str, float] | None:
    return {} if texts == ("none",) else _parse_named_numbers(context, option, texts)


def pass_settings(callback: Callable[..., None]) -> Callable[..., None]:
    """Add one option per setting, and pass those that were given as the dictionary `settings`."""

    @click.option(
        "--weighting-rule",
        type=click.Choice(typing.get_args(WeightingRule)),
        help="How uploads are weighted.",
    )
    @click.option("--neighbor-count", type=int, help="Largest number of neighbors in a model.")
    @click.option(
        "--rule-parameter",
        "rule_parameters",
        multiple=True,
        metavar="NAME=NUMBER",
        callback=_parse_named_numbers,
        help="Parameter of the weighting rule. Repeatable; those not given take their defaults.",
    )
    @click.option(
        "--client-size",
        "client_sizes",
        multiple=True,
        metavar="ID=NUMBER",
        callback=_parse_client_sizes,
        help="Relative amount of data of a client, or of all with a prefix, such as 'hub-*=200'. "
        "Repeatable; clients that are not given have 1. 'none' removes all sizes.",
    )
    @click.option(
        "--upload-retention",
        "upload_retention_s",
        metavar="DURATION",
        callback=parse_duration,
        help="How long an upload's bytes stay at least, such as 24h.",
    )
    @click.option(
        "--history-retention",
        "history_retention_s",
        metavar="DURATION",
        callback=parse_duration,
        help="How long receipts and lineages stay, such as 90d.",
    )
    @click.option(
        "--share",
        type=click.FloatRange(1e-3, 1e6),
        help="Weight against the other federations when a node is overloaded or its disk is nearly full.",
    )
    @click.option(
        "--max-storage-bytes",
        metavar="SIZE",
        callback=_parse_size,
        help="Limit on the size of the retained uploads, such as 50GB. 'none' removes it.",
    )
    @click.option(
        "--token-lifetime",
        "token_lifetime_s",
        metavar="DURATION",
        callback=_parse_token_lifetime,
        help="Let clients renew their own tokens, and refuse older ones, such as 30d. 'none' ends that.",
    )
    @functools.wraps(callback)
    def call_with_settings(admin: AdminClient, **arguments: Any) -> None:
        options = {name: arguments.pop(name, None) for name in FederationSettings.__struct_fields__}
        settings = {
            name: None if value is _NO_LIMIT else value
            for name, value in options.items()
            if value is not None
        }
        callback(admin, settings, **arguments)

    return call_with_settings
