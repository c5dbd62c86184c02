# Checking pending steps from the clients' side

## The problem

The [checker](fault-testing.md) assumed one step in flight for each client. With a window, a crash
leaves many steps unacknowledged, and "each counts 0 or 1" would accept step 5 without step 4. An
early gradient may also show steps that are later voided, which the rules for `train_step` forbid.

## Decisions

- A pending step's ID is known although its outcome is not. Each ID up to the ledger's last belongs
  to exactly one batch, so a batch that is the only candidate for an ID must count 1, and one whose ID
  another batch took must count 0.
- An early gradient keeps every lower bound, and the exact count of the client's own steps. It loses
  only the upper bound on other clients' steps. Half of the clients of a fault run still call
  `train_step`, under the unchanged rules.
- Each planted window bug names the message that must report it. Otherwise any other check could
  hide that the intended one never fires.

## Planted bugs that were missed at first

| Bug | Why | Change |
|---|---|---|
| A slot keeps only its last step | The counting tail gets 32 slots, so no run ever summed two steps in one. | That bug, and a control run without it, use three slots. |
| Unknown steps are reported as unapplied | The simulated crash discarded the errors of its steps. | Each step's error is recorded: 49 violations. |
| Reversed gradient rows | The edit is in the float32 encoder, and fault runs had changed to `sparse`. | The `train_step` bugs run with the dense load, as before. |

## What the runs found

Three runs of `cutlayer bench --faults` with 16 clients injected 76 server faults, on a machine whose
cores were oversubscribed up to four times.

- **A lost batch after a crash**, in the first run. A reopened client got a gradient for a step ID
  under which the crashed instance's step then committed, and `wait` raised a conflict. The client now
  waits for the commit of a contested ID. The other two runs, with 29,426 acknowledged steps, had no
  violation. One had five servers. The other had three slots and a forced move every 15 steps.
- **A failover costs a busy client more than with `train_step`**: 2.9 s against 1.3 s in one fault. It
  resends its lost steps one after another, and each waits in the worker's queue.
- **A suspension or a leave with pending steps voids its server's contribution**, so the other
  clients of that server resend theirs. Two suspensions right after a failover made a step take 2.5 s.

## The checker's rules in 0.5.0

| Promise | Checked on every task | Also on the counting tail |
|---|---|---|
| P1, P2 | The ledger counts each acknowledged batch once, a refused one never, and one with an unknown outcome at most once. No batch has two step IDs, and no step ID two batches. | The same holds for each exported counter. The tail is exported every second, and must hold exactly the steps of its version. |
| P3 | The gradient has the batch's shape and is finite. A conflict is refused. | The gradient belongs to these activations and labels, in this order. |
| P4 | Versions never decrease. | The weights hold every step in the version that the client saw before, and no count decreases. |
| P8 | No batch that is sent while the majority is down is acknowledged before the majority returns. No call outlasts its timeout by 3 s, and every client finishes. During a hang, no client goes 10 s without a final answer. | |
| P9 | All servers become healthy after each fault. | One digest for each version, in statuses and exports. The ledger equals the weights. No gradient shows a step that cannot be committed yet. |

Pending steps have these checks too, with one exception: an early gradient may show other clients'
steps that are later voided. In addition:

- Steps commit in order and without gaps. The final ledger therefore decides which steps of a crashed
  client's window were applied, and the counters must agree. A step in an error's
  `unapplied_step_ids` must not count.
- An early gradient's weights hold each of the client's earlier steps exactly once, and every version
  that came with an earlier gradient or acknowledgement.
- No call that starts over 3 s into a loss of the majority gets a gradient during it.
- A client's ledger entry does not advance once its suspension or leave is confirmed.
