"""Lets young stores learn from mature ones in a federation whose model has no profile.

A short history moves the network in a typical way, by more than similar stores differ. Young stores would
therefore choose only each other, and never receive the effects of dates. Noise in values that no forecast
reads outweighs that difference in the server's distances. It depends on no sales, so it discloses nothing.
journal/pooled-evidence.md has the measurements.
"""

import numpy as np

from fedkin.forecast.model import INTERACTION_COLUMNS, INTERACTION_NAME, recreate_initial_parameters
from fedkin.forecast.sharing import draw_secret_noise
from fedkin.protocol.schema import Parameters

# The expected Euclidean norm. A larger one also outweighs more of the differences between types of store.
_NOISE_NORM = 0.5


def write_distance_noise(parameters: Parameters, secret: bytes | None) -> Parameters:
    """Return `parameters` with the interaction's unused columns at their initial values plus noise."""
    interaction = parameters[INTERACTION_NAME].copy()
    columns = np.setdiff1d(np.arange(interaction.shape[1]), INTERACTION_COLUMNS)
    initial = recreate_initial_parameters(parameters)[INTERACTION_NAME][:, columns]
    noise = draw_secret_noise(secret, "distances", initial.shape)
    interaction[:, columns] = initial + _NOISE_NORM / np.sqrt(initial.size) * noise
    return parameters | {INTERACTION_NAME: interaction}
