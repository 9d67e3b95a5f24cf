from tests.client.fixtures import create_federation, federation, single_node

__all__ = ["create_federation", "federation", "single_node"]
