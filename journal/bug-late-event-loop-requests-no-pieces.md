# A node whose event loop was always late never requested missing pieces

**Found by** [a code review](code-review.md), run by a model.

**Symptom.** If a relay failed, a node whose timers were always over 40 ms late waited for the coordinator's resend, or fetched the version.
It was reproduced on a virtual clock, and not on real processes.

**Cause.** A late interval postponed the request, since the pieces might be waiting in a socket. Nothing limited how often.

**Fix.** The third consecutive interval without a piece requests them, late or not. The loop has read its sockets in between.

**Cost.** None was measured. Such a node now requests pieces as the others do, two intervals later.

**Test.** `test_recipient_whose_event_loop_is_always_late_requests_missing_pieces`.
