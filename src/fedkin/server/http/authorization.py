"""The check of the admin token. It needs no ledger state, so it also works without a quorum."""

import hmac

from fedkin.cluster.config import NodeConfig
from fedkin.protocol.names import hash_token


def is_admin_token(config: NodeConfig, token: str) -> bool:
    return hmac.compare_digest(hash_token(token), config.admin_token_hash)
