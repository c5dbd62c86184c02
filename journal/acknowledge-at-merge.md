# Acknowledge at the merge

## Problem

An acknowledged batch must survive the loss of any minority (P2) and count once (P1). At the
user's peak the batches are 1.3 GB/s. Prototype measurements gave one 8-core VM about 360 MB/s of
network each way and 190-240 MB/s of disk.

## Options

| Option | Cost at 20,000 samples/s on 5 servers | Verdict |
|---|---|---|
| Log each batch to a majority, then train | 1.3 GB/s x 3 copies: 780 MB/s on each disk | Over three times the disks' rate, and activations in a log defeat erasure. On paper only. |
| Log each batch's 1 MB gradient | 625 MB/s x 3 copies: 375 MB/s on each disk | Still above the disks. On paper only. |
| Acknowledge at once, checkpoint later | Nothing | Loses acknowledged batches. |
| Commit the merged update, acknowledge then | One delta a round: about 12 a second, 0.5 MB each | Chosen. |

The price is latency: a step waits half a round for its contribution to be cut, about 0.7 of one
for the merge to start, and one for the commit. Measured: 2.2-2.4 rounds.

## Deltas instead of whole versions

The starting design sent and stored each version whole: weights, momentum and lookahead (3 MB), the
ledger and the registry. That grows with the clients, and a coordinator cannot send it to 8 peers
ten times a second. A version is therefore a hash chain of deltas with a snapshot every 100.

Followers cannot repeat the Muon step, since matrix products differ between CPUs. The delta carries
the rounded gradient and the rounded step instead, and nodes derive momentum and weights with
elementwise operations only. It includes a checksum of the result, so a node that computes other
weights stops. Because the delta names its epoch, "an acknowledgement counts only in its epoch"
needs no field of its own.

## Decisions that removed code

- **Every start raises the epoch**, not only a start after disk loss. The version store then needs
  no detection of restored disks. It costs the cluster one campaign, 10-25 ms in the logs.
- **A rejection is only a hint.** The first sketch let a rejection prove "not applied". That is
  false if a delayed copy of the contribution is merged later. Submitted steps now fail as outcome
  unknown, and the client's resend finds the truth in the ledger.
- **Workers hand over each gradient at once**, through a slot in shared memory, and the node sums.
  Summing in the workers would make every cut wait for the busiest one.
- **Reads swap the record for itself** on any node. Sending them through an empty contribution
  would have made `status` and `predict` create versions.
- **Workers check the shared weights by checksum after copying them.** A lock would let a paused
  worker block its node.

## Wrong guesses

- A restarted node voted once it had the version in memory. The simulation lost a commit in 11 of
  12,000 schedules; it now waits for the fsync (simulation.md).
- Receipts were checked on batches only. A new client process opens a session first, so a
  rolled-back cluster never saw one and raised no alarm.
- A node cut off from the coordinator alone held requests for the whole failover grace, and the
  slowest step took 2.6 s. It now refuses after 0.3 s if its peers have a coordinator.
