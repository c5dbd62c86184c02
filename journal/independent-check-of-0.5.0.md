# Independent check of release 0.5.0

## Problem

Each fix of a fault in 0.4.0 had been tried by its author alone. This check ran the outside reviewers'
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
