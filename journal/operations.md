# Operations: recovery, renewal and the operator's commands

The options below were compared by reasoning unless a number is given.

## Recovery after a lost majority

Clients hold receipts for versions after the backup. A cluster that continues from the backup's
number would break P4, and its servers would raise the missing-version alarm.

| Option | Why not |
|---|---|
| Start empty servers, then `restore` online | Clients arrive first. They raise the alarm, or get the final error "not in the registry". The chain also relies on each number being its parent's plus 1. |
| Continue at the backup's number plus a constant | A second recovery from the same backup reuses the first one's numbers. Planted as a bug, it left the client retrying until its timeout. |
| Each server derives a number from its own clock | The servers need one first version. |
| **One offline command writes new server directories** | Chosen. The number is the Unix time in units of 10 µs, about 1.8e14, which float64 and JavaScript hold exactly. |

A clock that is far behind gives a number that is too low; the receipts then raise the alarm, so
nothing goes backward unnoticed. The first epoch is the same number, so the records of a forgotten
old server are older than any new one.

A lost disk usually takes the server's directory with it. The admin directory therefore keeps the
task, the initial weights and the receipt key, and `replace-server` uses them too.

Invitations are left out of a backup: one that was redeemed later would become valid again. Step IDs
needed no new mechanism. A client that is ahead of the ledger gets a gap error and reads its session
again, and the steps that it repeats are exactly those that the tail lost.

## A delayed command

The first version of `restore` had no guard. A paused server that holds a copy of the request submits
it on resuming, perhaps hours after the admin's retry succeeded elsewhere, and silently rolls back
those hours. `suspend` and `replace-server` had the same race. A deadline would make safety depend on
clocks. Each request now carries the version that the admin last saw, and leaves alone what changed
after it. That costs one status request and two fields in the version.

## Certificates

Renewing over mutual TLS strands a clinic that is offline past the expiry, and costs the operator a
new invitation each time. Every request is checked against the registry's key anyway, so revocation
never relied on expiry. Renewal is therefore a request without a certificate, signed by the
registered key. A replayed request yields only a certificate for that key. The cost: a retired
machine is locked out by `suspend` or a new key, never by time.

Short-lived server certificates would need the server CA's key online, or an admin who renews them
on time. With the key on the servers, a stolen server could renew for ever, and a forgotten renewal
stops the whole network. They last as long as the CAs instead.

## Replacing a server

A replaced machine that resumes has a valid certificate and the old index. Two consequences were
found by reading the code: its connections would displace the new server's, and its etcd supervisor
would remove the new server's member. Peers now check the address in the hello, and the supervisor
needs reports from a majority, which go only to the committed address.

Wrong guess: that the version is enough to hold the addresses. In the recovery test a wiped server
started from its original `server.json`, and never reached the one live peer, which had moved.
Servers now write new addresses to that file.

## Statistics

Status asks each connected peer for a report instead of adding text and a histogram to ten
heartbeats a second. The node computes drift from the gradient slots just before it releases them,
once in 2 s, so the workers do no extra work.

Two runs with 1,000 joined clients and three one-worker servers on loopback, on a 32-core AMD EPYC
machine with a load average near 50. Medians of 9 calls, and of 5 for the page:

| | Run 1 | Run 2 |
|---|---|---|
| Status | 14 ms | 28 ms |
| `/metrics`, 282 kB | 35 ms | 64 ms |
| Backup, 2.5 MB | 20 ms | 41 ms |
| Restore | 90 ms | 167 ms |
| Rendering the page in Chromium | 118 ms | 196 ms |

That is fast enough to render all rows, without paging or a chart library. Prometheus 2.42 scraped
both endpoints in run 2, and `promtool` accepts the metrics and the alert rules.

## Planted bugs

The tests fail without the drain, without the guard on `restore`, without the guard on `suspend`,
and with a constant offset for a recovery. The replacement test passed without the address check in
the hello, since clients ride out the disturbance; `test_peers_ignore_a_replaced_machine` was added.

## Following the deployment steps

The steps of `docs/operations.md` were run on a minimal Debian 12 root, with one copy and one network
namespace for each of six servers, the operator and a clinic, and with the port table as each server's
firewall. They covered the first start, a clinic's training, two servers down, a replacement, a backup,
a restore and a recovery. Two things stood in: `cp` for `scp`, and for systemd, which did not run as
PID 1, each unit's `ExecStart` as its user on a read-only root. So the units themselves have still only
passed `systemd-analyze verify`.

`python3 -m venv` failed, because `python3-venv` was not in the package list. The clinic's steps were
too vague to paste: they named neither the program's path nor the state directory's owner.
