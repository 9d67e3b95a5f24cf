"""Combines the configuration in the ledger with the members in node.toml."""

from msgspec.structs import replace

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.derived_certificates import add_derived_certificates
from fedkin.ledger.placement.configuration import Configuration, describe_slice_change
from fedkin.ledger.state import ClusterState
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.members import Member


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
    for node, member in enumerate(config.members):
        if not stored.has_machine(node, member.first_generation):
            raise ConfigurationError(
                f"first_generation of node {node} in members differs from the ledger in {config.data_path}"
            )
    return replace(stored, members=tuple(config.members))


def derive_config(config: NodeConfig, configuration: Configuration) -> NodeConfig:
    """Return `config` for the log of `configuration`. A node outside it connects as a member would."""
    if configuration.generation == config.generation:
        return config
    return add_derived_certificates(
        replace(
            config,
            generation=configuration.generation,
            members=list(configuration.members),
            node_index=config.node_index % configuration.node_count,
        )
    )


def is_member_of(config: NodeConfig, configuration: Configuration) -> bool:
    return configuration.has_machine(config.node_index, config.member.first_generation)


def list_linked_members(config: NodeConfig, cluster: ClusterState) -> list[Member]:
    """Return the machine that acts as each node, including the nodes that a resize adds or removes."""
    resize, configurations = cluster.resize, list_logged_configurations(cluster)
    return [
        apply_configured_members(
            config, resize.get_acting_configuration(node) if resize else cluster.configuration
        ).members[node]
        for node in range(max(each.node_count for each in configurations))
    ]


def get_inactive_members(config: NodeConfig, cluster: ClusterState) -> tuple[dict[int, Member], int]:
    """Return the other machine of each replaced node, and the generation in whose log it is the member."""
    if not (resize := cluster.resize):
        return {}, 0
    inactive = apply_configured_members(config, resize.target if resize.step == "joining" else resize.source)
    return {node: inactive.members[node] for node in resize.replaced_nodes}, inactive.generation


def list_logged_configurations(cluster: ClusterState) -> list[Configuration]:
    """Return those whose logs are needed, the oldest first."""
    return [cluster.resize.source, cluster.resize.target] if cluster.resize else [cluster.configuration]
