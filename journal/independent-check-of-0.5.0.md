# Independent check of release 0.5.0

## Problem

Each fix of a fault in 0.4.0 had been tried by its author alone. This check ran the faults' independent
reproductions against all fixes together, on one busy 32-core virtual machine, and then went through
what the authors had left open. The scripts are not part of this repository.

## The reproductions

Imports were adapted to the new packages. `film_forgetting`, `wide_layer` and `large_restore` were not run.

| Script | Result |
|---|---|
| `caught_interrupt_trains_twice`, `exit_with_host_names_drops_pending_steps`, `readme_restart_raises_conflict`, `thread_fails_after_main_thread_ends` | Pass |
| `int4_corrupts_vit`, `mask_drops_needed_gradient`, `split_transformer`, `predict_ignores_views`, `label_tables` | Pass |
| `configure_stops_trainer`, `configure_weight_decay_typo`, `configure_write_limit_blocks_correction` | Pass |
| `cuda_library_errors`, `damaged_numba_cache`, `etcd_quota_restart`, `stale_limit_rejects_valid_batch` | Pass |
| `download_restarts_from_zero`, `leave_aborts_slow_step`, `slow_readers_block_worker` | Pass |
| `handover_file_keeps_key_after_leave`, `refused_batch_stays_in_memory` | Pass, with 60 s and 130 s for the erasure instead of 250 s and 600 s |
| `configure_disables_old_clinics` | Passes only because `configure` prints a note. Clinics on 0.3.0 still stop. |
| `overload_resend_storm` | **Failed**: 400 clients got 69% of the throughput of 40, against a bound of 70%. After grouped passes were added: 82%, 80% and 78%. The cause of the remaining loss is unknown. |
| `clipping_rate` | **Fails**, since only the manual changed. A clinic with shuffled labels had 13 of 200 steps clipped, and an honest one 199, so the manual no longer says that clipping indicates bad labels. |

The other scripts only print their evidence.

| Script | Output |
|---|---|
| `cancelled_step_stays_in_slot` | The sum has 2 gradients for 2 submitted steps. |
| `export_and_files` | No scan's channel means are in the export or the versions. A leaver's download is refused. |
| `finetune_refits_scaling` | The servers, the export and `finetune` have the same logits to 4 decimals. |
| `int4_transformer_activations` | ViT-Base on 416 films of covid-chestxray-dataset: AUROC 0.833, against 0.834 with exact values. |
| `paused_node` | A step takes 1.1 s. |
| `pending_memory_budget`, with `confirm=True` | All 12 clients get their gradients. |
| `scaling_edges`, without its part on the removed folding | The gain stays 0.25 around level 4. |
| `test_strictness`, with the suite's current schedules | Every planted cache bug fails one. The router keeps at least 98% of its steps on 12 seeds. |
| `time_cpu_layers` | A ResNet-18 step takes 93–113 ms, 111–127 without Winograd, and 124–155 under plain autocast. |
| `worker_heap_growth` | A worker stays between 316 and 450 MiB with 60 clients. |

## What had been left open

| Suspicion | Finding | Change |
|---|---|---|
| An etcd member hangs before its first commit. | A cluster that needed it stopped for good. | It is [restarted](hung-processes.md). |
| A client is suspended while the cache process is down. | Workers kept replaying its rows. | The node tells its workers too. Pausing all replay instead would make the tail forget absent clients. |
| A node retains a backup for a resumed download. | It has no activations, but a leaver's label counts stayed, and were still sent. | A leave [discards it](resumed-downloads.md). |
| Compressed rows outlive a leave. | They do not, in memory or on the disk. | The marker test covers them, and finds them before the leave. |
| `learning_rate=1e-44` | It was accepted. | Rates and the gradient limit have minimums. |
| An ECC error | The batch was rejected as invalid. | Only assertions, illegal accesses and invalid arguments reject it. This has not run on a GPU. |
| A new setting stops clinics on 0.3.0. | They refuse unknown keys, and request their sessions exactly as 0.4.0 does, which needs those keys. | The note also covers `task.finding_offsets`. Requiring `--yes` would break the scripts of every cluster without such clinics. |

## Planted bugs

`python -m experiments.faults.planted_bugs` ran six bugs whose edits had moved or changed, and its
control. Five were reported at once. `gradient-without-majority` was not, nor was it on 0.4.0.

The first guess was that the checker had become weaker. The history showed otherwise: in five
partitions, the last call that got a gradient started after 0.7 to 1.3 s, when the unpaced clients had
filled their windows, and the checker allows 3 s. At 600 samples/s the bug gives 140 violations, and the
unmodified code none.

## The workers' speed changes

Another checker, who wrote none of them, read [shared passes](grouped-passes.md), the new kernels and the
codec's changes, and compared them with plain PyTorch.

### Faults

Each is fixed, and has a test that fails without the fix.

| Fault | Evidence | Change |
|---|---|---|
| Tails that mix rows at random shared passes, and so mixed clinics' rows. | The probe accepted a MixStyle tail in 6 of 60 starts, and 3 of 12 mixup tails. | It refuses draws from `random` and NumPy, and tries 10 seeds if a tail draws from torch. |
| Replay's row clipping took the tokens of a frozen sequence-first layer for rows. | With as many rows as tokens, a client's gradient was wrong by 20%. | Each matrix layer must have the rows on its first axis. |
| An output layer of zeros hid a dependence on the row count. | The gradient was wrong by 100%. | The probe replaces zero weights. |
| A tolerance of 5% hid a dependence on the row index. | The gradient was wrong by 20%. | The comparison uses float32 and 1e-4. |
| A lack of memory within a local step left part of it in the slot. | With an injected `MemoryError`, that slot was submitted and the client was told to resend. | The worker submits nothing more, and exits. |
| A cancelled step could leak its connection. | 35 lines of asyncio's warnings in 3,073 cancellations, and none in 2,606 afterwards. | A response that opens after the abort is closed. |

The stricter probe changes no limit of the reference tail (8 batches), ResNet-18 (5), ResNet-50 (3), ViT-Base
(3) or DINOv2-small (1, since it uses a parameter outside of a layer), and adds at most 0.3 s to a worker's start. It still
misses a tail that mixes rows only after many calls, or on rare draws from its own generator.

### What held

| Check | Result |
|---|---|
| 27 small tails: tied, reused and frozen weights, class tokens, attention, LSTM, embeddings, folded axes, checkpointing | After the fixes, gradients are within 1e-6 of PyTorch's in float32. In bfloat16 they are within 1%, except 5% for a tail with ReLUs. |
| 298 random convolutions with `NUMBA_BOUNDSCHECK=1`, and with `NUMBA_CPU_NAME=generic ONEDNN_MAX_CPU_ISA=AVX2` | Outputs and each batch's gradients are within 0.6%. |
| 600 random shapes and strides through the wire format and the cache's rows | The bytes are those of the previous code, also with bounds checks and for a generic CPU. Arm was not available. |
| One saturated worker with 32 clients, cancellations, values of 3e38, a suspension, a leave, two pauses and a change of `task.precision` | In six runs, 32,873 gradients were within 1e-5 of PyTorch's, or 0.8% in bfloat16. The `sum` rule counted each of its 17,833 steps once. |
| `cutlayer bench --servers 3 --workers 1 --clients 48 --processes 1 --duration 70 --max-pending-steps 8`, with 8 kills of a child process or a majority | 6,724 acknowledged calls and no violation. |
| The paced planted bug, the compressed marker case and the ECC case above | Each keeps its earlier assertions. The planted bug gave 135 violations. |

### What remains

Since new tails share no pass for 320,000 samples, `overload_resend_storm` **fails again**: 64%, 69% and 68%
against its bound of 70%, at load averages of 16 to 49.

## Replay shares and finding offsets

A checker who wrote neither read [replay shares](replay-shares.md) and [finding offsets](finding-offsets.md), and
tried them with `Client` on local servers with one worker each. The tail was a three-layer MLP that logged its
passes, and the data were four Gaussian classes in 32 dimensions. Eight clients trained 40 batches each, and a
joiner then sent another distribution. Each figure is from one run of a script that is not in the repository.

### Faults

| Fault | Evidence | Change |
|---|---|---|
| A restart reduced replay to its minimum. | With 8 of 40 clients training, the ratio fell from 0.5 to 0.12 for 80 batches, and was 0.44 after 160. | A restarted average has a bias correction, and the ratio stayed at 0.5. If all clients train, a restart now costs extra replay for up to about three batches a client. |
| A small `ratio` gave one replay pass an unbounded weight, and a clip limit that grew with its root. | The joiner's largest late loss was 12 to 15 at 0.01 and 45 at 0.001, against 1.7 by default. | Row weights stop growing at 0.125, and those losses are 3.2 and 1.5. At 0.01, an absent client's accuracy of 96% now ends at 77% instead of 87%. Release 0.4.0 ends at 65%. |
| Replay preserves the shift from turning `finding_offsets` on. | An absent client's mean probability of an 80% finding went from 0.77 to 0.92, and was 0.90 after 1,200 batches of others. For a 1% finding it went from 0.025 to 0.006, and 10% findings did not move. | `configure` needs a confirmation. The shift itself remains. |
| A multilabel clinic that had not trained kept the class weights in its probabilities. | Its mean was 0.68 with a weight of 3, and 0.47 without. | `Classifier` removes them. |
| An owner's leave during a draw left its rows in the batch, without label counts. | Found by reading, and reproduced only with a mock sampler. | The worker drops that batch. |

### What held

| Check | Result |
|---|---|
| Three servers: the coordinator is killed, a client leaves, a backup is restored | The ratio stayed between 0.49 and 0.5, and the absent client's accuracy within 1 point. A restore keeps the label counts. |
| The joiner sends batches of 1 or 512 rows, or another client sends them between the joiner's | The absent client lost nothing. In the second case the ratio was at least 0.48. |
| Offsets with class weights, at a prevalence of 0.1 | Mean probabilities were 0.08 to 0.11 for absent and active clients. |
| Read only: unknown labels, duplicates, the erasure of label counts, stored defaults, the queue balancer, relay groups, one-row batches, frozen statistics, the gain estimate and the fixes to shared passes | No fault was found. |

### What remains

**Joiners learn more slowly than in 0.4.0.** These are accuracies after 32,768 rows of the joiner:

| Batch size | Joiner | In 0.4.0 | Without replay | Points that the absent client lost | In 0.4.0 |
|---|---|---|---|---|---|
| 32 | 76 | 84 | 86 | 1.4 | 2.1 |
| 512 | 42 | 63 | 68 | 0.0 | 2.1 |

A clinic that has not trained has no offset, so its probabilities assume a prevalence of one half.

The clip limit of a replay pass still grows with the live batch: 5.7 for batches of 32 and 16 for batches of 512,
which is twice that batch's own limit. Beside such batches, a joiner's largest loss was 4.2 instead of 2.4, and its
accuracy was within 1 point.

The plan's cost is linear in the number of clients. It is computed at most five times a second. These CPU times
come from a microbenchmark:

| Clients | Size | Cache process, per plan | Worker, per plan | Worker, per replay pass |
|---|---|---|---|---|
| 600 | 12 kB | 1.0 ms | 0.1 ms | 0.4 ms |
| 10,000 | 209 kB | 27 ms | 2.4 ms | 4.4 ms |

## The check after shared passes and relay groups

A checker who wrote none of the code repeated the check on 8 oversubscribed cores, so it says nothing about speed.

### Histories under faults: P1 to P4, P8 and P9

Each row is one run of `cutlayer bench --faults --workers 1` for 330 s. Saturated runs have `--clients 48`, and
paced ones `--rate 600`. In the saturated runs that counted them, 84 to 89% of the steps shared a pass. To force
relays, a copy of the source had `MIN_RELAYED_BYTES = 1` and `MIN_GROUP_SIZE = 2`, which sent about 3,600 proposals
of a run through two groups.

| Source | Servers | Load | Seed | Server faults | Acknowledged | Violations |
|---|---|---|---|---|---|---|
| e471447 | 3 | Paced | 42 | 23 | 4,580 | 0 |
| e471447 | 5, relayed | Saturated | 41 | 21 | 38,534 | 0 |
| e471447 | 5, relayed | Paced | 43 | 25 | 4,618 | 0 |
| With the fix of `status` | 3 | Saturated | 44 | 27 | 48,534 | 0 |
| The same | 3 | Saturated, clients of 0.4.0 | 45 | 29 | 81,604 | 2 false positives |
| ca4c68f | 3 | Paced | 47 | 25 | 4,540 | 0 |
| ca4c68f | 5 | Saturated | 46 | 20 | 38,584 | **1, of P4** |

The false positives are copies of the fault `every-server` that could reach only the hung server. The recorder of
0.4.0 does not set `is_pinned`. Their other three copies were answered within 0.6 s.

**The violation of P4 was real.** A worker chose the members of a pass after it had awaited the rebase. A step that
was admitted on a newer version in that interval joined the pass, and got its gradient from the older weights.
No step was lost or repeated. Three saturated runs had missed it, because a rebase is short. With every fifth rebase delayed by
0.4 s, one server with 4 workers gave 77 violations in 25 s (`--fault client-crash --fault cut-upload
--max-pending-steps 0 --clients 16`). It gave none when a pass was shared only while the replica's base was the
latest version. The effect of that condition on throughput was not measured.

### The other promises

| Check | Result |
|---|---|
| `python -m tests.simulation --count 10000` | No schedule failed. |
| Planted in shared passes: another batch's gradient, and a dropped update | The checker reported 390 and 1,707 violations in 10 s. |
| The tests that the manual names for P5 to P7 and P10 to P15 | All 198 cases passed. |
| Upgrade of 3 servers from 0.4.0, by the changelog | The clients' counts, cached rows and predictions were unchanged. The old backup restored the same predictions. |
| Two clinics killed in mid-epoch on 0.4.0, of which one upgraded, and a new clinic; five more SIGKILLs of `cutlayer train` | Each ended with exactly 5 times 1,003 samples, and exact label counts. |
| 593 replayed rows that 0.4.0 had cached | Activations and teacher outputs equalled those of 0.4.0. The 299 compared with the sent batches were within 0.004, with exact targets. |
| One 0.4.0 server among two new ones | Logs and `status` name both protocol versions and the fix, and training continues. |
| One to three of 3 servers killed within 1 s of etcd's first start, 8 times | Every cluster was healthy within 8 s of the restart. |
| `cutlayer demo --servers 3` | Accuracy was 90.1%, and the ledger held all 836 steps. |
| `film_forgetting`, scenario `source`, seed 1, ResNet-18 at 96 pixels | Absent clinics lost at most 0.0 points of AUROC, 2.3 of sensitivity and 0.2 of specificity. The bounds are 1, 3 and 3. |

The mixed cluster exposed a fault that 0.4.0 has too: `status` asked the refused server, printed "Cannot commit" and
exited with 1. The penalty of a server without a majority equalled the head start of the server drawn first. `status`
now probes all servers at once, and 0 of 40 calls were wrong, against 7 with 0.4.0. A kept connection, such as the
dashboard's, still reports its server's view once before it fails over.

## After the last fix

`cutlayer bench --faults --workers 1` ran for 330 s twice more, with the fix of P4. Five servers with `--clients 48`
acknowledged 80,670 steps, and three with `--clients 12 --rate 600` acknowledged 4,586. Neither had a violation.

One test failed once, 89% into a run of the suite on 32 cores with a load average of 30 to 57. A timeout ended that run
before it printed the test's name, and the next run passed all 2,581 tests. Running the likely files under load then
failed `hang-etcd`: a batch had trained twice. Its client was the tests' own client for `/steps/N`. That client read
`is_request_sent` without aborting the connection, so a request could leave after it was reported as not applied.
Cancelling about 900 steps at random moments gave violations with that client, and none with the product's client or the
corrected one. This is the probable cause of the first failure, but that is not proven.

## Releases and scores

A checker who wrote neither read [releases](releases.md), [scores](scores.md) and the heads' running statistics, and followed
the manual on three local servers with real films. Each figure is from one run of a script that is not in the repository.

### Faults

Each has a test that fails without its fix. All were at the clinic.

| Fault | Evidence | Change |
|---|---|---|
| A kept head lost the thresholds that `train` had fitted. | With ResNet-50, 13 of 16 predictions differed from those at the release's creation, and changed again at the first `evaluate`. | A head without a later step keeps its thresholds. |
| `finetune --epochs 0`, the manual's way to a model file, marked patients as trained. | After `train --holdout 0.6`, the release's 106 held-out images fell to 24, and every score was withheld. | It marks nothing. |
| After `recover`, a head that was trained only after the release matched it. | The clinic predicted without label counts, also for findings that it had never labelled. | A head that is ahead of the ledger matches no release. |
| After a leave, every head matched every release. | The erased gain and counts were pinned, and reached a model file. | The command fails. |
| `finetune` with a release's export, but without `--release`, ignored the kept head. | The model had the release's name and the current head, and its probabilities were up to 0.22 off. | It starts from the kept head, also offline. |
| A `Client` that had trained on pinned its later gain and counts. | No error. | It needs `allow_later_steps` if they affect predictions. |
| Cross-validation hid a stored threshold that no longer fitted. | A threshold that found nothing had a reported sensitivity of 1. | The worse result is reported. Coverage stays at 95 to 100%, and the mean error within 0.01. |
| The first `evaluate` overwrote the head of a concurrent `finetune`. | Found by reading. | It first checks the stored head. No lock is taken. |
| ONNX clamped pixels from 0 to 255 to white. | It predicted two findings from such an input. | An index out of range makes onnxruntime's CPU provider raise an error. NaN would have read as no finding. |
| `finetune` counted a frozen head's steps as updates of its statistics. | After one batch with the mean 5, the running mean was 0.5. | Those steps do not count. |

### What held

| Check | Result |
|---|---|
| One operator creates 55 releases and deletes the older ones, while all servers are killed six times and three disks are wiped | No request failed. The 9 remaining releases were intact on every server, no other file was left, and predictions were unchanged. |
| ResNet-50 with finding offsets, on 12-bit DICOM copies of films with a window, half of them inverted | The release's probabilities equalled those of `predict`. ONNX was within 1e-6, with the same findings. |
| AUROC of two findings against scikit-learn, from the prediction file | Equal |
| A cluster and a clinic of 0.4.0, upgraded | The release's probabilities equalled those of 0.4.0. Restoring its backup kept the release. |
| `status`, `backup`, `restore`, `export`, `configure`, `train`, `evaluate` and `finetune` of 0.4.0 against new servers | They work. Its `recover` refuses the new backup by its format version. |
| Names with quotes, slashes, a leading `=` or `-`, a newline or a lone surrogate | They work or are refused. Paths and headers hold only digests. |
| A departed clinic's download, outputs and gradient, and a download after the permission is withdrawn | All are refused. |
| The file is deleted on two servers | `export --release` fails over. |
| A frozen ResNet-18 head, and a clinic that never trained, run `finetune` on the servers | Both get a head. |
| The four tests that changed with scores and releases | They are as strict. The minority test fails when one copy confirms a release. |
| The heads' momentum, a GPU worker's slot count and the `timm` extra, by reading | Momentum and hooks are restored after errors too. No GPU was available. |

### What remains

A clinic that is training keeps a head that is up to one epoch ahead of the release, and none if it is stopped in that epoch.
The cost in accuracy was not measured. A head from an old copy of the state directory still matches, since a crash also leaves
the checkpoint behind the ledger.

## The commit path and the rewritten tests

A reader who wrote none of it went through the changes since ae0e9e8 in `commit/`, `etcd/`, `server/ipc/`, `server/cache/`, the replication
and the trainer. No wrong answer or loss was found. [What a round waits for](round-overlap.md) has the measurements that followed.

### Faults

Tests with a `sitecustomize.py` replaced `PYTHONPATH`, so their server ran the installed package instead of the checkout. They now use
`tests/import_path.py`, and pass.

### What held

| Check | Result |
|---|---|
| 1,500 simulated schedules, and 1,500 with `--relay` | None failed. |
| The revert in `commit/coordinator.py` | The file differs from ae0e9e8 only in names. |
| `DiskTracker` | It has the same writes, lock, comparisons and order as before it was split off. |
| The shared calls | Errors, timeouts and cancellation are unchanged, and a commit's return still follows its update. |
| `StallMeter` on 3 servers for 30 s each: saturated, with a tail of 8 million parameters, and all stopped alike for 60 ms of every 300 | It named no server, and the role never moved. The largest fractions were 0.018, 0.006 and 0.195. |
| `StallMeter` in the traces of eight runs on 9 to 33 VMs | It named the stalled coordinator, and otherwise only servers of one cluster that had lost or just regained its majority. |

### The rewritten tests

Each planted bug ran against the old and the new test. None that an old test caught passes the new one.

| Test | Planted bugs | Verdict |
|---|---|---|
| `test_relay.py` | 12, in progress checks, exclusions, groups and repeated pieces | Stricter: 9 fail both, and 2 only the new tests |
| `test_server_without_a_majority_drops_its_keys` | Keys kept, queue kept, keys not restored, workers not told | As strict, and it now checks the deadline: 3 fail both |
| `test_swaps_are_not_resent_once_all_are_slow` | Always resent, never resent | As strict |
| `test_a_failed_rebase_is_repeated` | The base is kept | As strict |
| `test_slot_with_a_partial_step_is_never_submitted` | The slot is submitted | As strict |
| `test_new_tail_takes_separate_steps` | Always grouped, never grouped | As strict |
| `test_response_that_opens_after_an_abort_is_closed` | Not closed | As strict |
| `test_expiry_ends_the_backoff_of_a_renewal_once` | Never ended, always ended | As strict |
| `test_batch_reply.py` | A backoff that stays, one that was not requested, a rate 11% too high | As strict |
| The cache simulation | Its own | The clock only moved, and each bug still fails |

Two bugs passed both versions: one recipient's request excluded a relay, and the workers were not told to discard their rows without a
majority. Each now fails a test.

### What remains

Where 5 servers and other programs oversubscribed the same cores, the role itself made a coordinator wait for a CPU, and it moved once
for no gain. The first second of slowness no longer postpones the backoff's reset, so a role that makes every coordinator slow for just
over half of the time could move about once a minute. That was not observed.

## Chains, Winograd in float32, and the stacked merge

A checker who wrote none of them read the changes of [the sample's budget](sample-budget.md) and
[a pretrained tail's](large-tail-budget.md), and compared them with plain PyTorch and with the code before them (ae0e9e8).
The CPU had AVX-512 with bfloat16. The scripts are not in the repository.

### Faults

Each is fixed and has a test. None affects the reference task or the ResNet-18 example.

| Fault | Evidence | Change |
|---|---|---|
| A shared pass detached a computed bias, such as a pruned one. Winograd's path brought this to float32. | Its parameter got a gradient of zero, without an error. | `Segments` refuses a tensor that is no leaf, so the tail gets separate passes. |
| PyTorch 2.13's own bfloat16 convolution is wrong for some images that are smaller than the kernel or the padding. Tails reach it with `padding="same"`, groups, `Conv1d` or a call of `view`. | A 7x7 kernel on 2x2 images had an error of 90% or NaN in its weight gradient. Of 2,000 random small shapes 40 were wrong, and other runs crashed. | Those calls run in float32. Then 10,000 shapes were right. Only a tail that makes such a call pays for the check. |
| The compiled layers omitted second derivatives. `once_differentiable` raises in `backward`, but `autograd.grad` prunes its error node. | A tail that takes a gradient in `forward` had an error of 92%. | They raise, and the probe at the start then selects PyTorch's layers. |
| Winograd's float32 path failed under `vmap`. | Batches large enough for the algorithm were rejected. | The same probe now runs in float32, with the algorithm forced. |
| A release's module and a clinic's were built without the replicas' fixed seed. | Found by reading: a random buffer outside the `state_dict` differed (P15). | A clinic uses the seed. A release borrows the replica's module, since seeding in another thread would race with dropout. |
| A release failed on a tuple or dict of outputs. | Found by reading. | It joins them as a prediction does. |
| `functional_call` does not restore a layer that is used twice. | After a new client's scaling was probed, such a BatchNorm was no longer bound to the flat weights. | `replace_tensors` restores in reverse order. |

The first fix for releases ended before the backward pass, in which a checkpointed layer would have run again on the
committed weights. Its tensors now stay in place until then.

### What held

- About 1,300 random tails, in both precisions, in groups of 1 to 4 batches of 1 to 512 rows in four memory layouts. They had odd sizes, strides,
  dilation, groups, padding modes, frozen and tied weights, reused layers, hooks, residuals and in-place operations. Apart from the faults above,
  3 float32 gradients missed a tolerance of 2e-4 because they cancel to zero. One more, and 8 in bfloat16, passed with a smooth function for the ReLU.
- A NaN, infinite or huge batch changed no other batch, in its pass or the next. No product reads beyond its operands, in 840 shapes surrounded by NaN.
- Eleven tails, with an LSTM and masked attention among them, ran through groups with replay, predictions, releases and rebases. In float32 their slots
  and gradients equal the earlier code's to 1e-5, except for a checkpointed tail, which now shares passes and equals PyTorch to 1e-6.
  A returned gradient never changed later, and all five wire formats encode it alike in either memory layout.
- The stacked merge is repeatable, and the earlier code's updates give the same state, byte for byte. Adam's updates are the same bytes, and
  Muon's int4 steps differ by under 1%. The fixtures of stored optimizer state pass.
- With torch 2.11.0, the private oneDNN product is right on those 840 shapes, and the tail's tests pass.
- A workspace does hold its last rows. It belongs to a worker, and workers are replaced after a leave (P7). That was read, not scanned again.

### What remains

- A tail that stores channels-last weights and then changes a ReLU's flattened output in place fails with PyTorch's error, because `flatten` no longer copies.
- Nothing ran on a GPU or with AMX, where oneDNN selects other kernels.

### Three servers in float32

`cutlayer bench --servers 3 --workers 1 --clients 12 --processes 1 --warmup 10 --duration 25` ran the ResNet-18 example in float32, with oneDNN and PyTorch
limited to AVX2, alternately on 5 vCPUs of a busy machine. The cache was filling. No run had a violation. The setting that had lost, with 24 vCPUs, was not repeated.

| | Samples/s | The servers' CPU ms for a sample |
|---|---|---|
| Release 0.4.0 | 117, 110, 101 | 37.4, 38.9, 38.3 |
| Now | 194, 229, 188 | 20.2, 19.0, 21.4 |

## Validation, the history and the dashboard

Another checker, who wrote none of it, read the code of [held-out scores and their history](quality-history.md) and of the dashboard. They then
ran three servers, three clinics with 1,000 radiography films each, a ResNet-18 and Chromium. The machine had a load of 60 to 120 on 32 cores.

### Faults

Each is fixed, and has a test that fails without the fix.

| Fault | Evidence | Change |
|---|---|---|
| One damaged row in one history file stopped the cluster. | Both other nodes pulled it, failed to decode it, and exited. A changed digit would have been copied instead. | Each point has a checksum, and a mismatch replaces the file with a peer's copy. |
| A history file with an unknown format version stopped its server. | It exited at its start. | Any failure of the file is a warning in `status`, which had shown none, although a failure also prevents erasure. |
| One wrong clock dated points. | At 10 days ahead, a report and the network's totals were in the future. Later reports inherit that time, so they would look new for 10 days. | The median of the servers' clocks dates and expires points. Expiry waits for a majority's clocks. |
| Validation cost several times what the manual said. | A prediction is lossless: 27 KB an image, against 4 to 5 KB for a step. | It uses the step's encoding. See the table below. |
| Validation drew from torch's global generator. | Its state changed, so a seeded run's dropout and augmentation would depend on it. | The loader has its own generator. |
| The dashboard kept a leaver's scores in its trend. | It said "up 0.028" from that clinic's first report, beside "Mean of 1 clinic". That lasted 30 s, or 90 s in an outage. | The page drops its trends when the count of reporting clinics falls. |

`python -m experiments.train_link train --images 5000 --repeats 1`, at 5 Mbit/s and 80 ms, with both versions running at once:

| | Samples/s of the epoch | With the final validation | Uploaded bytes a trained sample |
|---|---|---|---|
| Lossless validation | 92 | 59 | 7,492 |
| `int4` | 92 | 81 | 4,906 |

On the films, `train` then reported a mean AUROC of 0.988 and a sensitivity of 0.943, and `evaluate` 0.9884 and 0.93.

### Latency while the history is queried

Three servers of 5 workers on an otherwise idle machine of 32 cores had 600 clinics with a full year of points, under `cutlayer bench --clients 400
--absent-clients 200 --rate 10000`. Three runs each alternated the rows below twice, in windows of 6 s. The figures are from the servers' own histograms.

| | The query's seconds | p50 in ms | p99 in ms |
|---|---|---|---|
| No query | | 138 to 248 | 232 to 929 |
| The network and 50 clinics, as a page asks | 0.8 to 1.3 | 138 to 227 | 243 to 991 |
| The network and all 600 | 2.8 to 3.6 | 144 to 248 | 248 to 816 |

No effect shows, but the comparison is weak. The cluster carried only 4,000 to 6,300 samples/s, perhaps because the cache was still filling, and its p99
was still falling. Sampling ran in every window, so its own cost is unknown.

### What held

- A clinic that declined sent no score, also in a later run without the option. `finetune` and `Trainer` have no code that reports.
- Validation changes no weight and no BatchNorm statistic, Muon's input samplers ignore it, and the ledger's count equals the trained samples.
- A leave while one server was paused removed the clinic's name from all three files, logs included, once that server resumed. A `restore` of an
  earlier backup brought no score back. With no reporting clinic left, the network had no score series.
- Reports with NaN, infinity, unknown findings, a large body or a high rate are refused. Names such as `../b <img src=x>` stay inside the
  TensorBoard directory, and stay text on the page.
- The page, with all text selected: it showed one paused server after 3 s, an outage 2 s after the second, and a paused dashboard after 9 s.
  The survivor was "up, refusing batches", unknown values were dashes and sorted last, the banner stayed in view, and a leaver's row named the pending
  server. "sao joao" and "clinic hill" matched. Data, history and metrics needed the token.
- `test_thresholds.py` is as strict as before: it still checks that training drops thresholds, now with `--no-validate`. The dashboard's new tests had
  lost one assertion of the old file, that the loss is plotted, which is back.

### What remains

- Reported scores and recorded outputs together determine held-out labels. For 24 simulated patients, 11.6 million labelings were possible, and
  three to five AUROCs of three decimals left one. Servers record no outputs, and already see these images' activations. Noise as large as one patient's
  influence would be 0.1 at 10 positives and 0.01 at 100, which hides the trends that the reports exist for. The manual now states the limit.
- If a majority's clocks are ahead and then set back, a clinic's later reports keep the future time until it passes.
- A cluster of one server loses its whole history to one damaged point. A full disk was read, not tried, and so was `recover`.
- The page's p99 was not compared with a load generator's again.

## The whole release, with scores, releases and the history

A checker who wrote none of the code ran this on 32 vCPUs with a load average of 10 to 90, so it says nothing about speed.

### The promises, and what checked each

| Promise | Record |
|---|---|
| P1 to P4, P8, P9: at most once, durable, the right gradient, no older version, refusal, one set of weights | `cutlayer bench --faults`, with the counting tail |
| P1 to P4 and P15 with convolutions | `python -m experiments.faults.features_under_faults --frozen`: every gradient against plain PyTorch, versions, and exact label counts |
| P6, P7, P10 | The same script: joins and leaves during faults, a leaver's scores and history, and no lost cached row. It does not scan for a leaver's activations. |
| A release never changes and survives lost disks | The same script: digests, lists, predictions against the downloaded file, and each server's files at the end |
| Reported scores and the history | The same script: each score in `status` is one that its client sent, and the last one survives |
| P5, P11 to P14 | Not checked again, apart from the review below |

### Histories under faults

`cutlayer bench --faults --workers 1 --processes 2` ran for 330 s, with `--servers 5 --clients 48` and `--servers 3 --clients 12 --rate 600` side by side.

| Source | Servers | Server faults (kinds) | Acknowledged | Duplicates | Violations |
|---|---|---|---|---|---|
| f8b9a01 | 5 | 24 (23) | 63,235 | 3,058 | 0 |
| f8b9a01 | 3 | 26 (23) | 5,321 | 221 | 0 |
| 5d51e61 | 5 | 26 (23) | 115,109 | 3,600 | 0 |
| 5d51e61 | 3 | 27 (23) | 5,354 | 233 | 0 |
| ff9b226, after the last fix | 5 | 26 (23) | 137,299 | 4,055 | 0 |
| ff9b226, after the last fix | 3 | 27 (23) | 5,479 | 216 | 0 |

Each minority fault delayed some step by at most 1.3 s in the paced runs, and by up to 3.5 s in the saturated ones.
All six have seed 0, and so the same order of faults.
Four planted bugs gave 54 to 4,043 violations each (`skip-ledger-check`, `acknowledge-before-commit`, `reversed-gradient-rows` and
`slot-keeps-last-step`), and the control gave none.

`features_under_faults` kills, pauses and wipes servers under the reference tail. Its one load process reaches only about 400 to 1,100 samples/s.

| Source | Servers, clients | Mode | Faults | Steps | Releases, predictions | Reports | Leaves | A row's gradient error: median, maximum | Violations |
|---|---|---|---|---|---|---|---|---|---|
| f8b9a01 | 3, 16 | Frozen, float32 | 14 | 2,695 | 52, 293 | 262 | 11 | 2e-6, 0.04 | 0 |
| f8b9a01 | 5, 16 | Learning, float32 | 17 | 5,209 | 71, 537 | 344 | 15 | | 0 |
| c345ee5 | 3, 16 | Frozen, bfloat16 | 11 | 4,969 | 61, 512 | 227 | 10 | 0.06, 0.46 | 0 |
| 038f0e7 | 3, 48 | Frozen, float32 | 10 | 2,196 | 26, 225 | 535 | 9 | 1e-6, 0.05 | 0 |
| 038f0e7 | 3, 48 | Frozen, bfloat16 | 10 | 2,159 | 25, 216 | 530 | 9 | 0.06, 0.53 | 0 |
| 038f0e7 | 5, 48 | Learning, bfloat16 | 10 | 3,462 | 30, 345 | 586 | 10 | | 0 |

No status had a forgetting or label warning. The errors are those of rounding: PyTorch's own autocast gives 0.06 and 0.40, and noise of 3e-8 on
float32 weights flips enough ReLUs for 3e-6 and 0.18. With the rows of every shared pass reversed, 609 of 1,486 gradients failed, so
about 40% of the steps of 48 clients share a pass. With releases served from the latest tail, all 151 predictions failed.
The first of those runs also showed that the script expected scores of a client with one cached row, which has no held-out row. It now needs four.

### The upgrade

Three servers of 0.4.0 trained three clinics on real films, with a full cache. One clinic had finished, one was paused in
mid-epoch and stayed on 0.4.0, and one was killed in mid-epoch and upgraded. It ran twice, to f8b9a01 and to 5d51e61.

- The export, the ledger, 128 cached rows of each clinic and the old clinic's predictions were identical afterwards. The feature level rose to 2.
- Both clinics finished with exact counts: 6 times 902 samples and 4 times 908.
- The backup of 0.4.0 restored the same weights and predictions, and a release made before that stayed. The old clinic could leave.
- No warning appeared, and the rows of 0.4.0 were scored.

### Faults

Both were false alarms of the forgetting warning, found by reading. Each has a test that fails on the earlier code.

1. After a `restore`, rows were compared with the outputs of the tail that it had rolled back, until they were sealed again.
   The difference was a loss, and was blamed on whoever was training. Such a row's baseline is now the current tail (c4f3f0b).
2. A server kept a client's evaluation after the client had moved to another server's shard, as a join can cause. When that
   server restarted, the old evaluation counted again, however old. A server now discards what a peer has superseded (c345ee5).

### What held

- Scoring changes no gradient. On a 147 MB BatchNorm tail with one instance and rates of 1e-9, one batch's gradient drifted by 0.003 in 12 steps,
  and no faster with scoring between them. Steps took 0.62 to 0.89 s after a pause of 1 s, and 0.75 to 1.33 s while the idle worker scored.
- By reading: replay never reads a held-out row, as itself or as a partner. A node drops a leaver's evaluation and blame within a second, and
  the keys that a scorer holds end with its worker.
- The fixes from the reviews had no fault: 85fa2a2, 888a89a, 70c7cda, 6bc7e60, 12ea5bd, 6276363, 21fadc8, 4aa1f9b, 7943451, 1af29d4, d95c0db and 058029d.
  I suspected that 058029d could acknowledge a delta that a killed process had not synced, but `Chain` trusts no file that it finds at its start.

### What remains

- An admin's request counts as activity of its worker. With `status` polled 50 times a second, that tail's idle cluster scored at the
  busy rate, and took over 100 s for 8 clients in 7 of 7 runs. Polled every 10 s, it had scored them within 40 s.
- With more than 8 rare findings, a positive can be held out in one block and replayed from a later one. That understates a loss.
- A client whose server is killed can print asyncio's "socket.send() raised exception." many times.

## A test that resent an acknowledged batch

On an idle machine, `test_step_cancelled_at_any_moment_trains_once` reported a batch as acknowledged twice. It cancels
each call after up to 19 ms and then sends the batch again without a step ID, and it assumed that no call returns so soon. Calls now
return in 12 to 19 ms there. After a returned acknowledgement the same batch is a new step, as documented, so the test itself
trained it twice. With those returns logged, all 8 runs had some and failed, with both clients. The test now resends only
what was not acknowledged. Its timing, its workload and its assertions are unchanged.
