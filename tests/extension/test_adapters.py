"""`JaxAdapter` and the store agent move to a larger shape."""

import os

import numpy as np
import polars as pl

from fedkin.client.credentials import save_credentials
from fedkin.client.jax import JaxAdapter
from fedkin.forecast.model import get_product_capacity
from tests.client.fixtures import create_federation, single_node
from tests.extension.fleet import EQUAL_WEIGHTS
from tests.forecast.test_agent import (
    PRODUCTS,
    create_sales,
    extend_catalog,
    get_uploaded_catalog_size,
    store,
    write_catalog,
)

__all__ = ["create_federation", "single_node", "store"]


def test_restarted_jax_program_keeps_its_trained_rows_and_counter(single_node, create_federation):
    old = {"embedding": np.zeros((5, 4), np.float32)}
    new = {"embedding": np.full((8, 4), 7, np.float32), "head": np.full(4, 9, np.float32)}
    counter = {"step": np.array(0, np.int32)}
    federation = create_federation(single_node, old)
    with federation.create_client() as client:
        JaxAdapter(client, old | counter).sync({"embedding": old["embedding"] + 1, "step": np.int32(3)})
    single_node.admin.extend_federation(federation.name, new)
    (client := federation.create_client()).select_shape(new)
    adapter = JaxAdapter(client, new | counter)
    tree = adapter.get_parameters()
    assert tree["embedding"][:, 0].tolist() == [1] * 5 + [7] * 3
    assert (tree["head"][0], tree["step"]) == (9, 3)
    tree = adapter.sync(tree | {"head": tree["head"] + 1})
    assert (tree["head"][0], tree["step"], adapter.model.version) == (10, 3, 2)


def test_agent_shares_products_beyond_the_first_capacity_beside_one_with_the_earlier_catalog(store):
    federation, added = store.federation, [f"new-{index}" for index in range(20)]
    federation.cluster.admin.update_settings(federation.name, EQUAL_WEIGHTS)
    save_credentials(federation.get_credentials("b"), store.directory / "b.toml")
    store.run_command()
    write_catalog([*PRODUCTS, *added], "larger.csv")
    assert "from 28 to 48 products" in extend_catalog(federation, "larger.csv")
    assert "Extended" not in extend_catalog(federation, "larger.csv")
    store.run_command("--credentials", "b.toml")
    sales = create_sales()
    pl.concat([sales, sales.filter(product="item-8").with_columns(product=pl.lit(added[-1]))]).write_csv(
        "more.csv"
    )
    os.utime("more.csv", (0, os.path.getmtime("sales.csv")))
    store.run_command("--catalog", "larger.csv", "--sales", "more.csv", "--shared-fraction", "1")
    assert get_uploaded_catalog_size(federation, 2, "a") == 32
    assert not any("capacity" in warning for warning in store.read_report()["warnings"])
    assert "synced to version 2" in store.run_command("--credentials", "b.toml")
    assert [get_product_capacity(federation.get_upload(2, each)) for each in "ab"] == [48, 28]
    lineage = federation.cluster.admin.get_lineage(federation.name, "b", 2).lineage
    assert [(entry.client_id, entry.sequence) for entry in lineage] == [("b", 2), ("a", 2)]
