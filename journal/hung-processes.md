# One process of a server hangs

## Problem

In 0.4.0 a hung node held its clients for ever, and no fault run showed it. `pause` stops the whole
server. `pause-child` never chooses the node, and ends within 6 s, before any supervisor's timeout.
The checker required no progress during a fault.

## The fault kinds

`hang-worker`, `hang-cache` and `hang-etcd` stop a process and never continue it, so the node has to
replace it. `hang-node` lasts 15 s. The checker reports a client that goes 10 s without a final answer.

**Wrong guess: that is enough to find that hang.** On the servers of 0.4.0 it found nothing. Every
call had a timeout of 2.5 s, and a call that times out moves to another server. `cutlayer train` has no
timeout. Every fifth client now has one of 60 s.

| Servers | Timeouts | Slowest step in two `hang-node` faults | Violations |
|---|---|---|---|
| 0.4.0 | All 2.5 s | 2.9 s, 2.9 s | 0 |
| 0.4.0 | Every fifth 60 s | 15.0 s, 14.8 s | 4 |

The first run with all faults then reported a copy of `every-server`, which may connect only to the
server whose one worker hung. That was the checker's mistake. It now skips such calls.

## What else was wrong

These were found by reading each supervisor for the new faults. Each has a test.

- An etcd member was restarted only if the others could commit without it. With one of three servers
  down, one hung member stopped the cluster for good. It is now also restarted if it has committed
  before and no longer answers a status call, which needs no quorum. Restarting every member that
  commits nothing would be simpler, but would restart healthy members throughout a partition. A member
  that hangs before its first commit, while the quorum needs it, was at first not restarted: etcd
  answers no call until then, so it looks like one that waits. A waiting member does complete a TLS
  handshake on its peer port, in etcd 3.4, 3.6 and 3.7, and that now tells the two apart.
- A server with a hung cache process was healthy for 20 s, and one with a hung etcd member throughout.
  The manual tells operators to stop the next server once all are healthy.
- The cache process of a hung node kept its heap past any leave ([cache process](cache-process.md)).

## Measurements

Three servers on one 32-core virtual machine that was busy with other work:

```sh
cutlayer bench --servers 3 --workers 2 --clients 32 --processes 1 --rate 1500 --duration 190 \
    --fault hang-node --fault hang-worker --fault hang-cache --fault hang-etcd
```

| Fault | Slowest step of each, s | All servers healthy after its end, s |
|---|---|---|
| `hang-node` | 0.80, 1.10 | 0.6, 0.2 |
| `hang-worker` | 0.72, 0.73 | 0.0, 0.0 |
| `hang-cache` | 0.11, 0.11 | 2.5, 2.3 |
| `hang-etcd` | 0.54, 0.07, 0.56 | 0.5, 0.4, 0.5 |

All 7,219 calls were acknowledged, with no violation. Two earlier runs with 12 clients and short
timeouts only, one with every client fault, had none either.
