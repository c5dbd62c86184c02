# A hedged read waited for two servers that were down

**Found by** a review of [hedged reads](bug-one-servers-lost-replies-fail-status.md), by a model.

**Symptom.** Against seven mock servers, of which three were unavailable and one lost its replies, a clinic's session request timed out, although three servers could answer. It was not run on real servers.

**Cause.** Each of the two hedges drew one server at random, and waited until that server was available. With three of six down, both drew such a server in a fifth of the attempts.

**Fix.** The hedges divide all other servers between them, and each uses the first available one of its half.

**Cost.** The second hedge starts one probe interval later, usually 60 ms, and both can send more health probes.

**Test.** `test_read_is_not_repeated_only_on_unavailable_servers` in `tests/transport/test_hedging.py`.
