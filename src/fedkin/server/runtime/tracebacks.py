"""Keeps errors from holding the memory of the requests that they have passed through."""

from typing import TypeVar

ErrorT = TypeVar("ErrorT", bound=BaseException)


def drop_traceback(error: ErrorT) -> ErrorT:
    """Remove the traceback and the chained errors.

    A stored error that is raised refers to frames that refer to it. Only the cycle collector would free those
    frames and their request's body, and it runs by the number of objects, not by their size.
    """
    error.__cause__ = error.__context__ = None
    return error.with_traceback(None)
