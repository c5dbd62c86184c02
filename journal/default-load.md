# The default load

## The problem

The load generator sent random float32 values. Compact wire formats make the bytes, and the cost of
compression, depend on the values, so random ones no longer measure what a clinic sends. The
generator must also offer 2,500 samples/s a core, and be ready within seconds.

## The heads

| Activations | Zeros | int4 upload, bytes a sample |
|---|---|---|
| Random values after a ReLU | 50% | 4,438 |
| An untrained reference head | 50% | 4,496 |
| **Eight heads trained together for 1,000 steps each** (90-94% accuracy) | 75-78% | 2,316 |

Training halves the upload, so a clinic's first steps cost twice the bytes of this load. Training the
heads took 160 s on a busy machine, which rules out doing it at each start. Their weights ship with
the package instead (153 KiB, from `experiments/train_load_heads.py`), which also keeps the load equal
between runs.

## Fresh data

A real head costs about 1 ms a sample on a busy core, more than the whole budget. So each process
computes a pool of 2,048 samples once (0.6 s of CPU, 128 MiB), and each batch is a new selection from
it (7 µs a sample). No batch repeats, but samples do, and a tail can memorize them. One sequential
tail, after 1,500 Adam steps:

| Data | Loss | int4 gradient, bytes a sample |
|---|---|---|
| New images for every batch | 0.335 | 457 |
| The pool | 0.002 | 649 |
| **The pool, with 3% of each batch's labels redrawn** | 0.230 | 690 |

The guess was that a memorized pool would make the gradients too small on the wire. That was wrong:
they are larger than with new images, so the load errs on the heavy side, by 8% of both directions
together. The label noise stays because it keeps the loss at a realistic level.

For another activation shape the same values are reshaped. The ResNet example's figures therefore
have the reference heads' sparsity, not that of a pretrained ResNet, whose weights do not ship.

## Busy clients with pending steps

With a 20 ms gradient latency, a client that never pauses sends 3,200 samples/s, and eight of them
would exceed a paced total of 20,000. The pacer's cap, half of one process's rate, now binds. In a run
of 16 clients at 1,000 samples/s the busy one sent 392 samples/s and the median one 44. The summary
reports both figures.
