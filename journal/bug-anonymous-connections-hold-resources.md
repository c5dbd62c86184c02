# Connections without a certificate held more than they should

**Found by** an independent stress test, run by a model. It saw the first two, and found the others by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A connection kept its descriptor for up to 60 s, not 30 | The close waited for the peer's `close_notify` | It is aborted | `test_anonymous_connection_that_ignores_the_close_is_dropped_at_once` |
| A connection that was lost before its body logged a traceback | aiohttp raises RuntimeError there | It counts as a truncated body | `test_body_of_a_lost_connection_is_truncated` |
| Idle connections to the peer port could use up a node's descriptors | Handshakes had no limit | They may use a quarter of the descriptors | `tests/server/ipc/test_peer_listener.py` |
| A join verified any key on the node's event loop | The key's type was checked afterwards | It is checked first | `test_key_of_another_type_is_refused_without_verifying_its_signature` |
