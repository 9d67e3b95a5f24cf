import itertools

import pytest

from fedkin.testing import LocalCluster

_name_numbers = itertools.count()


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    return tmp_path_factory.mktemp("archive")


@pytest.fixture(scope="module")
def cluster(archive):
    with LocalCluster(1, archive=archive, node_settings={"client_rate_per_s": 10_000}) as cluster:
        yield cluster


@pytest.fixture
def name():
    return f"chain-{next(_name_numbers)}"
