"""The server's rule, followed by what the client library does to embeddings."""

from fedkin.client.sync.own_rows import find_own_rows, is_embedding
from fedkin.simulation.evaluation.aggregator import Aggregator
from fedkin.simulation.evaluation.task import Indexes, Matrix


class OwnRowsAggregator(Aggregator):
    def __init__(self, server: Aggregator) -> None:
        super().__init__(server.fleet)
        self._server = server

    def aggregate(self, clients: Indexes, uploads: Matrix, round_index: int) -> None:
        previous = self._server.models[clients]
        self._server.aggregate(clients, uploads, round_index)
        for client, *rows in zip(clients.tolist(), previous, uploads, strict=True):
            self.models[client] = self._server.models[client]
            for tensor in self.schema.tensors:
                before, upload, blend = (
                    row[self.columns[tensor.name]].reshape(tensor.shape)
                    for row in (*rows, self.models[client])
                )
                if is_embedding(tensor.name, blend):
                    mask = find_own_rows(before, upload, blend)
                    blend[mask] = upload[mask]
