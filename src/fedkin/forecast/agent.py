"""The store agent's cycle: train, sync, adopt the best model on held-out days, and forecast."""

import dataclasses
import datetime
from contextlib import closing
from pathlib import Path

import polars as pl

from fedkin.client.client import Client
from fedkin.client.file_lock import FileLock
from fedkin.forecast.agent_state import AdoptedModel, load_adopted_model, save_adopted_model
from fedkin.forecast.catalog import Catalog, normalize_code
from fedkin.forecast.local_data import LocalData
from fedkin.forecast.model import create_initial_parameters, get_product_capacity
from fedkin.forecast.output import CycleReport, write_forecast
from fedkin.forecast.sales import SalesTable
from fedkin.protocol.errors import ConfigurationError, FedkinError
from fedkin.protocol.schema import Parameters

MAX_START_ERROR_RATIO = 1.25
"""Training starts from the cloud model unless its error exceeds the adopted model's by this factor."""
MAX_EXPORT_AGE_DAYS = 7


@dataclasses.dataclass(frozen=True)
class AgentSettings:
    state_directory: Path
    output_path: Path
    horizon_days: int = 14
    includes_today: bool = False


@dataclasses.dataclass(frozen=True)
class _Candidate:
    parameters: Parameters
    cloud_version: int | None
    error: float


def lock_agent(state_directory: Path) -> closing[FileLock]:
    """Exclude other agents, such as the next cron job while a cycle is still running."""
    try:
        lock = FileLock.try_acquire(state_directory / "agent.lock")
    except OSError as error:
        raise ConfigurationError(f"cannot use state_directory {state_directory}: {error}") from error
    if lock is None:
        raise ConfigurationError(f"another agent is running with state_directory {state_directory}")
    return closing(lock)


class Cycle:
    """One cycle. A failure of the cluster never prevents the forecast."""

    def __init__(self, client: Client, sales: SalesTable, catalog: Catalog, settings: AgentSettings) -> None:
        self._client = client
        self._catalog = catalog
        self._settings = settings
        self._model_path = settings.state_directory / "adopted_model.msgpack"
        self._data = LocalData(sales if settings.includes_today else _exclude_today(sales), catalog)
        self._candidates: dict[str, _Candidate] = {}
        self._synced_version: int | None = None
        self._warnings = [f"rows left out: {issue}" for issue in sales.left_out]
        self._warnings += [f"values ignored: {issue}" for issue in sales.ignored_values]
        self.permanent_error: FedkinError | None = None
        """A cluster error that a later cycle will not overcome, such as a revoked token."""

    def run(self) -> CycleReport:
        self._load_previous_model()
        is_online = self._fetch_cloud_model()
        start = self._choose_start()
        if self._data.is_trainable:
            trained = self._data.train(start.parameters, seed=start.cloud_version or 0)
            self._add_candidate("trained", trained, start.cloud_version)
            if is_online:
                self._sync_model(trained)
        else:
            self._warnings.append("the history is too short to train on, so nothing was uploaded")
        name = min(self._candidates, key=lambda name: self._candidates[name].error)
        adopted = self._candidates[name]
        forecast = self._data.forecast(adopted.parameters, self._settings.horizon_days)
        report = self._create_report(name, forecast)
        write_forecast(self._settings.output_path, forecast, report)
        save_adopted_model(
            self._model_path, AdoptedModel(adopted.parameters, adopted.cloud_version, self._catalog.products)
        )
        return report

    def _add_candidate(self, name: str, parameters: Parameters, cloud_version: int | None) -> None:
        self._candidates[name] = _Candidate(
            parameters, cloud_version, self._data.compute_holdout_error(parameters)
        )

    def _load_previous_model(self) -> None:
        previous = load_adopted_model(self._model_path)
        if previous is None:
            return
        for index, product in enumerate(previous.products):
            current = self._catalog.products[index] if index < len(self._catalog) else None
            if current is None or normalize_code(current) != normalize_code(product):
                raise ConfigurationError(
                    f"product {index + 1} of the catalog was {product!r} and is now {current!r}: "
                    "a catalog may only grow at its end. Restore it, or if the earlier one was wrong, "
                    f"delete {self._model_path}"
                )
        self._add_candidate("previous", previous.parameters, previous.cloud_version)

    def _fetch_cloud_model(self) -> bool:
        try:
            model = self._client.get_model()
            product_capacity = get_product_capacity(model.parameters)
        except FedkinError as error:
            self._record_cluster_error(error)
            return False
        if len(self._catalog) > product_capacity:
            self._warnings.append(
                f"the catalog has {len(self._catalog)} products but the federation's model has room for "
                f"{product_capacity}; the rest learn nothing from other stores"
            )
        self._add_candidate("cloud", model.parameters, model.version)
        return True

    def _choose_start(self) -> _Candidate:
        if not self._candidates:
            self._add_candidate("initial", create_initial_parameters(len(self._catalog)), None)
        cloud, previous = self._candidates.get("cloud"), self._candidates.get("previous")
        if cloud is None:
            return previous or self._candidates["initial"]
        # A model trained before the first contact does not descend from the federation's initial parameters.
        if previous is None or previous.cloud_version is None or not _have_same_shapes(previous, cloud):
            return cloud
        return previous if cloud.error > MAX_START_ERROR_RATIO * previous.error else cloud

    def _sync_model(self, parameters: Parameters) -> None:
        try:
            model = self._client.sync(parameters)
        except FedkinError as error:
            self._record_cluster_error(error)
            return
        self._synced_version = model.version
        self._add_candidate("blended", model.parameters, model.version)

    def _record_cluster_error(self, error: FedkinError) -> None:
        self._warnings.append(f"not synced: {error}")
        if not error.is_retryable:
            self.permanent_error = error

    def _create_report(self, adopted_name: str, forecast: pl.DataFrame) -> CycleReport:
        first_date, last_date = forecast["date"][0], forecast["date"][-1]
        if unlisted := self._data.unlisted_products:
            self._warnings.append(
                f"{len(unlisted)} products are not in the catalog and are forecast from this store's sales "
                f"alone, for example {unlisted[:5]}"
            )
        if (datetime.date.today() - first_date).days > MAX_EXPORT_AGE_DAYS:
            self._warnings.append(f"the sales end before {first_date}, so the forecast starts in the past")
        backtest = self._data.create_backtest(self._candidates[adopted_name].error)
        return CycleReport(
            created_at=datetime.datetime.now().astimezone(),
            product_count=len(self._data.products),
            first_date=first_date,
            last_date=last_date,
            period_days=self._data.history.period_days,
            adopted_model=adopted_name,
            holdout_wapes={name: model.error for name, model in self._candidates.items() if backtest},
            backtest=backtest,
            cloud_version=self._synced_version,
            warnings=self._warnings,
        )


def _exclude_today(sales: SalesTable) -> SalesTable:
    """Keep only the prices and promotions of today, whose sales so far would look like a drop in demand."""
    is_complete = pl.col("date") < datetime.date.today()
    if not sales.rows.select((is_complete & (pl.col("units") > 0)).any()).item():
        return sales
    return dataclasses.replace(sales, rows=sales.rows.with_columns(units=pl.when(is_complete).then("units")))


def _have_same_shapes(first: _Candidate, second: _Candidate) -> bool:
    shapes = [{name: array.shape for name, array in model.parameters.items()} for model in (first, second)]
    return shapes[0] == shapes[1]
