# After `recover`, `audit` stopped naming a replaced machine

**Found by** an independent test of the operator's tools, run by a model.

**Symptom and cause.** A leaver's receipt said that a replaced machine had never confirmed, and that its disk must be destroyed. Backups dropped the list of replaced machines.

**Fix.** Backups keep it. The recovered servers' confirmations keep their own addresses. A backup from before this fix lacks the list.

**Test.** `test_recovery_keeps_naming_a_machine_that_never_confirmed`.
