# Mistyped settings

## Problem

`cutlayer configure` checked only types, and one change reaches every clinic. On release 0.4.0:

- `merge.weight_decay=1e4`, typed for `1e-4`, multiplies the weights by 1 - 0.001 x 10,000 = -9 in each
  merge. The overflow that follows is reported to the clinics as their invalid batch.
- After `merge.max_write_mib_per_second=0.001`, one merge of 0.4 MB postpones the next round by over
  6 minutes. Commands share those rounds, so the correction and a leave wait as long.
- A lower `task.max_batch_size` ended a running `Trainer`, and a misspelled view dropped its films.

## Values

| Option | Verdict |
|---|---|
| Narrower ranges in the settings' types | Rejected. The same types decode stored tasks, so a cluster that holds such a value would not start, and could not be corrected. |
| A trial merge with the new settings | Rejected without being built. It needs real gradients, and says nothing about the limits or the clinics' keys. |
| **Ranges for new values only** | Kept, for `init` and `configure`. A change is refused only for a problem that it adds. |
| **Confirmation of a rate that rises more than tenfold** | Kept. Usable rates differ more than tenfold between models, so no fixed range can tell `1e-2` from the intended `1e-4`. The cluster's current value can. |

The ranges are judgements, not measurements. Each is at least ten times beyond the documented values,
and excludes a default whose exponent has the wrong sign. They do not promise that a value trains well.

## The write limit

A cap on the delay between rounds would be one line, but a leave takes several rounds, and the cap would
void the limit for large tails. Instead, a contribution with a command is flushed at once and starts a
round at once. Cache listings are excepted, since they arrive with every few steps.

Such a round also clears the delay. Otherwise the round that corrects the limit would be charged at the
old limit, and 600 joins in a row would add up to one long pause. Each command therefore lets up to two
merges through.

The first version missed that the coordinator flushes its own contribution only when a round is due.
`tests/commit/test_write_limit.py` found that, because it submits the command on each node.

## Running and older clinics

A `Trainer` now plans the rest of its epoch again when the batch limit falls. Clinics on 0.4.0 and
users' own loops cannot do that, so lowering a limit needs confirmation too. Letting the servers accept
the old size would not help: a client of 0.4.0 checks each batch against its latest session.

A client of 0.3.0 refuses a session with any key that it does not know, and its requests do not
differ from those of 0.4.0, which needs those keys. The servers cannot serve both, and cannot tell
whether any such client exists. `configure` names the keys that need 0.4.0; that case is not fixed.

## An independent check

An independent test, run by a model, sent mistyped values for every tunable key while a clinic of 0.4.0 and one of this release
trained. Neither stopped, but these harmful changes were committed without confirmation, and now need it:

- `merge.learning_rate=1e-2` from the default. One wrong digit is exactly tenfold, and the rule said "more than".
- Any rise of `merge.max_learning_rate`, `max_gradient_norm` or a batch size, and `weight_decay=1`.
- `merge.max_write_mib_per_second=0.032`, after which two steps took 22 s instead of 0.1 s.
- `clinic.views=["AP"]` or `["PT"]`, typed for `["PA"]`. Both are known views.

Values that only stall learning, such as `learning_rate=1e-44`, still pass. They destroy nothing.
