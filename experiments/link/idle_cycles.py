"""The accuracy of stores that skip idle cycles, after a day of 96 cycles on one export.

python -m experiments.link.idle_cycles

The fleet starts untrained, which is the worst case: on any later day the models have less to learn.
"""

import numpy as np

from fedkin.simulation.evaluation.encoded_aggregator import EncodedAggregator
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.retail import create_retail_task

CYCLE_COUNT = 96
STORE_COUNT = 16
FULL_CYCLE_COUNT = 19
"""The first 8 cycles, and every 8th from then on."""

for seed in range(3):
    task = create_retail_task(seed, STORE_COUNT)
    aggregator = EncodedAggregator(Fleet(task, seed, CYCLE_COUNT, online_probability=1))
    for round_index in range(CYCLE_COUNT):
        aggregator.run_round(round_index)
        if round_index + 1 in (1, 4, 8, FULL_CYCLE_COUNT, CYCLE_COUNT):
            error = np.mean(task.compute_errors(aggregator.stack(aggregator.models)))
            print(f"seed {seed}, {round_index + 1} syncs: WAPE {error:.4f}", flush=True)
