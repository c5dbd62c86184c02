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

## Replacing the controller

All of the above describes 0.3.0, whose router had 16 constants and balanced bytes. With int4 the CPU
binds, and with pending steps a client waits for its gradient, not for the commit. The router was
compared with the textbook policy in `python -m benchmarks.routing_model`: 9 servers of 8 workers whose
speeds differ by 1.6x, and 400 clients, of which 8 are busy. The router of 0.3.0 ran through a throwaway
adapter, which added 70 ms for the commit to each step.

A stream cannot choose a server at each step, so the textbook policy chooses again at 2% or 20% of
the steps: the less loaded of two random servers, by outstanding steps. The table has the p99 gradient
latency in ms, and moves a second, as means of three seeds that were not used for tuning.

| Scenario | No moves | 0.3.0 | Two choices, 2% | Two choices, 20% | **Predicted latency** |
|---|---|---|---|---|---|
| 20,000 samples/s | 80 | 70 (0.9) | 92 (4) | 108 (46) | 70 (1.1) |
| 80,000 | 149 | 133 (0.5) | 125 (23) | 212 (371) | 92 (1.5) |
| Unpaced | 241 | 260 (0.8) | 224 (39) | 304 (482) | 197 (0.9) |
| 1,000 clients, unpaced | 477 | 543 (2.5) | 489 (39) | 636 (453) | 438 (4.6) |
| Dense load, unpaced | 405 | 397 (0.6) | 381 (17) | 421 (189) | 330 (1.4) |
| 20,000, from 10 s after one link slows | 81 | 77 (0.6) | 94 (5) | 157 (47) | 69 (1.3) |
| The same, dense load | 1,279 | 89 (1.3) | 855 (5) | 618 (59) | 81 (0.5) |
| 20,000, from 10 s after one CPU slows 4x | 161 | 160 (1.4) | 153 (5) | 188 (49) | 73 (1.5) |
| 40,000, 2 to 7 s after 4 servers fail | 117 | 153 (2.9) | 163 (8) | 226 (167) | 98 (4.3) |
| 70,000, 2 to 7 s after 4 return | 369 | 244 (29) | 248 (31) | 310 (330) | 106 (11) |

Unpaced, 0.3.0 reached 93,200 samples/s and the new router 96,800. The old controller lost to no
moves at all in three scenarios. The textbook policy counts a client's own steps against its worker,
and moves it for any gain, however small.

The new router keeps the textbook's random choice and outstanding work. It leaves out the client's own
load, adds the server's speed and upload time, and moves with a probability that follows the gain. Each
part by itself, on two other seeds:

| Variant | Unpaced | Slow CPU | 4 return | Verdict |
|---|---|---|---|---|
| With a tolerance of 20% | 206 | 71 | 108 | |
| No tolerance | 196 | 73 | 110 | The tolerance was deleted. |
| No tolerance and no minimum gain of 2 ms | 197 | 73 | 103 | Kept: at 80,000 it halves the moves. |
| Tolerance, and a gain of 0.05 instead of 0.1 | 209 | 96 | 101 | |
| Tolerance, and a gain of 0.25 | 203 | 70 | 106 | Nearly twice the moves after a return. |
| Tolerance, and a move does not lower the measured queue | 200 | 70 | 131 | The correction was kept. |

The model has no commits, so it cannot judge the factor of 3 on the coordinator's queues. That replaces
a halved capacity, which left a real coordinator 25 to 40% idle beside saturated followers.

## A short stall

A server that was 20 times as slow for 0.3 s lost half of its steps from 2 to 7 s later: a few long
steps dominated the decaying sums for seconds, and clients return only slowly. The router now keeps the
longest computation or queue time of each of the last 21 intervals of 0.1 s that had a step, and treats
a duration far above their median as an outlier.

The share of steps is over 24 seeds. Each p99 is in ms, from 2 to 7 s after the fault, as a mean of 16
seeds with a standard error of 1 to 4.

| Outliers | Steps kept after the stall | 4 fail | 4 return | One CPU slows 4x |
|---|---|---|---|---|
| Counted in full | 50% | 100 | 107 | 136 |
| Clipped at twice the median | 94% | 106 | 107 | 140 |
| Over twice the median, replaced by it | 99% | 104 | 108 | 145 |
| **Over three times the median, replaced by it** | 98% | 102 | 108 | 141 |

Three of the 24 seeds still lose over 5%, and the worst 31%. A lasting slowdown of over three times
is noticed about 1 s later. In all ten scenarios above, the mean p99 of five seeds stayed within the
range that it has without the filter. The filter was measured in the model only.
