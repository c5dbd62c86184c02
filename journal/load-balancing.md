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

## Too many moves

In the 1,000-machine run the oscillation was still there: a server's connections swung between about
70 and 250 with a period of 15 s. Each move costs a handshake, TCP's slow start and the recall of a
claim. A second queue model (a throwaway script around the real router; 9 links shared by their
uploads, with drifting speeds and one commit round for all; two seeds) showed the same at every load.

| Rule | 400 clients at 85% load: p99, moves/s | 1,000 unpaced: p99, moves/s | 1,000 after 4 servers return: samples/s |
|---|---|---|---|
| Move at any excess, at most every 50 ms | 760 ms, 48 | 2,190 ms, 39 | 30,400 |
| Load weighted by latency, so that it is not flat at saturation | 960, 58 | 2,215, 47 | 30,300 |
| At most 4 moves per median step time | 600, 31 | 1,960, 13 | 23,800 |
| Probability 0.25 x the relative excess | 445, 3 | 1,890, 5 | 29,700 |
| **The same, with gains 0.1 and 0.5** | 416, 3 | 1,905, 2 | 30,100 |

The first guess was the double integrator of capacity and moves, and the second row should have
removed it; the weighted load lags as much as the plain one. The cause was the all-or-nothing rule
on a noisy load. The price is a slower spread after a return at 20,000 samples/s: p99 was 535 ms
against 520 with the chosen gains, and 605 with the old ones. On real links,
[the overload benchmark](scale.md#overload) made 2 moves a second instead of 24.

## One slow server

On 9 servers at 28,000 samples/s, one link was cut to 400 Mbit/s. p99 rose from 420 ms to 4 s and
stayed there, and that server's capacity only fell from 8 to 3.4. Its few steps a second counted as
"no latency", which raised the capacity, and its few bytes looked like room for more clients.

Samples are now kept until there are 10. After two measurements at over twice the peers' median, the
capacity drops to what the server carries. Two are needed, because after a failover each server's
new median meets its peers' older ones. In the model, p99 from 8 s after the cut fell from 2,845 to
510 ms, and the other cases stayed within 5%, except 40 s after a 10 s cut: 540 against 480 ms, as
the capacity is still recovering. Half the recovery gain made that 615.

On the real servers the same cut then gave a p99 of 473, 1,253, 430 and 424 ms in intervals of 10 s.
The slow server's clients each still take one step of up to 5.6 s before they move.

With 4 of 9 down and the rest at 93% of their links, halving the coordinator's discount gave a p99
of 775 against 825 ms in the model, whose cost of a busy coordinator is a guess. It was not changed.

## Wrong guesses

- Two of 20 load machines were slow, and set the p99 of their own 5% of the clients (753 ms against
  440-520). With 40 load machines the same servers held 33,000 samples/s at about 400 ms.
- Running workers at niceness 4, so that the node and etcd get the cores first. Alternated at
  33,000 samples/s, p99 was 525, 373 and 399 ms with it and 404, 391 and 397 without. Removed.
- The mean step time as the signal was rejected on paper: one client on a 2 Mbit/s link would push
  all others off its server. The median ignores it.
