# `predict` beside `train` loaded a head that never existed

**Found by** an independent review, run by a model.

**Symptom.** While `train` replaced the checkpoint, `predict` sometimes wrote wrong probabilities and exited with 0.

**Cause.** `safetensors.safe_open` opens its path once for the header and once for the tensors, so the old file's offsets were applied to the new file.
`finetune` also opened an export up to five times.

**Fix.** `model/safetensors_file.py` reads the bytes once, and everything is derived from them.

**Cost.** A file is in memory twice while it loads.

**Tests.** `test_reader_gets_the_header_and_the_tensors_of_one_write` in `tests/clinic/test_tensor_file.py`.
