import itertools

import pytest

from fedkin.testing import LocalCluster

_name_numbers = itertools.count()


@pytest.fixture(scope="module")
def first():
    with LocalCluster(1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def second():
    with LocalCluster(1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def replacement():
    with LocalCluster(1, node_settings={"replaces_cluster": True}) as cluster:
        yield cluster


@pytest.fixture
def name():
    """A federation name that the shared clusters have not seen."""
    return f"chain-{next(_name_numbers)}"
