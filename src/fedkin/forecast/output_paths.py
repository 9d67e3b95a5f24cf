"""The names of the files that the store agent writes."""

from pathlib import Path


def get_report_path(forecast_path: Path) -> Path:
    return forecast_path.with_suffix(".report.json")


def get_lead_time_path(forecast_path: Path) -> Path:
    return forecast_path.with_suffix(".lead-time" + forecast_path.suffix)


def list_output_paths(forecast_path: Path) -> list[Path]:
    return [forecast_path, get_lead_time_path(forecast_path), get_report_path(forecast_path)]
