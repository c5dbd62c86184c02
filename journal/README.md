# Journal

Each file records one design decision: the problem, the options with their figures, and what failed. A figure
is of the code at that time; [the manual](../README.md#documentation) describes the present. P1 to P15 are the
[promises](../docs/guarantees.md), and T1, T2 and so on are performance and accuracy targets.

Each `bug-SYMPTOM.md` records one bug of 0.5.0 or of its fixes: who found it, its cause, the fix and its cost, and the test. The README lists
[those that are open](../README.md#known-issues).

## Commits and recovery

- [acknowledge-at-merge](acknowledge-at-merge.md): Why updates are replicated instead of batches.
- [commit-point](commit-point.md): A swap in etcd against a majority's fsync as the commit.
- [commit-schedule](commit-schedule.md): When a round starts, and when nodes contribute.
- [commit-latency](commit-latency.md): Shortening a commit, and 0.5.0's runs on separate machines.
- [commit-seams](commit-seams.md): Scripted tests of the commit machine, and four faults around it.
- [etcd](etcd.md): etcd as the commit log: its client, failover and versions.
- [disk-loss](disk-loss.md): Detecting an empty, restored or damaged disk, and rejoining.
- [merge-path](merge-path.md): Shortening a round, and relaying large deltas.
- [large-tails](large-tails.md): Rounds and memory with tails of hundreds of megabytes.
- [large-tail-budget](large-tail-budget.md): The CPU time of a pretrained tail, and merges of many small matrices.
- [replicated-task](replicated-task.md): Committing the task's settings and code.
- [slow-servers](slow-servers.md): Finding a slow server, and handing over the coordinator's role.
- [operations](operations.md): Recovery, certificate renewal and server replacement.
- [operator-leads](operator-leads.md): Suspected faults of operation that led to no change.
- [restore-and-recovery](restore-and-recovery.md): What a restore and a recovery must not bring back.
- [scale-out](scale-out.md): What grows with the number of servers, and how fast a cluster forms.
- [round-overlap](round-overlap.md): What a round waits for, and a coordinator that stalls.
- [setting-checks](setting-checks.md): Refusing and confirming mistyped settings.
- [hung-processes](hung-processes.md): A hang of each process of a server.

## Servers and workers

- [transport](transport.md): The choice of HTTP, progress frames and congestion control.
- [load-balancing](load-balancing.md): Moving clients between servers and workers.
- [server-start](server-start.md): Shortening a server's start.
- [enrollment](enrollment.md): Joins and commits with 10,000 clients.
- [tail-compute](tail-compute.md): The roofline of the tail's passes, and the kernels that were tried.
- [bfloat16-layers](bfloat16-layers.md): Computing in bfloat16 on CPUs.
- [replica-step](replica-step.md): A worker's work around its forward and backward passes.
- [step-cpu-time](step-cpu-time.md): The CPU time of a step's transport and codec.
- [slow-batches](slow-batches.md): Keeping a worker responsive during a slow computation.
- [flow-control](flow-control.md): Letting batches wait at their clients, and sharing a worker fairly.
- [grouped-passes](grouped-passes.md): One pass for several batches, and what it costs in samples.
- [direct-convolution](direct-convolution.md): A faster convolution kernel, and why it was removed.
- [sample-budget](sample-budget.md): A sample's CPU time by stage, cache misses, float32, and the dense load's latency.
- [step-path](step-path.md): The CPU time outside the passes, and the throughput of 0.5.0.
- [tail-comparison](tail-comparison.md): Comparing a worker's passes with the export.
- [kernel-cache](kernel-cache.md): Surviving a damaged cache of compiled kernels.
- [gpu](gpu.md): Copies and synchronizations on a GPU, and the design of one device process.
- [cuda-errors](cuda-errors.md): Telling a device's failure from an invalid batch.

## Clients and clinics

- [pending-steps](pending-steps.md): The step stream, its order and a worker's slots.
- [pending-client](pending-client.md): The window of pending steps, and slow or distant links.
- [unresolved-steps](unresolved-steps.md): Recognizing a batch again after a crash.
- [client-failover](client-failover.md): When a client gives up on a server.
- [resume](resume.md): Resuming an epoch without repeating a sample.
- [wire-formats](wire-formats.md): The encodings of activations and gradients.
- [bandwidth-cap](bandwidth-cap.md): Pacing both directions of a clinic's link.
- [clinic-input](clinic-input.md): Reading images and label files.
- [silent-misreads](silent-misreads.md): Inputs that were misread without an error.
- [pacs-exports](pacs-exports.md): Tables that label studies, readers and views.
- [label-defaults](label-defaults.md): Tables with several readings, and the selection of views.
- [client-exit](client-exit.md): Repeats and flushes around a client's exit.
- [bounded-wire-error](bounded-wire-error.md): Bounding the error of the default wire format.
- [resumed-downloads](resumed-downloads.md): Resuming downloads, exports and backups.
- [leakage](leakage.md): Showing a clinic what its activations reveal.

## Learning

- [merge-rule](merge-rule.md): How gradients of many replicas become one update.
- [learning](learning.md): Tuning the defaults on a running cluster.
- [normalization](normalization.md): Frozen running statistics, and an input scaling for each client.
- [fine-tuning](fine-tuning.md): The settings for a pretrained tail, on real films.
- [model-splitting](model-splitting.md): Cutting a pretrained model into network descriptions.
- [pretrained-heads](pretrained-heads.md): Public initial weights, and frozen heads.
- [small-networks](small-networks.md): Forgetting with five clients.
- [synthetic-images](synthetic-images.md): The generated images of the demo and the experiments.
- [forgetting-detection](forgetting-detection.md): Scores on held-out cached rows, their statistics, and the alerts.
- [replay-shares](replay-shares.md): How much to replay, and whose rows.
- [threshold-oscillation](threshold-oscillation.md): Why sensitivity still fell, and the local rate of split tasks.
- [wrong-labels](wrong-labels.md): What one clinic with permuted labels costs the others, and why replay does not stop it.
- [finding-offsets](finding-offsets.md): Keeping a clinic's labelling habits out of the tail.
- [head-optimizer](head-optimizer.md): Whitened Muon for new heads, and the time to accuracy.
- [releases](releases.md): Immutable tails, and the clinic's state that is pinned with them.
- [scores](scores.md): Thresholds for findings, and confidence intervals.
- [dashboard](dashboard.md): Old data, the p99, 10,000 clinics and the token.
- [quality-history](quality-history.md): Validation during training, reported scores, and a year of history.
- [input-gain](input-gain.md): One input gain, stored with each clinic's model.
- [pixel-normalization](pixel-normalization.md): A pretrained model's own normalization against one for each image.

## The replay cache

- [replay-cache](replay-cache.md): What is cached, admitted and evicted.
- [cache-durability](cache-durability.md): Keeping cached rows through lost disks.
- [erasure](erasure.md): Erasing a clinic's rows, also on servers that are off.
- [cache-process](cache-process.md): Keeping keys out of the node's memory.
- [compact-cache-rows](compact-cache-rows.md): Compressing cached rows.

## Tests and measurements

- [baseline](baseline.md): The first complete version's figures.
- [default-load](default-load.md): What the load generator sends.
- [simulation](simulation.md): Seeded fault schedules for the commit protocol.
- [fault-testing](fault-testing.md): The counting tail, the history checker and fault injection.
- [window-checks](window-checks.md): The checker's rules for pending steps.
- [scale](scale.md): The scenario of 1,000 clinics, and what it found.
- [measurements-before-0.4.0](measurements-before-0.4.0.md): The full tables of the earlier fault and scale runs.
- [code-review](code-review.md): Two reviews of the source.
- [independent-check-of-promises](independent-check-of-promises.md): A check of the promises from outside, before 0.4.0.
- [independent-check](independent-check.md): A check of the fixes since 0.3.0.
- [independent-check-of-pending-steps](independent-check-of-pending-steps.md): A check of pending steps, wire formats and bfloat16.
- [dependency-bounds](dependency-bounds.md): Testing the lowest versions of the dependencies.
- [package-layout](package-layout.md): Packages by process and audience.
- [less-code](less-code.md): What was unified, what could not be removed, and the tests' duration.
- [measurements-of-0.4.0](measurements-of-0.4.0.md): That release's speed.
- [measurements-of-0.5.0](measurements-of-0.5.0.md): That release on separate machines, against its targets.
- [learning-before-0.5.0](learning-before-0.5.0.md): The learning figures of 0.3.0 and 0.4.0.
- [independent-check-of-0.5.0](independent-check-of-0.5.0.md): Reviews and fault runs since 0.4.0.
