# The cache of compiled kernels

**Problem.** numba validates a cached kernel by the hash of its own file (`get_source_stamp` in `numba/core/caching.py`), but compiles imported
constants and callees into it. A reviewer (a model) reinstalled a copy with larger limits at the same path: the compiled frame check still
refused what its source accepted. The systemd unit keeps its cache across upgrades, so a node could run the previous release's checksum,
blend or weights. A docstring knew of this, and took it for a nuisance of developers.

| Option | Compilation after a commit, mean of the 300 source commits up to `7befe4f` | Commits that need under 3 s | Added to each start |
|---|---|---|---|
| numba's own rule | Wrong | | |
| The release's number | Wrong for any build between releases | | |
| A digest of all sources | 92 s | 0 | Not measured; one read of each file |
| A digest of the module's transitive imports, by `ast` | 9 s | 227 | 0.88 s |
| **The same, by a pattern** | 9 s | 227 | 0.07 s |

The times are CPU seconds of one cold compilation on a busy machine, attributed to the module of the outermost kernel, and summed over the modules
whose imports each commit touched. `attention/attention.py` takes 43 of the 92 s, and imports 28 files.

A kernel can name only what its module has imported, so the imports are a sufficient key. The package has no relative imports, and a test
compares the pattern with `ast` on every file. Other packages are not in the digest: numba checks its own version and the CPU.

**The digest is in the file names, not in numba's source stamp.** numba saves a kernel's index before its data, and reuses the data file's name.
After a kill between the two, a fresh index would name the old code. File names also let two releases share a cache, so going back compiles nothing.
The cost is 13 MB for each release, which nothing deletes.

numba has no public hook for one package's kernels: `NUMBA_CACHE_LOCATOR_CLASSES` and `CACHE_DIR` apply to the whole process, which may be a user's.
So the locator is inserted into `CacheImpl._locator_classes`, and `test_kernel_cache.py` fails if a numba release ignores it.

## `fedkin compile`

In an operator's trial, 95 s of an upgrade's 99 s outage were compilation. The command does what a node does at its start, beside the running old node.
Shipping compiled code in the wheel would fix one CPU model, and the blend depends on the widest vectors of the actual one.

## Pythons built against an old glibc

conda-forge builds Python against glibc 2.17, so `select.EPOLLEXCLUSIVE` can be missing, and no node started. Checking every attribute of `select`, `socket`,
`os`, `mmap`, `errno`, `fcntl`, `signal`, `time` and `resource` that the source names against its Python 3.14 found a second one: `os.memfd_create`, which clusters
configured by 0.2.0 need. Both now come from the kernel's and the C library's interface.
