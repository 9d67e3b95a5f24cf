"""Every timeout towards etcd, as a multiple of its election timeout.

That is the one setting which an operator raises for slow disks or links: etcd keeps no leader unless a disk
sync and a round trip are well below it.
"""

from typing import NamedTuple


class EtcdTimeouts(NamedTuple):
    election_s: float = 0.5

    @property
    def late_s(self) -> float:
        """The least time after which a request is late, and the node checks whether it was lost."""
        return self.election_s / 10

    @property
    def idle_s(self) -> float:
        """The interval and the timeout of an idle node's check of its member."""
        return self.election_s / 2

    @property
    def response_s(self) -> float:
        """For a call that one member answers alone."""
        return 2 * self.election_s

    @property
    def commit_s(self) -> float:
        """For a call that needs a quorum, whose disk syncs can each last nearly an election timeout."""
        return 4 * self.election_s

    @property
    def silence_s(self) -> float:
        """After this time a connection without a response is replaced, and a corrupt member is retried."""
        return 10 * self.election_s
