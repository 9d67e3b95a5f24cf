import itertools

import pytest

from fedkin.testing import LocalCluster

_name_numbers = itertools.count()


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    return tmp_path_factory.mktemp("archive")


@pytest.fixture(scope="module")
def first(archive):
    with LocalCluster(1, archive=archive) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def second(archive):
    with LocalCluster(1, archive=archive) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def replacement(archive):
    with LocalCluster(1, archive=archive, node_settings={"replaces_cluster": True}) as cluster:
        yield cluster


@pytest.fixture
def name():
    """A federation name that the shared clusters have not seen."""
    return f"chain-{next(_name_numbers)}"
