"""Chooses after each sync between the cloud model and private models. Free of I/O.

journal/client-validation.md has the measurements behind the constants.
"""

import itertools
import math
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, TypeAlias

import msgspec
import numpy as np

from fedkin.client.validation.cross_validation import PRIVATE_WEIGHTS, estimate_gain, search_fine_tuning
from fedkin.client.validation.dataset import FOLD_COUNT, Dataset, split_rows
from fedkin.client.validation.tensors import interpolate_parameters, is_finite
from fedkin.protocol.schema import Parameters

Source: TypeAlias = Literal[
    "cloud", "fine_tuned", "imported", "local", "anchored", "adapted", "smoothed", "pending"
]
"""`pending` is never chosen. It is the result of the pass that an incomplete call has uploaded."""


class Tracker(NamedTuple):
    """A private model that each call with new rows moves toward the cloud model, and then trains."""

    cloud_weight: float
    pass_count: int


TRACKERS: dict[Source, Tracker] = {
    "local": Tracker(0.0, 1),
    "anchored": Tracker(0.1, 5),
    "adapted": Tracker(0.3, 2),
    "smoothed": Tracker(0.25, 0),
}
MIN_Z_SCORE = 1.0
MIN_SCORED_ROW_COUNT = 50
MIN_Z_SCORE_FOR_FEW_ROWS = 2.0
"""With fewer scored rows than that and than the client has, this is needed to replace a private default."""
SCORE_EXPONENT = 2
"""The gains of the nth call with new rows have a weight of about n to this power."""
MAX_SCORE_DECAY = 0.95

MAX_PASS_COUNT = 128
PASS_COUNT_PER_CALL = 16
"""A search in the nth call tries at most n times this many passes, since early cloud models change fast."""
PASS_BUDGET_PER_CALL = 48
"""A search of n passes is followed by no other for n / this many calls."""
SEARCH_INTERVAL_DIVISOR = 5
MAX_SEARCH_INTERVAL = 96
IMPORTED_CALL_COUNT = 16
"""For fixed rows, an imported model is a candidate in this many calls. It may have overfitted the rows."""


class Choice(msgspec.Struct, frozen=True):
    """`fit` returned (1 - private_weight) * the cloud model + private_weight * the model `source`."""

    source: Source = "cloud"
    private_weight: float = 0.0
    loss_reduction: float = 0.0
    """The estimated mean loss of the cloud model less that of the returned parameters."""
    is_federation_helpful: bool = True
    """Whether other clients are in the blend, and validation kept at least half of that blend."""


class Statistics(msgspec.Struct):
    call_count: int = 0
    choice: Choice = Choice()
    default_choice: Choice = Choice()
    """What validation on all rows has chosen. With new rows, it competes with the trackers."""
    next_search_call: int = 0
    fine_tuned_weight: float = 0.0
    optimism: float = 0.0
    """How far the fine-tuned model's gain on its training rows exceeded its cross-validated gain."""
    margin: float = 0.0
    scored_call_count: int = 0
    last_scored_call: int = 0
    scored_row_count: float = 0.0
    scores: dict[str, tuple[float, float]] = {}
    """By candidate: the discounted sums of its gains on batches of new rows, and of their squares."""
    default_scores: dict[str, tuple[float, float]] = {}
    """The same for its gains over `default_choice`, from the calls in which that was a private model."""


@dataclass
class Selector:
    """The state of one client. No array in `models` is ever modified."""

    statistics: Statistics = field(default_factory=Statistics)
    models: dict[Source, Parameters] = field(default_factory=dict)

    def update_choice(self, dataset: Dataset, cloud: Parameters, has_neighbors: bool = True) -> None:
        """Account for one call, whose sync returned `cloud`."""
        statistics = self.statistics
        statistics.call_count += 1
        # The client's own upload and its last result are what is left if no candidate has a finite loss.
        fallbacks = [self.models.pop("pending")] if "pending" in self.models else []
        fallbacks += [self.compute_parameters()] if "cloud" in self.models else []
        if dataset.new_row_count and "cloud" in self.models:
            self._score_trackers(dataset, cloud)
            self._train_trackers(dataset, cloud)
        self.models["cloud"] = cloud
        if statistics.call_count >= statistics.next_search_call:
            self._fine_tune(dataset)
        choices = Choice(), self._validate_fine_tuned(dataset), self._validate_imported(dataset)
        choice = statistics.default_choice = max(choices, key=lambda choice: choice.loss_reduction)
        # Scores expire after as many calls without new rows as there were calls with them.
        if statistics.call_count - statistics.last_scored_call < statistics.scored_call_count:
            tracker = self._choose_tracker()
            if not choice.private_weight or self._is_better_than_default(tracker, dataset.row_count):
                choice = tracker
        choice = self._replace_infinite_choice(dataset, choice, fallbacks)
        is_kept = choice.private_weight <= 0.5 or choice.source in ("adapted", "smoothed")
        statistics.choice = msgspec.structs.replace(choice, is_federation_helpful=has_neighbors and is_kept)

    def compute_parameters(self) -> Parameters:
        """Return the parameters to predict with. They may share arrays with `models`."""
        return self._mix_model(self.statistics.choice.source, self.statistics.choice.private_weight)

    def _mix_model(self, source: Source, private_weight: float) -> Parameters:
        return interpolate_parameters(self.models["cloud"], self.models[source], private_weight)

    def _replace_infinite_choice(
        self, dataset: Dataset, choice: Choice, fallbacks: list[Parameters]
    ) -> Choice:
        """Gains omit the rows on which the cloud model has no finite loss, and precede a tracker's passes."""

        def compute_loss(model: Parameters) -> float:
            return float(dataset.compute_losses(model, [dataset.list_rows()])[0])

        if math.isfinite(compute_loss(self._mix_model(choice.source, choice.private_weight))):
            return choice
        candidates = list(self.models.items())
        candidates += [("local", model) for model in fallbacks]
        losses = [compute_loss(model) for _, model in candidates]
        if np.isnan(losses).all():  # The cause is in the rows.
            return choice
        source, model = candidates[int(np.nanargmin(losses))]
        self.models[source] = model
        return Choice(source, float(source != "cloud"))

    def _fine_tune(self, dataset: Dataset) -> None:
        statistics, cloud, first_pass_count = self.statistics, self.models["cloud"], dataset.pass_count
        max_pass_count = min(MAX_PASS_COUNT, PASS_COUNT_PER_CALL * statistics.call_count)
        result = search_fine_tuning(cloud, dataset, max_pass_count)
        self.models["fine_tuned"] = dataset.run_passes(cloud, dataset.list_rows(), result.pass_count)
        statistics.fine_tuned_weight = result.private_weight
        if result.pass_count and math.isfinite(training_gain := self._compute_training_gain(dataset)):
            statistics.optimism, statistics.margin = training_gain - result.gain, result.margin
        else:
            del self.models["fine_tuned"]
        statistics.next_search_call = statistics.call_count + max(
            math.ceil((dataset.pass_count - first_pass_count) / PASS_BUDGET_PER_CALL),
            min(MAX_SEARCH_INTERVAL, statistics.call_count // SEARCH_INTERVAL_DIVISOR),
        )

    def _compute_training_gain(self, dataset: Dataset) -> float:
        models = self.models["cloud"], self._mix_model("fine_tuned", self.statistics.fine_tuned_weight)
        cloud_loss, loss = (dataset.compute_losses(model, [dataset.list_rows()])[0] for model in models)
        return float(cloud_loss - loss)

    def _validate_fine_tuned(self, dataset: Dataset) -> Choice:
        """Compare with the current cloud model on the current rows, which may be newer than the search."""
        statistics = self.statistics
        if "fine_tuned" in self.models:
            gain = self._compute_training_gain(dataset) - statistics.optimism
            if gain > statistics.margin:
                return Choice("fine_tuned", statistics.fine_tuned_weight, gain)
        return Choice()

    def _validate_imported(self, dataset: Dataset) -> Choice:
        if self.statistics.call_count > IMPORTED_CALL_COUNT:
            self.models.pop("imported", None)
        if "imported" in self.models:
            batches = split_rows(dataset.list_rows(), FOLD_COUNT)
            models = self.models["cloud"], self.models["imported"]
            gain, margin = estimate_gain(*(dataset.compute_losses(model, batches) for model in models))
            if gain > margin:
                return Choice("imported", 1.0, gain)
        return Choice()

    def _score_trackers(self, dataset: Dataset, cloud: Parameters) -> None:
        """Evaluate the models of the previous call, none of which has seen the new rows."""
        statistics = self.statistics
        if not statistics.scored_call_count:
            self.models |= dict.fromkeys(TRACKERS, self.compute_parameters())
            self.models["local"] = self.models.get("imported", self.models["local"])
        count = statistics.scored_call_count = statistics.scored_call_count + 1
        statistics.last_scored_call = statistics.call_count
        decay = min(MAX_SCORE_DECAY, (1 - 1 / count) ** SCORE_EXPONENT)
        batches = split_rows(dataset.list_rows()[dataset.row_count - dataset.new_row_count :], FOLD_COUNT)
        row_counts = np.array(list(map(len, batches)))
        cloud_losses = dataset.compute_losses(self.models["cloud"], batches)
        # The new blend has seen the rows, which favors it. If it is worse all the same, that counts at once,
        # also for the part of it that each tracker is about to take.
        increase, margin = estimate_gain(losses := dataset.compute_losses(cloud, batches), cloud_losses)
        if is_worse := increase > margin:
            self.models["cloud"], cloud_losses = cloud, losses
        statistics.scored_row_count = decay * statistics.scored_row_count + int(dataset.new_row_count)
        candidate_losses = {"cloud 0.0": cloud_losses}
        for source, weight in itertools.product(TRACKERS, PRIVATE_WEIGHTS):
            kept_weight = weight * (1 - is_worse * TRACKERS[source].cloud_weight)
            model = self._mix_model(source, kept_weight)
            candidate_losses[f"{source} {weight}"] = dataset.compute_losses(model, batches)
        references = [(statistics.scores, cloud_losses)]
        if (default := statistics.default_choice).private_weight:
            model = self._mix_model(default.source, default.private_weight)
            references.append((statistics.default_scores, dataset.compute_losses(model, batches)))
        for (scores, reference_losses), name in itertools.product(references, candidate_losses):
            gains = row_counts * (reference_losses - candidate_losses[name])
            gains = gains[~np.isnan(reference_losses)].tolist()
            total, squares = scores.pop(name, (0.0, 0.0))
            squares = decay**2 * squares + sum(gain * gain for gain in gains)
            if math.isfinite(squares):
                scores[name] = decay * total + sum(gains), squares

    def _train_trackers(self, dataset: Dataset, cloud: Parameters) -> None:
        for source, tracker in TRACKERS.items():
            start = interpolate_parameters(self.models[source], cloud, tracker.cloud_weight)
            trained = dataset.run_passes(start, dataset.list_rows(), tracker.pass_count)
            self.models[source] = trained if is_finite(trained) else start

    def _choose_tracker(self) -> Choice:
        """Return the candidate whose gain has the largest positive lower confidence bound."""
        choice, largest_bound = Choice(), 0.0
        for source, weight in itertools.product(TRACKERS, PRIVATE_WEIGHTS):
            total, squares = self.statistics.scores.get(f"{source} {weight}", (0.0, 0.0))
            if (bound := total - MIN_Z_SCORE * math.sqrt(squares)) > largest_bound:
                choice, largest_bound = (
                    Choice(source, weight, total / self.statistics.scored_row_count),
                    bound,
                )
        return choice

    def _is_better_than_default(self, tracker: Choice, row_count: int) -> bool:
        """The method that has seen less evidence needs a significant gain on the new rows."""
        statistics = self.statistics
        total, squares = statistics.default_scores.get(
            f"{tracker.source} {tracker.private_weight}", (0.0, 0.0)
        )
        if statistics.scored_row_count < min(row_count, MIN_SCORED_ROW_COUNT):
            return total > MIN_Z_SCORE_FOR_FEW_ROWS * math.sqrt(squares)
        return total >= -MIN_Z_SCORE * math.sqrt(squares)
