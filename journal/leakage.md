# Showing a clinic what its activations reveal

**Problem.** The docs said that activations can be inverted, but a privacy officer could not see it. An earlier study on
Fashion-MNIST and synthetic images found that SSIM misleads: another clinic's decoder scored below the class mean,
and still re-identified over 80% of the images. It also found that linear readings miss the leakage of bottleneck heads.

## Choices

| Choice | Reason |
|---|---|
| Two decoders, and the better one decides | The convolutional one needs a spatial layout, but learns from every patch: with 64 pairs of ViT-Base it re-identified 97%, and ridge regression 30%. Ridge regression over all values needs no layout, which covers a clinic's own head. |
| The verdict is a binomial test at p < 0.001 | One lucky match among 50 queries and 500 candidates occurs in a tenth of the runs, and its Wilson interval already excludes chance. |
| A negative verdict needs 250 pairs, and a positive one only 20 test images | A weak attack that succeeds proves a leak. One that fails proves nothing. The 250 is a judgement, not a measurement. |
| The head stops after 25 s, and the other images stay candidates | Chance stays 0.2% for every model. The price is that a large head's figures depend on the machine. |
| Evaluation mode | Validation and `predict` use it, so dropout must not make a head look private. |
| No labels | The command needs no table. Candidates are therefore not of one class, and a head that reveals only one of K classes would score K times chance. |

## The decoder

One run each, with the initial heads and another sample of films than the docs use. The start was the squared error, AdamW at 4e-3
and 300 steps. Cells are the re-identified share, SSIM and squared error. ViT-Base had only 32 pairs and 32 queries.

| Change | Reference | ResNet-18 | ViT-Base |
|---|---|---|---|
| None | 100%, 0.921, 0.0144 | 99.2%, 0.608, 0.141 | 91%, 0.556, 0.090 |
| Inputs clipped to 2 (kept) | 100%, 0.921, 0.0144 | 99.4%, 0.609, 0.141 | 97%, 0.591, 0.048 |
| Input dropout of 0.2 | 100%, 0.922, 0.0157 | 98.2%, 0.613, 0.143 | 91%, 0.585, 0.060 |
| Absolute error | 100%, 0.937, 0.0125 | 97.8%, 0.618, 0.144 | 81%, 0.564, 0.108 |
| That, and beta2 of 0.95 | 100%, 0.942, 0.0111 | 98.2%, 0.618, 0.143 | 88%, 0.560, 0.098 |
| Those, and a rate of 1e-2 (kept) | 100%, 0.950, 0.0092 | 99.2%, 0.621, 0.138 | 88%, 0.565, 0.104 |

A wrong guess: that outliers also explain the ridge regression's weakness on ViT-Base. Clipping left it at 13% against 16%.

## The paper's comparison

`python -m experiments.leakage`, as SSIM / re-identified share. The decoder is clinic 1's, except in the last row.

| Heads | Seed | Clinic 1 | Clinic 2 | Clinic 3 | Clinic 4 | AUROC |
|---|---|---|---|---|---|---|
| Shared | 1, 2, 3 | 0.931, 0.930, 0.926 / 100% | | | | 0.944, 0.954, 0.955 |
| Private | 1 | 0.926 / 100% | 0.244 / 72% | 0.184 / 36% | 0.440 / 99% | 0.919 |
| Private | 2 | 0.935 / 100% | 0.173 / 84% | 0.252 / 99% | 0.391 / 100% | 0.934 |
| Private | 3 | 0.932 / 100% | 0.219 / 65% | 0.137 / 5% | 0.155 / 23% | 0.931 |
| Public ResNet-18 | 1 | 0.615 / 99.8% | 0.615 / 99.8% | 0.615 / 99.8% | 0.615 / 99.8% | 0.988 |
| The same, the public head's decoder | 1 | 0.615 / 99.8% | 0.615 / 99.4% | 0.614 / 99.6% | 0.615 / 99.6% | |

The shared head is one client that trains on all four clinics' films. The public rows are almost equal because `cutlayer split`
gives that head a learning rate below 1e-6. Longer training may move it further; that was not measured. Two attempts at a second
seed of the public row were stopped for lack of time. There is no ResNet-18 control with private weights, so the third row differs
from the others in its architecture too.
