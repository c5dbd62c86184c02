# Resumed downloads

## Problem

Every attempt at a public file, an export or a backup started at byte 0, so a 16 MB file never crossed
a link that dropped after each 6 MB. The timeout also covered the whole transfer: at 2 Mbit/s, the 60 s
of `export` and `backup` were enough for 15 MB.

## Options

Public files never change, and aiohttp already served their ranges, so only the client changed. An
export or a backup differs with each version, and versions change many times a second.

| Option | Verdict |
|---|---|
| Ask any server for the same version again | Rejected: servers keep only the latest version. |
| Write the reply to a file, and serve that | Rejected: it puts up to 1 GB on the disk that commits depend on, and leaves files after a crash. |
| **Keep the last reply in the node's memory, under a random ETag** | Kept. Another server, or a restarted one, sends a whole new file, so two versions cannot mix. |

The client used to try a failed server last, which would have lost the ETag on every drop. It now
returns to a server that sent new bytes. Each stall also doubled the silence that the next attempt
tolerates, because a failover used to repeat the transfer. A resumed download keeps the initial value.

The timeout restarts only when the client holds more bytes than ever before. A download that keeps
starting again therefore still ends.

## Limits

The node cannot know that a reply has arrived, so it holds it for as long as 2 Mbit/s would need, plus
2 minutes. A fixed 2 minutes would fail the very downloads that need resuming, whose link can drop in
the last minute of an hour. A backup holds label counts, so a leave discards it.
Two admins who download from one server at once replace each other's reply. A partial
download does not outlast its process, and the upload of a restore is not resumed.
