"""What a node's services share: its parts, and the indexes, credentials and phases from its ledger."""
