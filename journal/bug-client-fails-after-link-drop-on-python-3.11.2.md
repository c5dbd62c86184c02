# On Python 3.11.2, one dropped link failed every later call of a client

**Found by** a run of the test suite on Debian 12's own Python.

**Symptom.** After a disconnect, steps and `close` raised `AttributeError: 'NoneType' object has no attribute '_abort'`.

**Cause.** In that version, a second `close` of asyncio's TLS transport removes its protocol, and `abort` then fails. aiohttp closes a lost
connection twice, and the client aborts each connection that it gives up.

**Fix.** `abort_transport` ignores that error, as later versions of Python ignore the call.

**Cost.** None.

**Test.** `test_client_survives_a_transport_whose_abort_fails_after_close`.
