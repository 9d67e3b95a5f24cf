"""Combines the configuration in the ledger with the members in node.toml."""

from msgspec.structs import replace

from fedkin.cluster.config import NodeConfig
from fedkin.ledger.placement.configuration import Configuration, describe_slice_change
from fedkin.protocol.errors import ConfigurationError


def apply_configured_members(config: NodeConfig, stored: Configuration) -> Configuration:
    """Return `stored` with the addresses and zones of `config`, if that has the same generation.

    An operator can thus change addresses without a quorum. Raises `ConfigurationError` if the slices differ.
    """
    if stored.generation != config.generation:
        return stored
    if stored.node_count != config.node_count:
        raise ConfigurationError(
            f"data_directory {config.data_path} belongs to a cluster of {stored.node_count} nodes, "
            f"but members has {config.node_count} entries"
        )
    if stored.slice_by_node != (slices := config.configuration.slice_by_node):
        raise ConfigurationError(
            f"data_directory {config.data_path}: {describe_slice_change(stored.slice_by_node, slices)}"
        )
    return replace(stored, members=tuple(config.members))
