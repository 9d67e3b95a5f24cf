"""What a rehearsal from copied disks leaves in the real change log."""

from contextlib import suppress

import pytest

from fedkin.client import transfer
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from tests.transfer.test_earlier_disks import cluster, erase_client_in_copies

__all__ = ["cluster"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a real restore logs the same entries")
def test_restore_after_a_rehearsal_with_the_real_admin_file_erases_no_real_client(cluster, tmp_path):
    erase_client_in_copies(cluster, tmp_path)
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, tmp_path / "backup")
        with suppress(ConflictError):
            replacement.admin.resume_federation("chain", confirm="chain")
        assert replacement.admin.find_client("chain", "a").erased_sequence == 0
