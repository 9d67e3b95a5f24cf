"""The store agent's cycle: train, sync, adopt the best model on held-out days, and forecast."""

import concurrent.futures
import dataclasses
import datetime
import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import polars as pl

from fedkin.client.client import Client
from fedkin.client.model import Model
from fedkin.forecast.agent_state import (
    SavedModel,
    load_export_record,
    load_model,
    load_or_create_secret,
    record_secret,
    remove_replacement_secret,
    save_file,
    save_model,
)
from fedkin.forecast.catalog import FINGERPRINT_NAME, Catalog, decode_fingerprint, normalize_code
from fedkin.forecast.completeness import ExportRecord, ExportSummary, describe_cut_period
from fedkin.forecast.local_data import LocalData
from fedkin.forecast.model import (
    create_initial_parameters,
    get_product_capacity,
    is_untrained,
)
from fedkin.forecast.opening import OpeningData, is_before_opening
from fedkin.forecast.order_plan import OrderPlan
from fedkin.forecast.output import CycleReport, write_forecast
from fedkin.forecast.pooling.tables import RELATIVE_LEVELS_NAME, select_tables
from fedkin.forecast.sales import SalesTable
from fedkin.forecast.sharing import DEFAULT_SHARED_FRACTION, StoreSecret
from fedkin.protocol.errors import ConfigurationError, FedkinError, ModelReplacedError
from fedkin.protocol.schema import Bytes, Parameters
from fedkin.protocol.shapes import fill_parameters

T = TypeVar("T")

MAX_START_ERROR_RATIO = 1.25
"""Training starts from the cloud model unless its error exceeds the adopted model's by this factor."""
MAX_WARNED_BULK_SALE_AGE_DAYS = 14
MAX_TABLES_ERROR_RATIO = 2.0
"""The same for a blend's tables. A right season can make two weeks' forecast a third worse by chance."""
MAX_FORECAST_DELAY_S = 2.0
"""How long a request may take before a forecast is written without its answer."""
MAX_UNEXPLAINED_DAYS = 28
"""An export whose last sale is longer ago, without closures that explain it, is out of date."""
MAX_UNCHANGED_DAYS = {1: 7, 7: 14}
"""The same, by `period_days`, for a file that has not been written for that long either."""
_FIRST_FORMAT_WITH_COPIES = 4
"""Of the client's state. The releases before it do not know copied models."""
_STATE_WARNINGS = {
    "new": "new and forecast from other products' or stores' sales",
    "out_of_stock": "out of stock and forecast at their earlier demand",
    "discontinued": "discontinued or out of season and forecast as 0",
    "returning": "returning and forecast from their earlier sales",
    "possibly_seasonal": "not returning without --on-sale-from, although they came on sale a year ago",
}


@dataclasses.dataclass(frozen=True)
class AgentSettings:
    state_directory: Path
    output_path: Path
    horizon_days: int = 14
    plan: OrderPlan = dataclasses.field(default_factory=OrderPlan)
    accepts_smaller_export: bool = False
    lead_time_days: int = 7
    service_levels: Sequence[float] = (50, 80, 95)
    """In percent."""
    holiday_region: str | None = None
    shared_fraction: float = DEFAULT_SHARED_FRACTION
    secret_directory: Path | None = None
    """Common to all federations of the store. The default is `state_directory`."""
    secret_copy_path: Path | None = None
    """Outside the state directory, so that the secret outlives its loss."""


@dataclasses.dataclass(frozen=True)
class Candidate:
    parameters: Parameters
    cloud_version: int | None
    error: float


class Cycle:
    """One cycle. A failure of the cluster, the link or the state directory never prevents the forecast."""

    def __init__(
        self, client: Client | FedkinError, sales: SalesTable, catalog: Catalog, settings: AgentSettings
    ) -> None:
        sales.check_single_store()
        self._client = client
        self._catalog_file = catalog
        self._catalog = catalog
        """The first products of `_catalog_file`, as far as the federation has registered them."""
        self._settings = settings
        self._adopted_path = settings.state_directory / "adopted_model.msgpack"
        self._cloud_path = settings.state_directory / "cloud_model.msgpack"
        self._secret_path = (settings.secret_directory or settings.state_directory) / "secret.msgpack"
        self._plan = dataclasses.replace(
            settings.plan, today=sales.get_business_date(datetime.datetime.now())
        )
        self._exported_on = sales.exported_on or self._plan.today
        self._data_type: type[LocalData] = OpeningData
        is_opening = is_before_opening(sales, self._plan)
        self._export_summary = ExportSummary.from_sales(sales, is_opening)
        if not is_opening:
            sales, self._data_type = self._plan.prepare_sales(sales), LocalData
        self._cut_description = describe_cut_period(sales)
        self._sales: SalesTable | None = sales
        """None once the shared catalog is settled, which frees the rows before training."""
        self.data = self._data_type(sales, catalog, settings.holiday_region, self._plan)
        self.candidates: dict[str, Candidate] = {}
        self._fingerprint: Parameters = {}
        self._has_forecast = self._has_secret = False
        self._warnings = [f"rows left out: {issue}" for issue in sales.left_out]
        self._warnings += [f"values ignored: {issue}" for issue in sales.ignored_values] + sales.warnings
        self.permanent_error: FedkinError | None = None
        """An error that a later cycle will not overcome, such as a revoked token or a full disk."""

    def run(self) -> CycleReport:
        self._load_candidate("previous", self._adopted_path)
        # The last sync returned the cloud model, so reading it again would only double the load.
        self._load_candidate("cloud", self._cloud_path)
        self._check_export_age()
        self._check_export()
        state = self._client.directory.state if isinstance(self._client, Client) else None
        if state and state.format_version < _FIRST_FORMAT_WITH_COPIES:
            self._repair_secret()
        # Before the first upload the saved model may be a copy, whose source's erasure no sync would report.
        is_current = "cloud" in self.candidates and bool(state and state.acknowledged_sequence)
        if not is_current or not self.data.is_trainable:  # No sync updates it then.
            with self._report_errors("not synced"):
                self._read_cloud_model()
                is_current = True
        if len(self._catalog) < len(self._catalog_file):
            self._request_catalog_extension()
        self._sales = None
        if (cloud := self.candidates.get("cloud")) and len(self._catalog) > get_product_capacity(
            cloud.parameters
        ):
            self._request_larger_model(cloud)
        if "cloud" in self.candidates or "trained" not in self.candidates:
            self._train_model()
        if (trained := self.candidates.get("trained")) is None:
            self._warnings.append("the history is too short to train on, so nothing was uploaded")
        elif is_current and self._has_secret:
            self._sync_model(trained)
        elif is_current:
            with self._report_errors("not synced"):
                self._read_cloud_model()
        return self._write_forecast()

    def _repair_secret(self) -> None:
        """An earlier agent took the lineage of a copied first model for uploads whose secret it had lost."""
        with suppress(FedkinError):
            if isinstance(client := self._client, Client) and any(
                entry.client_id != client.credentials.client_id
                for entry in self._call_cluster(lambda client: client.get_lineage(1))[:1]
            ):
                remove_replacement_secret(self._secret_path, self._settings.secret_copy_path)

    def _sync_model(self, trained: Candidate) -> None:
        """After a rollback, discard every model, and train again from the one that it has assigned."""
        with self._report_errors("not synced"):
            parameters, version = trained.parameters | self._fingerprint, trained.cloud_version or 0
            try:
                model = self._call_cluster(lambda client: client.sync(parameters, base_version=version))
                if model.rollback_version <= version:
                    return self._keep_model("blended", model)
            except ModelReplacedError:
                model = self._call_cluster(Client.get_model)
            self._discard_models(model.version, "a rollback" if model.rollback_version else "head office")
            self._keep_model("cloud", model)
            self._train_model()
            if "trained" in self.candidates and self._has_secret:
                self._sync_model(self.candidates["trained"])

    def _read_cloud_model(self) -> None:
        model = self._call_cluster(Client.get_model)
        sequence = model.get_upload_sequence()
        # The initial parameters have a version above 0 after a restore, and after an erasure of the uploads.
        if model.version and not sequence:
            status = self._call_cluster(Client.get_status)
            sequence = (
                status.highest_sequence if status.restored_sequence is None else status.restored_sequence
            )
        has_forgotten_uploads = sequence > 0 and "cloud" not in self.candidates
        if model.replacement or not model.lineage:  # It has no input that this store has trained since.
            self._discard_models(model.version, "head office")
        if has_forgotten_uploads:  # If this fails, there is no cloud model, and so no secret is created.
            record_secret(self._secret_path)
        self._keep_model("cloud", model)

    def _discard_models(self, version: int, cause: str) -> None:
        """Drop the candidates and the files that descend from a cloud model before `version`."""
        versions = [each.cloud_version for each in self.candidates.values() if each.cloud_version is not None]
        if min(versions, default=version) < version:
            self._warnings.append(f"{cause} has replaced the models before version {version}")
            self.candidates.clear()
            with suppress(OSError):  # The next save reports it.
                for path in (self._adopted_path, self._cloud_path):
                    path.unlink(missing_ok=True)

    def _train_model(self) -> None:
        start = self._choose_start()
        # Without a cloud model nothing is uploaded, and it is unknown whether the store had a secret.
        secret = self._load_secret() if "cloud" in self.candidates else None
        self._has_secret = secret is not None
        if self.data.is_trainable:
            trained = self.data.train(
                self._add_latest_tables(start),
                start.cloud_version or 0,
                secret,
                self._settings.shared_fraction,
            )
            self._add_candidate("trained", trained, start.cloud_version)

    def _load_secret(self) -> StoreSecret | None:
        settings, path, secret = self._settings, self._secret_path, None
        with self._report_errors("not synced"):
            secret = load_or_create_secret(path, settings.secret_copy_path, self._catalog.products)
        if secret is not None and secret.copy_error:
            self._warnings.append(
                f"the store's secret has no copy, and would be lost with the state directory: "
                f"{secret.copy_error}. Copy {path} there"
            )
        if secret is not None and secret.is_replacement:
            self._warnings.append(
                "the secret of this store's earlier uploads is lost, so it shares no products or seasons. "
                f"To share them again, restore {settings.secret_copy_path or path}"
            )
        return secret

    def _write_forecast(self) -> CycleReport:
        if not self.candidates:
            self._train_model()
        # An untrained model can win the held-out days by chance, but has no holiday effects.
        names = [
            name
            for name, model in self.candidates.items()
            if not is_untrained(model.parameters) and math.isfinite(model.error)
        ]
        # Without held-out days all errors are equal, and the latest model wins.
        name = min(reversed(names or self.candidates), key=lambda name: self.candidates[name].error)
        parameters, settings = self.data.refit(self._add_latest_tables(self.candidates[name])), self._settings
        forecast = self.data.forecast(parameters, settings.horizon_days)
        lead_time = self.data.forecast_lead_time(parameters, settings.lead_time_days, settings.service_levels)
        self._save_candidate(name, self._adopted_path)
        report = self._create_report(name, forecast)
        write_forecast(settings.output_path, forecast, lead_time, report)
        self._has_forecast = True
        return report

    def _add_latest_tables(self, adopted: Candidate) -> Parameters:
        """Held-out days cannot judge new products and coming seasons, so the latest blend supplies those."""
        latest = self.candidates.get("blended") or self.candidates.get("cloud")
        if not latest or not _have_same_shapes(latest, adopted):
            return adopted.parameters
        is_plausible = latest.error <= MAX_TABLES_ERROR_RATIO * adopted.error
        return adopted.parameters | {
            name: table
            for name, table in select_tables(latest.parameters).items()
            if is_plausible or name == RELATIVE_LEVELS_NAME
        }

    def _check_export_age(self) -> None:
        plan, max_days = self._plan, MAX_UNCHANGED_DAYS[self.data.history.period_days]
        sale_dates = self._export_summary.last_sale_dates.values()
        if self._exported_on >= plan.today and any(
            abs((date - plan.today).days) < self.data.history.period_days for date in sale_dates
        ):
            return  # The store has reopened: the running period has sales.
        is_unchanged = (plan.today - self._exported_on).days > max_days
        day_count = self.data.count_unexplained_days(plan.today)
        if day_count > (max_days if is_unchanged else MAX_UNEXPLAINED_DAYS):
            first_date = self.data.window.gap_start
            raise ConfigurationError(
                f"the sales file is out of date: it was written on {self._exported_on} and has no sales from "
                f"{first_date}, so the last forecast is kept. If the store was closed, pass --closed "
                f"{first_date}..{min(plan.today, plan.first_date) - datetime.timedelta(days=1)}"
            )

    def _check_export(self) -> None:
        """Refuse an export that lacks sales of the last one, as one does whose writer has failed."""
        path, summary = self._settings.state_directory / "export.msgpack", self._export_summary
        record = None if self._settings.accepts_smaller_export else load_export_record(path)
        if record is None and self._cut_description and not self._settings.accepts_smaller_export:
            raise ConfigurationError(
                f"the sales file is incomplete: it lacks {self._cut_description}. If those products were not "
                "sold, run once with --accept-smaller-export"
            )
        loss = record.find_loss(summary, self._plan.first_running_date) if record else None
        with self._report_errors("not saved"):
            save_file(
                path, ExportRecord(record.accepted, summary) if record and loss else ExportRecord(summary)
            )
        if loss:
            raise ConfigurationError(
                f"the sales file is incomplete: it lacks {loss} of the previous export, so the last forecast "
                "is kept. If the change is intended, run once with --accept-smaller-export"
            )

    def _add_candidate(self, name: str, parameters: Parameters, cloud_version: int | None) -> None:
        if FINGERPRINT_NAME in parameters:
            self._use_fingerprint(parameters[FINGERPRINT_NAME])
            parameters = {name: tensor for name, tensor in parameters.items() if name != FINGERPRINT_NAME}
        self.candidates[name] = Candidate(
            parameters, cloud_version, self.data.compute_holdout_error(parameters)
        )

    def _use_fingerprint(self, fingerprint: Bytes) -> None:
        """Share the products that `fingerprint` covers, unless a longer one is known. Others stay local."""
        count = self._catalog_file.check_fingerprint(fingerprint)
        if self._sales is None or (self._fingerprint and count <= len(self._catalog)):
            return
        if count != len(self._catalog):
            catalog = Catalog(self._catalog_file.products[:count])
            self.data = self._data_type(self._sales, catalog, self._settings.holiday_region, self._plan)
            self._catalog = catalog
            for name, candidate in list(self.candidates.items()):
                self._add_candidate(name, candidate.parameters, candidate.cloud_version)
        self._fingerprint = {FINGERPRINT_NAME: fingerprint}

    def _request_catalog_extension(self) -> None:
        with self._report_errors("catalog not checked"):
            if (fingerprint := self._find_registered_fingerprint()) is not None:
                self._use_fingerprint(fingerprint)

    def _find_registered_fingerprint(self) -> Bytes | None:
        """Return the federation's longest fingerprint with which the catalog file begins."""
        fingerprints = map(
            decode_fingerprint, self._call_cluster(Client.get_status).catalog_fingerprints[::-1]
        )
        return next(filter(self._catalog_file.match_fingerprint, fingerprints), None)

    def _request_larger_model(self, cloud: Candidate) -> None:
        """Continue in the federation's newest shape. Its added rows are untrained in every candidate."""
        with self._report_errors("capacity not checked"):
            self._call_cluster(Client.select_shape)
            larger = self._call_cluster(Client.get_model).parameters
            if get_product_capacity(larger) > get_product_capacity(cloud.parameters):
                for name, each in list(self.candidates.items()):
                    if each.cloud_version is not None:
                        parameters = fill_parameters(each.parameters, larger)
                        parameters.pop(FINGERPRINT_NAME, None)
                        self._add_candidate(name, parameters, each.cloud_version)

    def _load_candidate(self, name: str, path: Path) -> None:
        model = load_model(path)
        if model is None:
            return
        if FINGERPRINT_NAME in model.parameters:
            # A store that returns to an earlier catalog keeps the products that it has shared since.
            saved = Catalog(model.products)
            if len(saved) > (saved.match_fingerprint(self._catalog_file.create_fingerprint()) or math.inf):
                self._catalog_file = saved
        else:
            products = list(map(normalize_code, self._catalog_file.products[: len(model.products)]))
            if products != list(map(normalize_code, model.products)):
                if model.cloud_version is None:
                    return  # One cycle trains as good a model.
                raise ConfigurationError(
                    f"the catalog does not begin with the {len(model.products)} products of the last cycle: "
                    "a catalog may only grow at its end. Restore it, or if the earlier one was wrong, "
                    f"delete {self._settings.state_directory}"
                )
        self._add_candidate(name, model.parameters, model.cloud_version)

    def _save_candidate(self, name: str, path: Path) -> None:
        candidate = self.candidates[name]
        parameters = candidate.parameters | self._fingerprint
        with self._report_errors("not saved"):
            save_model(path, SavedModel(parameters, candidate.cloud_version, self._catalog.products))

    def _keep_model(self, name: str, model: Model) -> None:
        """Add the cluster's answer as the candidate `name` and keep it for the next cycle."""
        parameters = fill_parameters(model.cloud_parameters, model.parameters)
        match_fingerprint = self._catalog_file.match_fingerprint
        if FINGERPRINT_NAME in parameters and not match_fingerprint(parameters[FINGERPRINT_NAME]):
            # A copied model can have a later catalog than this store's, which is registered too.
            if (fingerprint := self._find_registered_fingerprint()) is None:
                initial = self._call_cluster(lambda client: client.get_model(0))
                fingerprint = initial.cloud_parameters.get(FINGERPRINT_NAME)
            if fingerprint is not None and match_fingerprint(fingerprint) == len(self._catalog_file):
                parameters = parameters | {FINGERPRINT_NAME: fingerprint}
        self._add_candidate(name, parameters, model.version)
        self._save_candidate(name, self._cloud_path)

    def _call_cluster(self, request: Callable[[Client], T]) -> T:
        """Return the answer. If it is late, first write the forecast that the store can make alone."""
        if isinstance(self._client, FedkinError):
            raise self._client
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            answer = executor.submit(request, self._client)
            if concurrent.futures.wait([answer], MAX_FORECAST_DELAY_S).not_done and not self._has_forecast:
                if "trained" not in self.candidates:
                    self._train_model()
                with suppress(ConfigurationError):  # The cycle's last write reports it.
                    self._write_forecast()
            return answer.result()

    @contextmanager
    def _report_errors(self, consequence: str) -> Iterator[None]:
        try:
            yield
        except FedkinError as error:
            self._warnings.append(f"{consequence}: {error}")
            if not error.is_retryable:
                self.permanent_error = self.permanent_error or error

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
        parameters = self._add_latest_tables(self.candidates[adopted_name])
        warnings = self._warnings + self.data.describe_limits(parameters)
        if extra_count := len(self._catalog_file) - len(self._catalog):
            warnings.append(
                f"the catalog's last {extra_count} products are not registered with the federation, so "
                "nothing about them is shared: head office must run 'fedkin federation extend-catalog'"
            )
        if unlisted := self.data.unlisted_products:
            warnings.append(
                f"{len(unlisted)} products are not in the catalog and are forecast from this store's sales "
                f"alone, for example {unlisted[:5]}"
            )
        if len(self._catalog) > (capacity := get_product_capacity(self.candidates[adopted_name].parameters)):
            warnings.append(
                f"the catalog has {len(self._catalog)} products but the model's product_capacity is "
                f"{capacity}; the rest are forecast from this store's sales alone, until head office runs "
                "'fedkin federation extend-catalog'"
            )
        window, today = self.data.window, self._plan.today
        if window.first_date < today:
            warnings.append(f"the forecast starts in the past, on {window.first_date}")
        if day_count := self.data.count_unexplained_days(today):
            warnings.append(
                f"the file has no sales from {window.gap_start}, so {day_count} days are taken as closed. "
                "If the store was open, the export is out of date"
            )
        bulk_sales = self.data.list_bulk_sales()
        warnings += [
            f"{sale.units:g} units of {sale.product!r} on {sale.date} are left out as a bulk sale"
            for sale in bulk_sales[-5:]
            if (window.gap_start - sale.date).days <= MAX_WARNED_BULK_SALE_AGE_DAYS
        ]
        states = self.data.list_products_by_state()
        warnings += [
            f"{len(states[state])} products are taken as {meaning}, for example {states[state][:5]}"
            for state, meaning in _STATE_WARNINGS.items()
            if states[state]
        ]
        backtest = self.data.create_backtest(self.candidates[adopted_name].parameters)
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
            out_of_stock_products=states["out_of_stock"],
            discontinued_products=states["discontinued"],
            new_products=states["new"],
            returning_products=states["returning"],
            bulk_sales=bulk_sales,
            warnings=warnings,
        )


def _have_same_shapes(first: Candidate, second: Candidate) -> bool:
    shapes = [{name: array.shape for name, array in model.parameters.items()} for model in (first, second)]
    return shapes[0] == shapes[1]
