# `replace-server` made servers undo edits of `server.json`

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** An edited `client_certificate_days` went back to its old value on the other servers.

**Cause.** A server stored new addresses by writing the whole configuration that it had read at its start. So did a running dashboard.

**Fix.** Both read the file again, and change only the addresses. A file that is being edited and does not parse is left alone, since the
committed version has the addresses too. There is no other cost.

**Test.** `tests/server/setup/test_initialize.py::test_new_addresses_keep_an_edit_of_the_file`.
