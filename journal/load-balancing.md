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
compared with the textbook policy in `python -m experiments.routing_model`: 9 servers of 8 workers whose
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

## A stall, over many seeds

The test of the 5% bound ran one seed. Six of seeds 0 to 99 broke the bound, and the worst kept 69% of
its steps. In the three that were examined, one busy client had left, which is a quarter to a third of
a server's steps. A random move was drawn at every step, so a busy client was about 30 times as likely
to move on noise as a regular one. One extra random number, with no stall at all, changed a seed's
count by 22%.

The router now has no outlier filter and no decaying sums of durations. It takes medians or trimmed means
of recent samples. Gains below 10% cause no random moves. They add up for each client, as in a CUSUM
test, and move it only if they last.

Each row is one variant, on 24 to 200 seeds for the stall and 2 to 4 for the rest. Latencies are p99.

| Variant | Worst share after the stall | Why it was not kept |
|---|---|---|
| Window statistics, with the old random moves | 74% | No better. |
| Sums of the mean gain only | 94% | A recovered server got no client back. |
| Sums of the best peer's gain only | 93% | All servers chose the same peer: 134 ms after 4 return, against 103. |
| Fewer moves for busy clients, and no randomness | 98% | They stayed on a slow CPU: 91 ms against 76. |
| Sums of the mean gain, or of the best peer's up to 10% | 72% | Clients left in waves. The dense load fell from 44,600 to 29,400 samples/s. |
| The same, and each move lowers the other sums by 10% | 76% | 152 ms after 4 return. |
| Random moves for large gains, and sums only while some server has no queue | 74% | 7 of 200 seeds failed. |
| The same, with a trimmed mean for the compute speed | 64% | 4 of 200 failed. A stalled worker was blocked for 2 s, so its window held only stalled steps. |
| **The same, with a worker's last 21 queue times** | 94% | Kept. |

Of seeds 0 to 99 and 200 to 299, 199 now keep over 95%. Seed 83 keeps 93.9%, on a server with no busy
client. These seeds also guided the last two rows. A minute after a slow period, a server has a median
of 86% of its steps back over 20 seeds, against 45%; the worst has 25%, against 3%.

`python -m experiments.routing_model --seed-count 4` gives the p99 in ms, its range and the moves a second.

| Scenario | No moves | Two choices, 2% | 0.4.0 | **Now** |
|---|---|---|---|---|
| 20,000 | 79 (0.0) | 93 (4.3) | 68 [64-72] (1.0) | 66 [62-70] (0.3) |
| 80,000 | 151 (0.0) | 127 (22.6) | 92 [91-94] (1.4) | 92 [91-92] (2.5) |
| unpaced | 239 (0.0) | 224 (38.3) | 197 [196-198] (0.8) | 198 [197-200] (1.0) |
| 1,000 unpaced | 477 (0.0) | 490 (40.4) | 436 [434-439] (4.3) | 441 [440-442] (6.5) |
| dense | 423 (0.0) | 384 (16.9) | 335 [324-353] (1.7) | 348 [338-368] (0.1) |
| slow link | 81 (0.0) | 93 (4.6) | 68 [66-71] (1.5) | 65 [63-66] (2.1) |
| dense slow link | 1094 (0.0) | 852 (5.5) | 83 [80-86] (0.5) | 81 [79-84] (2.4) |
| slow CPU | 168 (0.0) | 153 (5.2) | 73 [71-76] (1.2) | 69 [67-70] (1.7) |
| 4 fail | 116 (0.0) | 161 (8.0) | 96 [94-102] (4.6) | 115 [98-133] (5.2) |
| 4 return | 365 (0.0) | 252 (31.3) | 105 [99-112] (10.2) | 103 [96-112] (7.2) |
| large, 4 return | 18430 (0.0) | 17056 (0.7) | 12093 [11204-12886] (0.7) | 10941 [10596-11343] (2.7) |

The router still beats the textbook policy in every scenario, but it is hardly simpler than before. Its
cost is a higher p99 in the seconds after 4 servers fail, probably because medians follow a rising queue
later. All of this was measured in the model only.
