"""The option that chooses a holiday calendar."""

import click


def _check_region(context: click.Context, option: click.Parameter, region: str | None) -> str | None:
    if region is not None:
        # Imported here, since the calendars would slow down every command's start.
        from fedkin.forecast.holiday_keys import create_calendar

        create_calendar(region, range(0))
    return region


pass_holiday_region = click.option(
    "--holidays",
    "holiday_region",
    metavar="REGION",
    callback=_check_region,
    help="The ISO 3166 code of the public holidays, such as DE or US-CA.  [default: only Easter]",
)
