"""The functions of the C library that kernels call. Pointers and sizes are integers."""

from typing import Any

from numba import types

_int: Any = types.intc
_word: Any = types.intp
_void: Any = types.void

malloc: Any = types.ExternalFunction("malloc", _word(_word))
free: Any = types.ExternalFunction("free", _void(_word))
memmove: Any = types.ExternalFunction("memmove", _word(_word, _word, _word))
read: Any = types.ExternalFunction("read", _word(_int, _word, _word))
write: Any = types.ExternalFunction("write", _word(_int, _word, _word))
poll: Any = types.ExternalFunction("poll", _int(_word, _word, _int))
usleep: Any = types.ExternalFunction("usleep", _int(_int))
pthread_mutex_lock: Any = types.ExternalFunction("pthread_mutex_lock", _int(_word))
pthread_mutex_unlock: Any = types.ExternalFunction("pthread_mutex_unlock", _int(_word))
eventfd: Any = types.ExternalFunction("eventfd", _int(_int, _int))
close: Any = types.ExternalFunction("close", _int(_int))
