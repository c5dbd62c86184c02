# `replace-server` failed after its commit if a server of 0.5.0 answered

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** It committed the move, ended with `there is no operation GET '/v1/admin/server-generations'`, and wrote no directory.

**Cause.** That release lacks the route.

**Fix.** It has no generations either, so the command takes them as 0.

**Cost.** In that case the new generation comes from the admin's clock alone.

**Test.** `test_replacement_is_written_if_the_server_lacks_the_generations_route`. It was also run against three servers of 0.5.0.
