"""The baselines of `regret.py`."""

import numpy as np

from fedkin.simulation.evaluation.baselines import FedAvg, LocalOnly

FINE_TUNING_PASS_COUNTS = (1, 2, 4, 8, 16, 32, 64, 128)


class WeightedFedAvg(FedAvg):
    def aggregate(self, clients, uploads, round_index):
        row_counts = [
            self.fleet.task.get_dataset(each, round_index, round_index).row_count for each in clients
        ]
        self.models[:] = np.average(uploads, 0, row_counts)


def compute_mean_error(aggregator):
    error = aggregator.fleet.task.compute_errors(aggregator.stack(aggregator.models)).mean()
    return float(np.nan_to_num(error, nan=np.inf))


@np.errstate(all="ignore")
def evaluate_baselines(fleet):
    local, fedavg, local_errors, fine_tuned_errors = LocalOnly(fleet, np.inf), WeightedFedAvg(fleet), [], []
    for round_index in range(fleet.round_count):
        fedavg.run_round(round_index)
        local.run_round(round_index)
        local_errors.append(compute_mean_error(local))
    fedavg_error = compute_mean_error(fedavg)
    for pass_count in range(1, FINE_TUNING_PASS_COUNTS[-1] + 1):
        fedavg.models = fedavg.train(fleet.honest_clients, fedavg.models, fleet.round_count - 1)
        if pass_count in FINE_TUNING_PASS_COUNTS:
            fine_tuned_errors.append(compute_mean_error(fedavg))
            if np.argmin(fine_tuned_errors) < len(fine_tuned_errors) - 2:
                break
    return {"local": min(local_errors), "fedavg": fedavg_error, "fedavg_finetuned": min(fine_tuned_errors)}
