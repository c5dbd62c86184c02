# Older findings at the clinic that have no fix

**Found by** the checks in [the clinic's input](clinic-input.md), [PACS exports](pacs-exports.md) and [silent misreads](silent-misreads.md), run by models.
They were judged again by reading the code, and none was run again.

| Finding | Why it stays |
|---|---|
| Uncompressed pixels that were overwritten by zeros are used. | DICOM has no checksum, and the file equals a valid one with a collimated or masked area. |
| A too small `BitsStored` is missed in a rough image. | High bits may hold an overlay or garbage, which the standard says to drop. Only smoothness tells the two apart. |
| A lateral film without a view in its header, name or row counts as frontal. | Only the pixels say so, and that needs a classifier. Refusing such films would refuse most PNG data sets. |
| Whole-number scores under an unknown header are not taken for absent findings. | The same table is valid if the column holds, say, a room's number. Fractions stop the command. |
| `--ignore-other-findings` makes a synonym negative. | The option asks for that. Without it the finding is reported. |
| A head with BatchNorm trains on batch statistics and predicts with running ones. | That is the layer's definition, as in plain PyTorch. |
| A `finetune` of 0.4.0 misreads a newer export, and an export of 0.4.0 has the median clinic's scaling. | Both are in software and files that are already released. |
| A clinic on 0.3.0 stops once a newer `[task]` or `[clinic]` key is set. | Its released decoder refuses unknown keys. Hiding the key would make it train under other settings than the operator's. |

An explicit `configure replay.ratio=0.25` of 0.4.0 is read as `"auto"`. It stored [the same tables](replay-shares.md#stored-tasks) as the default.

`--head` still cannot import a file with a second dot, and now names the file name to use (`test_head_file_with_a_second_dot_gets_a_name_to_use`).
