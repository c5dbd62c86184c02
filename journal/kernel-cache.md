# The cache of compiled kernels

## Problem

Numba pickles machine code without a checksum or an fsync. One zeroed block in such a file passed
`pickle` and crashed the process, at every start, where no `except` could catch it. An empty index
file raised an exception instead, and was never rewritten, so every start compiled.

## Options

| Option | Verdict |
|---|---|
| No cache | About 5 s at each start of a client, and more for each replaced worker. |
| Checksums beside Numba's files | Not built. Concurrent processes would delete each other's new files, and Numba numbers its data files through the shared index. |
| **Replace Numba's file layer** | Chosen. One atomically written file for each signature, with a CRC-32, and no index. A damaged file is a cache miss. |

A file's name hashes Numba's key, the kernel's source file and the versions of Numba and Python. Files
of earlier releases are therefore never read, but not deleted either.

The cost is one private attribute, `_cache._cache_file`. If a release of Numba renames it, kernels
still compile, and `tests/protocol/test_jit.py` fails.
