# The upgrade steps left a replaced machine admitted, and the stop timeout too short

**Found by** an independent test of the upgrade from 0.5.0, run by a model.

**Symptom.** A machine that 0.5.0 had replaced under the same address rejoined after the upgrade. The numbered steps also omitted the new service file.

**Cause.** Both machines' certificates have generation 0, so no server can tell which is the successor.

**Fix.** The steps in CHANGELOG.md now install the service file, and run `replace-server` again, which gives the successor a generation.
With a replacement after the upgrade, the same run refuses the old machine.

**Test.** Those of [the refusal](bug-replaced-machine-disconnects-successor.md).

**Cost.** That server copies its data once more.
