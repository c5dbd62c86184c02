# `finetune` of a kept head trained on excluded views

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** After the operator had restricted `clinic.views` to PA, `finetune --release` still used AP films.

**Cause.** It took all settings from the kept head's header, as did `finetune --tail-weights` with a release's export.

**Fix.** Both take the current views, and store them with the fitted head. The first fix also took the checkpoint's views when no server answered,
although they can be older than the kept head's. Without a server, the kept head's views now stay.

**Cost.** None.

**Tests.** `test_finetune_of_a_kept_head_follows_a_change_of_views` in `tests/cli/clinic/test_releases.py`.
