from types import SimpleNamespace

import numpy as np

from fedkin.server.slices.cache import SliceCache
from fedkin.server.slices.warmer import SliceWarmer


def test_cached_slices_stay_warm_after_a_reset():
    uploads = [SimpleNamespace(upload_id=index, attempt_id=bytes([index])) for index in range(100)]
    cache = SliceCache(2**20)
    for upload in uploads:
        cache.put_slice(upload.attempt_id, 0, np.zeros(64, np.uint8), is_committed=True)
    federation = SimpleNamespace(clients_by_index=[SimpleNamespace(upload=upload) for upload in uploads])
    context = SimpleNamespace(cache=cache, state=SimpleNamespace(federations={"demand": federation}))
    warmer = SliceWarmer(context, SimpleNamespace(assigned_slices=[0, 2]))

    warmer.handle_reset()

    assert warmer.get_warm_slices() == (0,)
