"""The server's rule, for clients that call `fit`."""

from fedkin.client.validation.selection import Selector
from fedkin.protocol.schema import Parameters
from fedkin.simulation.evaluation.aggregator import Aggregator
from fedkin.simulation.evaluation.function_task import FunctionTask
from fedkin.simulation.evaluation.task import DatasetTask, Indexes, Matrix


class FitAggregator(Aggregator):
    """Uploads are those of `sync`. The evaluated models come from the client library's `Selector`."""

    def __init__(self, server: Aggregator) -> None:
        super().__init__(server.fleet)
        assert isinstance(server.fleet.task, DatasetTask)
        self._server, self._task = server, server.fleet.task
        self.selectors = [Selector() for _ in self.models]
        self._previous_rounds: dict[int, int] = {}
        self.extra_pass_counts: list[int] = []
        """One for each call."""

    def aggregate(self, clients: Indexes, uploads: Matrix, round_index: int) -> None:
        self._server.aggregate(clients, uploads, round_index)
        self.models = self._server.models
        for client in clients.tolist():
            previous_round = self._previous_rounds.get(client, round_index)
            dataset = self._task.get_dataset(client, round_index, previous_round)
            self.selectors[client].update_choice(dataset, self._get_cloud_parameters(client))
            self._previous_rounds[client] = round_index
            self.extra_pass_counts.append(dataset.pass_count)

    def get_evaluated_models(self, round_index: int) -> Matrix:
        models = self.models.copy()
        for client in self._previous_rounds:
            parameters = self.compute_parameters(client)
            for name, columns in self.columns.items():
                models[client, columns] = parameters[name].ravel()
        return models

    def compute_parameters(self, client: int) -> Parameters:
        """Return the parameters with which `client` predicts."""
        selector = self.selectors[client]
        return selector.compute_parameters() if selector.models else self._get_cloud_parameters(client)

    def _get_cloud_parameters(self, client: int) -> Parameters:
        stacked = self.stack(self.models[[client]])
        if isinstance(self._task, FunctionTask):
            return self._task.get_parameters(client, stacked, 0)
        return {name: tensor[0, ...] for name, tensor in stacked.items()}
