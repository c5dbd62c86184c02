# `split` wrote random weights as a pretrained task

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** For a saved model that held its ResNet in `backbone`, no convolution of the task had the saved weights, and the exit code was 0.

**Cause.** transformers initializes the weights that it cannot load and logs them. `split` silenced that log, and compared its parts with the random model.

**Fix.** `split` reads the loading report. Only the classifier and a final LayerNorm may be missing or have another shape.
Small models of 12 stock architectures still load, as base models, classifiers and, where they have one, backbones. timm's models were not run.

**Cost.** Such a model must be saved again from its backbone.

**Tests.** `test_backbone_under_another_name_is_refused` and the two after it in `tests/pretrained/test_cutting.py`.
