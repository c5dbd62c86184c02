# Measurements before 0.4.0

These are the full tables of the fault and scale runs that release 0.3.0 reported. Its clients had one step
in flight and sent float32. [Fault testing](fault-testing.md) and [the scenario](scale.md) explain the runs.

## Faults

Unless stated otherwise, the figures are from commit 2081358, on 12 cores of a 32-core AMD EPYC
virtual machine whose other cores ran other jobs. Timed runs gave 6 of them to the servers
(`--server-cpus`), on the reference task with replay on. Figures are medians with ranges, measured at
the clients. No run had a violation.

### Failover (T5)

Five servers, 100 clients and 1,500 samples/s. One or two servers, mostly with the coordinator, are
killed or paused. The target is that no step takes over 2 s.

| Fault | Count | Slowest step, s | All servers healthy again after, s |
|---|---|---|---|
| Kill | 19 | 0.5-1.0 | 2.2-3.2 |
| Pause | 20 | 0.8-1.3 | 0.2-0.5 |

```sh
cutlayer bench --servers 5 --clients 100 --rate 1500 --duration 300 --fault kill --fault pause \
    --task src/cutlayer/reference/task.toml --server-cpus 20-25
```

### Refusal (T6)

Three servers lose their majority for 5 s, three times for each fault, under 2,000 samples/s. The
targets are an error within 3 s, and training within 5 s of the majority's return. After a kill, that
counts from the start of the new processes.

| Fault | Error after, s | First client resumes, s | Last client resumes, s |
|---|---|---|---|
| Two killed | 0.38 (0.36-0.41) | 2.8 (2.7-2.9) | 3.6 (3.5-3.7) |
| Two paused | 0.58 (0.56-0.58) | 0.3 (0.1-0.5) | 1.7 (1.6-1.9) |
| All cut off from each other | 0.59 (0.56-0.60) | 0.8 (0.8-0.9) | 1.7 (1.7-1.7) |

```sh
python -m experiments.faults.refusal --server-cpus 20-25
```

On nine separate servers of 8 vCPUs (30a5fea), five were killed for 5 s, and the first steps came
3-4 s after their restart. Most of a restart is one import of PyTorch, so an oversubscribed machine
can miss the 5 s: at a load average of up to 52 on 32 cores, the last client took 4.3-6.5 s (9b5cf24).

### Interference (P12, T7)

Each disturbance runs three times, and is compared with the quiet intervals on both sides of it.

| Disturbance, on three servers with 200 other clients | Others' unpaced throughput | Target |
|---|---|---|
| A client at 2 Mbit/s with 100 ms of delay each way; it completes 2 steps in 45 s | 103% (100-105) | 95% |
| 500 connections stalled in the handshake, headers, upload or download | 102% (93-102) | 95% |
| A client that sends every step to every server | 95% (90-98) | 95% |

| 200 clients reconnect and resend | Cluster and other clients | Others' p99 | Target |
|---|---|---|---|
| Within a second | Nine separate servers of 8 vCPUs (30a5fea); 400 at 20,000 samples/s | 126% (122-126) of 337 ms | 150% |
| Within a minute | Three servers on 6 cores; 200 at 2,000 samples/s | 107% (73-120) of 128 ms | 150% |
| Within a second | The same | **422% (404-658)** of 145 ms | 150% |

A storm is 6,400 samples of extra work. Nine servers have that much capacity to spare in a second, and
6 cores do not, so they miss the target. Nothing was applied twice.

```sh
python -m experiments.faults.interference slow-link stalled-connections every-server --server-cpus 20-25
python -m experiments.faults.interference storm-minute storm-second --rate 2000 --server-cpus 20-25
```

[Benchmarking](../docs/benchmarking.md#several-load-machines) has the commands for separate machines.

### Fault runs (P1-P4, P8, P9)

`python -m tests.simulation --count 100000` passed every schedule, with 2.1 million commits. The
checkers caught all 13 bugs planted in the simulation (`pytest tests/simulation`) and all 8 planted in
real servers (`python -m experiments.faults.planted_bugs`).

The runs below use the counting tail with replay on.

| Options of `cutlayer bench` | Server faults | Acknowledged | Duplicates | Violations |
|---|---|---|---|---|
| `--faults --servers 5 --workers 1 --clients 16 --rate 1000 --duration 480 --seed 5` | 55 | 12,310 | 825 | 0 |
| `--faults --servers 3 --workers 2 --clients 16 --rate 2000 --duration 300 --fault-interval 0.5 --seed 3` | 47 | 14,637 | 657 | 0 |
| `--faults --servers 1 --workers 2 --clients 12 --rate 1000 --duration 300 --fault-interval 0.3` | 59 | 5,338 | 268 | 0 |
| `--fault crash-in-merge --fault crash-in-recovery --fault resend --fault every-server --workers 1 --clients 12 --rate 1000 --duration 300 --fault-interval 0.3` | 34, at 23 of the 24 crash points | 9,238 | 884 | 0 |
| `--admin DIR --faults` on 40 load machines: 400 clients, 6,000 samples/s of 64 KiB, 270 s | see below | 48,279 | 3,176 | 0 |

The last run is from an earlier commit. It had five servers on separate 8-core virtual machines,
with faults injected from outside: a power loss that dropped unsynced writes on two and then on all
five, a minority partition, a one-way partition, a three-way split, a disk at 20 operations a
second, and a machine destroyed and replaced.

### Soak (P14)

`python -m experiments.faults.soak OUTPUT_DIRECTORY --minutes 62 --seed 2`, on an earlier commit
whose workers were not forked, and on all cores of the busy machine: three servers, the counting
tail with replay on, 16 clients at 600 samples/s, 55,794 calls, 244 server faults and no violation.
The first three columns are totals over the processes of the one server whose node is never killed.
Restart is the time until killed servers are healthy.

| Minutes | Resident memory, MiB | Disk, MiB | Descriptors | Restart, s |
|---|---|---|---|---|
| 0-10 | 1,181 (1,040-1,196) | 139 (125-152) | 138 (111-186) | 8.6 (7.5-9.6) |
| 10-21 | 1,198 (1,186-1,207) | 140 (128-153) | 143 (112-195) | 7.6 (6.6-9.7) |
| 21-31 | 1,204 (1,196-1,218) | 140 (128-152) | 139 (112-188) | 6.4 (4.6-8.5) |
| 31-41 | 1,233 (1,209-1,243) | 140 (128-153) | 141 (111-201) | 5.7 (5.2-5.9) |
| 41-52 | 1,240 (1,234-1,248) | 140 (128-153) | 142 (115-178) | 6.0 (5.0-7.4) |
| 52-62 | 1,241 (1,234-1,252) | 140 (128-153) | 139 (110-206) | 5.9 (5.7-6.1) |

Memory rose by 5% in the first 40 minutes, mostly in the node, and was level for the last 20. An hour
cannot rule out a slower leak.

## The scenario

Both runs used [the same commands](../docs/scale.md#running-it). The servers were VMs with 8 vCPUs and 32 GiB. All
machines used TCP cubic, through user-space tunnels that take part of each server's CPU. Such VMs
differ in speed by up to a factor of 2, so the columns differ in hardware as well as in code.

| | 120 machines | 1,000 machines |
|---|---|---|
| Commit and duration | `6e7c44f`, 720 s | `c3c904b`, 780 s, with a shorter last phase |
| The clinics' VMs | 100 with 2 vCPUs and 10 clinics; 11 with 1 vCPU and 1 clinic | 991 with 1 vCPU; 19 held two clinics |
| Activations, and as much in gradients | **1.22 TB**, 18.6 million samples | 1.11 TB, 16.9 million |
| History checker | **No violation in all 1,010 histories** (604,770 calls, 314 answered as duplicates) | No violation in 1,009 (546,447 calls). One VM was lost with its history, so its 914 steps are unchecked, and the report counts 2 violations. |
| All 1,000 at once; T4 is 34,000 samples/s on 1,000 machines | **33,600**, and 34,100 after the lost majority. Nobody starved. | **Missed: 28,300**, and 17,400 after the lost majority. Nobody starved. |
| Enrollment of 610 at once; of 400 more under load | 3.8 s; 1.3 s | 3.2 s; 1.6 s |
| Regional outage | 38 s. All 200 resumed within 1.3 s of each other. The others' p99 was 472 ms meanwhile, against 474 before. | 50 s. Within 3.1 s; 495 against 491 ms. |
| 4 servers off, the coordinator among them | 42 s. Slowest step 1.8 s while they were off, and **17 s at their return** (see below). All were healthy after 13 s. | 54 s. Slowest step 2.2 s; healthy after 10 s. |
| The server with an empty disk had the whole cache, while 400 joiners added to it, after | 280 s | 280 s |
| 5 servers off | 13 s. Nothing was acknowledged. The first step completed 5.1 s after their processes were started, and the full rate returned within about 17 s. | 16 s. Nothing was acknowledged; first step after 8.4 s. |
| `leave()` with 4 servers off; erasure on those after their restart | 1.0-1.5 s; 4.8-12.3 s | 0.9-1.5 s; 4.8-8.2 s |
| Cache on every server at the end | 2,098 MiB: 128 rows for each of the 1,000 clinics, none for a leaver | The same |
| Longest block queue on a server | 86 MB | 480 MB |
| Absent clinics' accuracy, on leaving and after the joiners | 92.0% and 92.2%. The worst lost 1.0 points, on 500 test images. | 92.3% and 92.3%; 2.2 points |
| Joiners' accuracy on their 3 classes | 94.8% | 94.6% |

T4 is not shown to be met: the later run is within about 1% of its rate, but not on 1,000 machines.
The earlier run's slow last minute did not recur. Its [likely causes](scale.md#overload)
are in part fixed, and in part tunnels that only clusters of that size use.

When the 4 servers returned in the later run, one of the others merged nothing for 15 s, until a
timeout made its clients resend. 147 steps took 4 to 17 s; none was lost or repeated. Commit `837d521`
removes the likely cause, but was not run at this size
([journal](scale.md#the-repeat-on-120-machines)).

The rest of this section is from the run on 120 machines. Red bands are observed outages, and dotted
lines planned times.

![Throughput, latency, the slowest clients and accuracy over time](plots/scale-clients.png)

Each phase omits its first 9 s. Latencies are those of the clinics with unimpaired links.

| Phase | Training | Samples/s | p50 ms | p99 ms |
|---|---|---|---|---|
| All enrolled, cache filling | 610 | 27,500 | 376 | 801 |
| Peak | 410 | 18,800 | 235 | 474 |
| Region cut off | 210 | 9,500 | 154 | 256 |
| Region back | 410 | 18,900 | 202 | 369 |
| 4 servers off | 410, then 400 | 16,900 | 547 | 984 |
| Those servers back | 400 | 17,200 | 242 | 566 |
| Joiners | 800 | 32,100 | 612 | 1,352 |
| All, unpaced | 1,000 | 33,600 | 813 | 1,775 |
| After the majority's return, for 150 s | 1,000 | 34,100 | 803 | 1,717 |

The peak is below the offered 20,000 mostly because slow and delayed links cannot carry their share.
In the 94 s in which all trained, the slowest clinic on an unimpaired link took 62 steps, where the
mean was 107. On delayed, lossy and slow links the slowest took 57, 53 and 4.

![The servers' CPU, memory and cache over time](plots/scale-servers.png)

| Each server | Peak | All, unpaced |
|---|---|---|
| Busy cores of its processes | 3.0-4.0; the coordinator 1.6 | 4.7-5.3; the coordinator 3.1 |
| CPU of the whole VM, tunnels included, measured on the host (the 5 busiest) | 86-95% | 98-100% |

The most that any server used was 4.7 GiB of memory (the sum of its resident sets), 2.3 GiB of disk
and 1,346 descriptors. The CPU plot reads low after the leave, while the workers are replaced.

## On one machine

One run each at commit `e7b3fec`, on a 32-vCPU AMD EPYC VM that was busy with other work. The cores
were the limit. No run had a violation.

| Command | Result |
|---|---|
| `cutlayer bench --clients 1000 --warmup 15` | 19,100 samples/s at a p99 of 2.7 s; the slowest client took 9 steps in 20 s |
| The same with `--servers 3` | 15,100 samples/s at a p99 of 5.1 s; 4 steps |
| `python -m experiments.scenario local --servers 5 --clients 300 --duration 420 --peak-rate 2000 --output run` | 48 GB of memory, 69 GB of activations. Unpaced, 3,500 samples/s before the lost majority and 3,300 after. Every remaining clinic ended with 128 cached rows. |

A clinic of the scenario takes about 140 MB, so all 1,010 need more than one such machine.
`python -m experiments.link_overload` saturates rate-limited links in network namespaces instead of the
cores. Its 550 clients use 80-84% of the links, before and after a lost majority (three runs at
`82f52ac`).

## Sizing

These rules are calculated from these runs and the benchmarks. They assume servers
like those: 8 vCPUs and a link that carries 300 MB/s each way.

**Servers.** Count 3,000 samples/s a server for the reference model in float32, which leaves some
slack below the measured rates of 1, 3, 5 and 9 servers.
Size the smallest majority for the peak if throughput must hold through a failure.

| Clinics training at once, 50 samples/s each | Samples/s | Servers | Servers, with the largest minority down |
|---|---|---|---|
| 100 | 5,000 | 3 | 3 |
| 200 | 10,000 | 5 | 7 |
| 400 | 20,000 | 7 | 13; 9 fall a little short |
| 600 | 30,000 | 9 | Use faster links or a smaller wire format |

A server needs 2.2 MB of disk for each enrolled clinic, up to `replay.budget_mib`. 8 GiB of memory
covers 1,000 clinics.

**Links.** A clinic has one step in flight, which takes about 0.2 s plus both transfers. Samples/s
for batches of 32, on a symmetric link:

| Link | float32 | bfloat16 | int8 |
|---|---|---|---|
| 2 Mbit/s | 1.9 | 3.7 | 7.2 |
| 20 Mbit/s | 17 | 31 | 51 |
| 100 Mbit/s | 60 | 87 | 112 |

## The performance page of release 0.3.0

Its tables are in `git show 1e76a1b:docs/performance.md`.
