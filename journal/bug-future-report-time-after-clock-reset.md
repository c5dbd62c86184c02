# After a majority's clocks were ahead, a clinic's reports keep the future time (left as it is)

**Found by** [an independent check](independent-check-of-0.5.0.md), run by a model. It was confirmed by reading `QualityApi._accept_report`, and not run again.

**Symptom.** Once the clocks are set back, new reports are dated just after the last one, until real time passes it. Their scores are right, and the latest one is shown.

**Cause.** The time also orders the reports, on servers that receive them in any order.

**Why it stays.** With its true time, a new report would sort before the future-dated one, so the network's mean would use the older scores. Deleting points that
lie in the future would delete right ones whenever a majority's clocks are behind. The servers cannot tell those two cases apart. It takes a majority of wrong clocks.
