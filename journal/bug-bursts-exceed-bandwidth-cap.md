# One second could exceed `--max-mbit`

- **Found by:** The measurements of [the bandwidth cap](bandwidth-cap.md).
- **Cause:** The limiter paced at the cap, but credits 0.05 s of unused time and sends a chunk of 0.05 s before it waits. One second could so hold 10% more.
- **Fix:** It paces at the cap divided by 1.1.
- **Cost:** A capped transfer takes 10% longer.
- **Limit:** TLS and TCP add their headers, and TCP can deliver a backlog at once. The measurement on two machines was not repeated.
- **Test:** `tests/protocol/test_pacing.py`.
