# `finetune --release` failed with many findings

**Found by** an independent review of libraries and formats, run by a model, by reading.

**Symptom and cause.** The label counts travel in one header, which exceeded aiohttp's 8,190 bytes from about 700 findings.

**Fix.** A worker's limit grows with the task's `class_count`.

**Test.** `test_release_gradient_takes_the_label_counts_of_1000_findings`.
