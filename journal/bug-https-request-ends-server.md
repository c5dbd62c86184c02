# One HTTPS request to the peer port ended a server

**Found by** an independent test of access control, run by a model.

**Symptom.** etcd's health check, sent to the peer port by mistake with a server's certificate, ended the node with "Unable to allocate 4.45 EiB".

**Cause.** The request's first eight bytes were read as a frame's length, which had no bound.

**Fix.** A length of over 1 TiB, which any text gives, is a malformed message. The node and the cache process close that connection. There is no cost.

**Test.** `tests/server/ipc/test_channel.py::test_an_http_request_is_a_malformed_message`.
