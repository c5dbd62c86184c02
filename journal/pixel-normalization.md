# A split model gets its own pixel normalization

## The problem

`cutlayer split` left `normalization` at `per_image`, so every image had mean 0 and variance 1 in three equal
channels. ViT-Base was trained on values from -1 to 1, and the ResNets on a separate mean and deviation for each
color. The task therefore did not start from the published function.

## Options

| Option | Result |
|---|---|
| Read `image_mean` and `image_std` from the processor's file | Not built. Processors also have rescaling factors and switches, and timm keeps its values elsewhere. |
| Run the processor on a black and a white image | Chosen. The center pixel gives each channel's affine map, whatever the settings are called. It ran with the processors of ResNet, ViT, DINOv2 and timm. |
| Only the channels' average, which is all that `[clinic]` holds | The first gradient of the ResNet-18 head had a relative error of 1.5 against the model of transformers. |
| Fold the channels' differences into the first convolution | Not built. An offset is not exact at a padded border. |
| A multiplication and an addition at the start of the head | Chosen. Clinics on 0.4.0 know both operators. The first convolution keeps three channels, which adds about 6% to the operations of a ResNet-18 head. ViT has equal channels, and needs neither. |

## What it gains and costs

[clinic-input.md](clinic-input.md) found that fixed constants lose 18 points on synthetic images with uneven
exposure, so both were measured on real films. A logistic regression (standardized features, C = 0.02) was fitted on the
pooled output of the frozen model, in bfloat16, with two repeats of five folds. *Varied* multiplies each film's contrast by
0.3 to 1, and shifts it at random within the range. The cells are accuracy and AUROC.

| Model and films | Normalization | As published | Varied | Fitted as published, scored varied |
|---|---|---|---|---|
| ViT-Base, 800 Radiography | per image | .838, .965 | .834, .965 | .835, .965 |
| | its own | .860, .969 | .835, .961 | .786, .951 |
| ResNet-50, 800 Radiography | per image | .846, .963 | .843, .963 | .847, .963 |
| | its own | .852, .968 | .839, .961 | .828, .962 |
| ResNet-18 at 128 pixels, 2,000 Radiography | per image | .824, .956 | .822, .956 | .822, .956 |
| | its own | .828, .958 | .811, .951 | .781, .942 |
| ResNet-18, 1,000 NIH | per image | .805, .888 | .801, .888 | .802, .888 |
| | its own | .799, .881 | .785, .863 | .750, .832 |

The films are from the COVID-19 Radiography Database (Chowdhury, Rahman and others; four classes) and from NIH
ChestX-ray8 (Wang and others; pneumonia against no finding). With 800 films, one point is within the noise.

**Wrong guess: the model's own normalization is clearly more accurate.** It ranges from 0.6 points behind to 2.2 ahead on the
films as published, and is 2 to 6 behind when the exposure changes after training. It is the default because the task then computes
the published model, which a user can check against transformers. The guide says when to choose `per_image`.
The figures in [model-splitting.md](model-splitting.md) are of `per_image`.

## In fine-tuning

`python -m experiments.learning fine-tuning` with 8 clinics and `--vary-exposure`, one run on each fold:

| AUROC | Its own | Per image |
|---|---|---|
| ResNet-18, 21,165 films, fold 0: as published | .9881 | |
| Varied | .9861 | .9869 |
| Varied only after training | .9755 | .9867 |
| ResNet-18, 782 films, frozen heads, folds 0 and 1 | .820 | .822 |
| The same with AdamW in one process and a trained head | .838 | .849 |
| DINOv2-small, 782 films, frozen heads, fold 1 | .794 | .801 |

`per_image` cancels this variation, so its two runs also stand for the films as published. When training has seen the
exposures, even uneven ones, the two are within 0.002 on the large set. On the small set `per_image` is ahead in all three rows,
but within the noise of 0.01. Its one clear gain is 0.011, for exposures that appear only after training. The default stays
the model's own, which is a judgement and not a win in accuracy: it keeps the published function, and the guide names the case for `per_image`.

## A torchvision that fails to import

transformers takes an installed torchvision for a usable one. The PyPI build raises beside the CPU build of PyTorch, and
`split` then reported a missing library even for ResNet. `split` now tries the import first, and marks the module as
absent if that raises. transformers then uses its Pillow processors. timm still needs torchvision, and the error says so.
