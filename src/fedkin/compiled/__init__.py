"""What numba kernels of every package share: the cache, SIMD vectors and access to raw memory."""
