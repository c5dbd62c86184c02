# The CPU time of a step

**Result: 8% more samples/s on one machine, from a tensor codec that copies nothing.** Eight other
options gained less than the range of the runs. Two thirds of a worker's time is PyTorch's forward
and backward pass, so T3 stays out of reach.

Figures are from VMs with 32 AMD EPYC vCPUs: Zen 3 (AVX2, nothing else running) unless they say
Zen 5 (AVX-512, shared with other work). "The loopback run" is `cutlayer bench --servers 3 --clients
400 --replay-ratio 0 --duration 12 --warmup 6 --server-cpus 0-24`.

## The problem and the floor

On one machine the CPU binds, and on separate machines the servers' CPUs are 96-99% busy at 1,000
clients. This is one loopback run at 17,700 samples/s, with the new codec, profiled by `py-spy
--nonblocking` and `perf`. All vCPUs are busy, which makes everything 1.8 times slower than alone.

| CPU ms for 32 samples | |
|---|---|
| Backward pass | 18.4 |
| Forward pass | 8.5 |
| Event loop, receiving, decryption and HTTP parsing | 5.2 |
| Encrypting and sending the gradient | 3.2 |
| Loss, finiteness check, slot write, clipping and local step | 1.8 |
| Validation and digest | 0.8 |
| Joining the upload's chunks | 0.6 |
| Rebase | 0.6 |
| The rest of the handler | 0.4 |
| **Worker** | **39.5** |
| Nodes and etcd | 2.9 |
| Load generator: 30% libc (mostly copies), 21% Python, 20% libcrypto, 17% kernel | 10.7 |

The pass (26.9), libcrypto (2.1) and the kernel (1.9) are a floor of 30.9 ms for any Python server on
these libraries. A worker reaches 78% of that speed. It has about ten page faults a second (Zen 5),
and the VMs expose no cache-miss counters.

An upload is copied by the kernel, into and out of OpenSSL's memory BIO, out of the record buffer, by
uvloop's join, by aiohttp's parser and by the handler's join. A reply is copied by aiohttp's chunked
framing, the memory BIO and the kernel. Most of these work on 256 KiB at a time.

With replay on (Zen 5, cache filling), the replay pass takes 9% of a worker, drawing its rows 2.5%,
quantizing new rows 2.6% and computing their teacher outputs 7%. The last two fall as the cache fills.

## Kept

**A zero-copy safetensors codec** (`8f020b0`). The package has no call that parses or builds a body in
memory without copying it, so `protocol/tensor_body.py` handles the header itself, and its tests
compare it with the package. The same commit takes the activations' minimum and maximum in one
pass. The loopback run, five times each, alternately:

| | The package | Zero-copy |
|---|---|---|
| Samples/s | 18,900 (15,800-19,400) | 20,500 (18,800-20,900) |
| Server CPU ms a sample | 1.30 (1.27-1.47) | 1.20 (1.18-1.29) |
| Load generator CPU ms a sample | 0.358 (0.350-0.384) | 0.321 (0.310-0.323) |

An earlier estimate of "at most 2%" came from timing the codec alone, with warm caches. The gain is
3% with 84 clients on one server, and 8% here; presumably the copies cost more when 400 clients'
batches have left the cache.

**Quantizing a step's cached rows in one torch call** (`c21a453`). 32 rows take 0.56 ms (0.54-0.68)
instead of 1.70 (1.68-2.08) row by row in numpy. This matters only while the cache fills, and was
not measured in a whole run.

## Rejected

The host drifts by 10% between runs, so these variants ran at the same time as the unchanged code,
each as one saturated server with its load on 8 or 10 vCPUs, and changed vCPUs in each of six runs.
The figures are medians and ranges of the ratio to the unchanged code, whose own range is about 10%
each way.

| Option | Samples/s | CPU time a sample | Verdict |
|---|---|---|---|
| At least 100 ms between rounds | 1.04 (1.03-1.08) | node 0.45 | It would slow every client of an idle cluster. |
| 60 ms between a node's contributions while its workers have a backlog (`a25e9d4`) | 1.02 (0.98-1.03) | node 0.64 | Too little for a new rule in the commit path. |
| Huge pages for the heap, and no malloc fast bins (`48ce701`) | 1.02 (0.98-1.03) | worker 0.99 | Inside the range. |
| aiofastnet 1.2 in place of uvloop's TLS, on both sides | 1.03 (1.00-1.04) | worker 0.98, load 0.92 | It reads CPython's private `SSLContext` layout, and holds 0.5 MB a connection. |
| Writes of 1 MiB instead of 256 KiB | 0.99 (0.96-1.03) | worker 1.02 | No gain. |
| AES-128-GCM instead of AES-256-GCM | 1.00 (0.96-1.03) | worker 1.01 | No gain, and Python 3.11 can select it only through `OPENSSL_CONF`. |

The second and third together gave 1.03 (0.98-1.04) on one server, and 16,400 samples/s
(15,700-19,000) against 18,700 (14,100-19,200) in the loopback run. `0033556` removed them.

Two options aimed at latency, since a pass on the event loop delays that worker's other uploads and
acknowledgements. One server with 8 workers, six runs:

| | p99 ms at 3,800 samples/s | Unpaced samples/s |
|---|---|---|
| Unchanged | 163 (149-211) | 6,010 (5,490-6,510) |
| Run the event loop before every pass, not only between passes | 171 (154-188) | 5,990 (5,450-6,400) |
| Run every pass in a thread | 152 (146-196) | 5,580 (5,040-5,930) |

Outside the code:

- **OpenSSL's version** matters only with AVX-512. On Zen 5, `openssl speed` gives 2.0 GB/s for
  AES-256-GCM in 3.0.19, 3.3 for ChaCha20-Poly1305, and 9.9 for AES-256-GCM in conda-forge's 4.x.
  On Zen 3, 3.6.5 left a worker's CPU time unchanged (40.7 against 40.8 ms).
- **Kernel TLS** was not tried: the VM's kernel lacks the module.

[tail-compute.md](tail-compute.md) has the attempts on the pass itself.

## A lone client

140 steps of 32 rows on an idle local cluster, replay on. Client times are medians, stages are means.

| ms | 1 server | 3 servers |
|---|---|---|
| Compute, with replay | 21.7 | 24.0 |
| Commit, during which the gradient is sent | 16.6 | 24.3 |
| `AsyncClient.train_step` | 39.6 | 50.7 |
| `Client.train_step`, which ran first, while the cache filled | 44.7 | 54.3 |

So a step takes its compute, one commit and about 6 ms at most.
