# Load balancing

## Problem

On separate machines the network binds, and equal VMs are not equal: their compute ceilings ranged
from 14,300 to 22,400 samples/s, and their links differed as much. With equal bytes per worker the
weakest server's uploads took 231 ms on average (932 at p99) against 41-104 on the others, and its
clients set the p99.

## Options

9 servers of 8 cores, 400 clients, one run each, so small differences are not established.

| Change | Replay | Unpaced samples/s | p99 unpaced | p99 at a fixed rate |
|---|---|---|---|---|
| Equal bytes per worker, peer traffic included | off | 33,542 | 959 ms | 608 ms at 28,000 |
| Capacity shrinks while the median step is 12% above the peers' | off | 35,475 | 690 ms | 600 ms at 28,000 |
| The coordinator keeps its full capacity | on | 34,155 | 655 ms | 433 ms at 30,000 |
| The coordinator's capacity is divided by 1 + 0.12 per peer | on | 35,707 | 636 ms | 425 ms at 30,000 |

At 28,000 the slow steps fell from 101 in the first measured second to 3-12 after the sixth: the
controller needs about 10 s, so later runs warm up for longer.

## Oscillation at saturation

In the scale rehearsal capacities swung between 0.4 and 2.4 of 4 workers. A saturated server's byte
rate does not fall when clients leave, so a server whose capacity was lowered kept shedding until it
was idle. A queue model with the real router, 9 servers of 3,000-5,000 samples/s, two seeds:

| Integral, proportional gain | p99, 400 clients paced | p99, 400 unpaced | p99, 1,000 unpaced |
|---|---|---|---|
| No controller | 958 ms | 2,151 ms | 6,949 ms |
| 0.3, 0 | 337 | 446 | 1,676 |
| 0.1, 0 | 335 | 439 | 1,277 |
| 0.3, 0.5 | 353 | 528 | 1,108 |
| 0.1, 0.3 | 338 | 410 | 957 |
| 0.2, 0.25 (kept: it converges sooner) | 338 | 411 | 968 |

The gains were chosen on the model alone. The final run on 9 servers and the 1,000-machine run used
them; all earlier runs used 0.3, 0.

## Wrong guesses

- Two of 20 load machines were slow, and set the p99 of their own 5% of the clients (753 ms against
  440-520). With 40 load machines the same servers held 33,000 samples/s at about 400 ms.
- Running workers at niceness 4, so that the node and etcd get the cores first. Alternated at
  33,000 samples/s, p99 was 525, 373 and 399 ms with it and 404, 391 and 397 without. Removed.
- The mean step time as the signal was rejected on paper: one client on a 2 Mbit/s link would push
  all others off its server. The median ignores it.
