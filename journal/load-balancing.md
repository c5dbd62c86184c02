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

## Wrong guesses

- Two of 20 load machines were slow, and set the p99 of their own 5% of the clients (753 ms against
  440-520). With 40 load machines the same servers held 33,000 samples/s at about 400 ms.
- Running workers at niceness 4, so that the node and etcd get the cores first. Alternated at
  33,000 samples/s, p99 was 525, 373 and 399 ms with it and 404, 391 and 397 without. Removed.
- The mean step time as the signal was rejected on paper: one client on a 2 Mbit/s link would push
  all others off its server. The median ignores it.
