# The lowest versions of the dependencies

## The problem

The tests run on recent releases, so the lower bounds in `pyproject.toml` were untested. One was known to
be wrong: servers crashed with python-json-logger below 4.0.

## The check

Every `>=` of the direct dependencies became `==` in a new environment, on Python 3.11 and x86-64. That
includes torch 2.11.0, numpy 2.0.0 and aiohttp 3.14.1. Indirect dependencies had their latest releases.

| Run | Result |
|---|---|
| `cutlayer bench --servers 3`, with msgspec 0.19 | 531 steps, no violation |
| 537 tests of the server, with msgspec 0.19 | 8 relay tests fail. One other fails with the latest versions too. |
| `cutlayer bench` on 3 and 5 servers, with msgspec 0.20 | No violation |
| 832 tests of the protocol, replay, tail, commit, client and relay, with msgspec 0.20 | All pass |

msgspec 0.19 decodes a `memoryview` field with the right bytes and the wrong length: `len()` of a piece
of 2 bytes was 78. The check on three servers missed it, because they never relay. Reading `nbytes`
everywhere would work until the next `len()`, so the bound is 0.20.

The clinic's image and table libraries were installed at their bounds, but its commands were not run.
