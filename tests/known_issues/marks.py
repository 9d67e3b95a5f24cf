"""Marks the tests of the bugs in docs/known-issues.md. Each test states the right behavior."""

import pytest


class KnownIssueError(Exception):
    """Unlike `pytest.fail`, neither a timeout nor a failed set-up raises it."""


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_behavior(is_correct, message):
    if not is_correct:
        raise KnownIssueError(message)
