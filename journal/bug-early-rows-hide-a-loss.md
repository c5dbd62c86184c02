# Rows that were cached early hid a loss from the warning

**Found by** [our own records](bug-warning-misses-one-finding.md#what-remains), and for weak findings by [an independent test of fitted offsets](bug-paediatric-joiner-lowers-sensitivity.md), run by a model.

**Symptom.** Absent clinics lost 20 points or more of one finding's sensitivity, and `status` named nobody.

**Cause.** A loss counted from each row's stored outputs. A clinic fills its quota in its first steps, so its rows gained up to 49 points before it stopped, and a later loss only undid that gain.
Findings were also decided only at 0.5, which no positive of a weak finding reaches.

**Fix.** A worker keeps each held-out row's first outputs after its clinic's last step. A class counts from those if they were better. Findings are also scored at the clinic's prevalence.
Workers divide the clinics by a hash, since a joiner used to move the others between workers. The loss of one class now gives blame too.

## Method

A scratch server suspended nobody. During 4,096 or 5,120 samples of a joiner, it recorded the outputs on the others' held-out rows and on 1,200 unseen films. There were 184 runs with 2 to 6 earlier clinics:
111 with a small convolutional tail, 66 with a perceptron and 7 with ResNet-18. In 41 a clinic kept training, in 42 the joiner trained an adapter on the frozen head, and 9 had `cross_entropy`.
Each rule was replayed on the absent clinics' records. The table counts evaluations with a warning, by the true loss. Those of one run are correlated.

| Rule for single classes | 20 points of sensitivity at the prevalence, of 82 | At 0.5, of 330 | Largest loss of any rate 5 to 10, of 382 | Under 5, of 690 |
|---|---|---|---|---|
| Stored outputs at 0.5, as before | 29 | 125 | 9 | 1 |
| At the prevalence instead | 37 | 110 | 7 | 2 |
| At both | 37 | 129 | 9 | 2 |
| As before, and first outputs at 0.5 | 55 | 218 | 10 | 1 |
| The better baseline at 0.5, and first outputs at the prevalence (chosen) | 59 | 218 | 10 | 1 |
| As before, and first outputs at both with a limit of 14 points | 71 | 255 | 19 | 8 |

Stored outputs at the prevalence added a false warning, presumably because those of a young tail lie near that threshold.

On unpatched servers with new seeds and 2 to 16 clinics, the gain was smaller. `status` named a clinic after 21 of 30 runs with a loss of 20 points, and after 17 once a restart had left only the stored outputs.
It named none after 20 runs with a loss under 5. The earlier of these runs still counted stored outputs at the prevalence.

## Cost and what remains

A worker keeps the outputs of up to 128 rows for each clinic that it scores, and a multilabel evaluation has twice as many class metrics. Shards are no longer exactly equal.
The first outputs are not stored, so a restart can end a warning. Storing them would rewrite each clinic's blocks whenever it stops. A third of the large losses still do not show.

**Tests.** `test_a_class_that_the_tail_learned_after_its_rows_were_cached_can_be_lost`, `test_a_finding_whose_probabilities_are_below_one_half_loses_at_the_default_threshold`,
`test_a_joiner_moves_no_other_client_to_another_worker` and `test_a_loss_that_only_one_class_shows_is_blamed`. `test_a_loss_since_the_first_outputs_survives_a_restart` is expected to fail.
