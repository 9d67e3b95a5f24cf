"""The store agent's cycle: train, sync, adopt the best model on held-out days, and forecast."""

import dataclasses
import datetime
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import polars as pl

from fedkin.client.client import Client
from fedkin.client.model import Model
from fedkin.forecast.agent_state import SavedModel, load_model, save_model
from fedkin.forecast.catalog import FINGERPRINT_NAME, Catalog, normalize_code
from fedkin.forecast.local_data import LocalData
from fedkin.forecast.model import create_initial_parameters, get_product_capacity
from fedkin.forecast.output import CycleReport, write_forecast
from fedkin.forecast.sales import SalesTable
from fedkin.protocol.errors import ConfigurationError, FedkinError
from fedkin.protocol.file_lock import FileLock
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
class Candidate:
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
        self._adopted_path = settings.state_directory / "adopted_model.msgpack"
        self._cloud_path = settings.state_directory / "cloud_model.msgpack"
        self.data = LocalData(sales if settings.includes_today else _exclude_today(sales), catalog)
        self.candidates: dict[str, Candidate] = {}
        self._fingerprint: Parameters = {}
        self._warnings = [f"rows left out: {issue}" for issue in sales.left_out]
        self._warnings += [f"values ignored: {issue}" for issue in sales.ignored_values]
        self.permanent_error: FedkinError | None = None
        """A cluster error that a later cycle will not overcome, such as a revoked token."""

    def run(self) -> CycleReport:
        self._load_candidate("previous", self._adopted_path)
        # The last sync returned the cloud model, so reading it again would only double the load.
        self._load_candidate("cloud", self._cloud_path)
        if "cloud" not in self.candidates:
            self._exchange_model("cloud", self._client.get_model)
        start = self._choose_start()
        if self.data.is_trainable:
            trained = self.data.train(start.parameters, seed=start.cloud_version or 0)
            self._add_candidate("trained", trained, start.cloud_version)
            if "cloud" in self.candidates:
                self._exchange_model("blended", lambda: self._client.sync(trained | self._fingerprint))
        else:
            self._warnings.append("the history is too short to train on, so nothing was uploaded")
        name = min(self.candidates, key=lambda name: self.candidates[name].error)
        adopted = self.candidates[name]
        forecast = self.data.forecast(adopted.parameters, self._settings.horizon_days)
        report = self._create_report(name, forecast)
        write_forecast(self._settings.output_path, forecast, report)
        self._save_candidate(name, self._adopted_path)
        return report

    def _add_candidate(self, name: str, parameters: Parameters, cloud_version: int | None) -> None:
        if FINGERPRINT_NAME in parameters:
            self._catalog.check_fingerprint(parameters[FINGERPRINT_NAME])
            self._fingerprint = {FINGERPRINT_NAME: parameters[FINGERPRINT_NAME]}
            parameters = {name: tensor for name, tensor in parameters.items() if name != FINGERPRINT_NAME}
        self.candidates[name] = Candidate(
            parameters, cloud_version, self.data.compute_holdout_error(parameters)
        )

    def _load_candidate(self, name: str, path: Path) -> None:
        model = load_model(path)
        if model is None:
            return
        for index, product in enumerate(model.products):
            current = self._catalog.products[index] if index < len(self._catalog) else None
            if current is None or normalize_code(current) != normalize_code(product):
                raise ConfigurationError(
                    f"product {index + 1} of the catalog was {product!r} and is now {current!r}: "
                    "a catalog may only grow at its end. Restore it, or if the earlier one was wrong, "
                    f"delete {self._settings.state_directory}"
                )
        self._add_candidate(name, model.parameters, model.cloud_version)

    def _save_candidate(self, name: str, path: Path) -> None:
        candidate = self.candidates[name]
        parameters = candidate.parameters | self._fingerprint
        save_model(path, SavedModel(parameters, candidate.cloud_version, self._catalog.products))

    def _exchange_model(self, name: str, request_model: Callable[[], Model]) -> None:
        """Add the cluster's answer as the candidate `name` and keep it for the next cycle."""
        try:
            model = request_model()
            self._add_candidate(name, model.parameters, model.version)
        except FedkinError as error:
            self._warnings.append(f"not synced: {error}")
            self.permanent_error = None if error.is_retryable else error
        else:
            self._save_candidate(name, self._cloud_path)

    def _choose_start(self) -> Candidate:
        if not self.candidates:
            self._add_candidate("initial", create_initial_parameters(len(self._catalog)), None)
        cloud, previous = self.candidates.get("cloud"), self.candidates.get("previous")
        if cloud is None:
            return previous or self.candidates["initial"]
        # A model trained before the first contact does not descend from the federation's initial parameters.
        if previous is None or previous.cloud_version is None or not _have_same_shapes(previous, cloud):
            return cloud
        return previous if cloud.error > MAX_START_ERROR_RATIO * previous.error else cloud

    def _create_report(self, adopted_name: str, forecast: pl.DataFrame) -> CycleReport:
        first_date, last_date = forecast["date"][0], forecast["date"][-1]
        if unlisted := self.data.unlisted_products:
            self._warnings.append(
                f"{len(unlisted)} products are not in the catalog and are forecast from this store's sales "
                f"alone, for example {unlisted[:5]}"
            )
        if len(self._catalog) > (capacity := get_product_capacity(self.candidates[adopted_name].parameters)):
            self._warnings.append(
                f"the catalog has {len(self._catalog)} products but the model's product_capacity is "
                f"{capacity}; the rest are forecast from this store's sales alone"
            )
        if (datetime.date.today() - first_date).days > MAX_EXPORT_AGE_DAYS:
            self._warnings.append(f"the sales end before {first_date}, so the forecast starts in the past")
        backtest = self.data.create_backtest(self.candidates[adopted_name].error)
        return CycleReport(
            created_at=datetime.datetime.now().astimezone(),
            product_count=len(self.data.products),
            first_date=first_date,
            last_date=last_date,
            period_days=self.data.history.period_days,
            adopted_model=adopted_name,
            holdout_wapes={name: model.error for name, model in self.candidates.items() if backtest},
            backtest=backtest,
            cloud_version=blended.cloud_version if (blended := self.candidates.get("blended")) else None,
            warnings=self._warnings,
        )


def _exclude_today(sales: SalesTable) -> SalesTable:
    """Keep only the prices and promotions of today, whose sales so far would look like a drop in demand."""
    is_complete = pl.col("date") < datetime.date.today()
    if not sales.rows.select((is_complete & (pl.col("units") > 0)).any()).item():
        return sales
    return dataclasses.replace(sales, rows=sales.rows.with_columns(units=pl.when(is_complete).then("units")))


def _have_same_shapes(first: Candidate, second: Candidate) -> bool:
    shapes = [{name: array.shape for name, array in model.parameters.items()} for model in (first, second)]
    return shapes[0] == shapes[1]
