# Rows that continue the row above gave other labels than the table written out

**Found by** an independent test of the clinic's commands, run by a model.

| Symptom, with ditto marks or with merged cells saved as CSV | Cause |
|---|---|
| 45 of 45 lateral films trained as PA. | A further row's view was recorded under the empty image cell. |
| Absent findings trained as positives, and a column of patient IDs was not noticed. | Marks in an unused column were resolved only for `--where`. |
| An image trained with its first reader's label, against the majority or without a second reader's finding. | Only a further row with a named finding skipped its image. |
| `--where` read `^^^^` and `↑↑` as the value above. | Only a single `↑` counted as ambiguous. |
| `--where 'exclude!=yes'` kept 18 rows instead of 72. | A mark under an empty cell took an earlier value. |

**Fix.** The table is written out once, and selection, views and parsing read that copy. An image's rows are then combined with and without
its continuation rows, and the image is skipped if the results differ. Such a row never trains, because its image may also have been forgotten.

**Failed attempts.**

- Filling empty cells from the image's first row misread a cell that is merged over the second and third rows. The random tables showed it.
- Letting every row without an image continue would skip good films in an export that lists patients without a film. Totals, another patient
  and a label that contradicts the same reader therefore make a row separate.
- With continuation rows in the checks of unused columns, a note in such a row refused the table.
- A continuation row's view counts only if the image cell names several files. Otherwise a lateral film that was not exported would skip the frontal one.

**Regression.** An independent test of this fix, run by a model, used a list of examinations in which some have no film. Another reader, or
any text in the label cell such as `cancelled`, made these rows continue, and up to 56 of 90 good films were skipped. Now another examination's
ID or date, known by its header, makes a row separate, and one reader's further label must name or resemble a finding. Comparing every unused column
was rejected, because a second reader's comment or reading date differs too. A named finding of another examination skips the image as before,
since the image cell may be a patient's directory.

**Further regressions.** Another independent test, run by a model, found four more cases.

| Symptom | Fix |
|---|---|
| The second reader's row of an examination without a film continued the film above it. 16 of 60 good films were skipped. | Its empty patient and examination cells mean those of that examination. The image above is not forgotten, since a later row may state its patient again. |
| Under `--ignore-other-findings --readers majority`, another examination's `cancelled` voted against the film above. | Another examination's label must name or resemble a finding, under any option. |
| 6 of 66 films in patients' directories trained with an earlier visit's label. | If the image cell equals the patient cell and a row omits both, another examination does not make the row separate. |
| 3 of 60 films trained without the finding in `,,pleural fluid` or `,,Effusion 2 cm`. | A row with only a label continues if it resembles a finding, or if it omits the patient above and has no number. |

Skipping every cell that matches several files below another examination's label was rejected. A study's directory above an examination without a film
has the same rows, and `test_examinations_without_a_film_change_no_sample` requires that it trains.

**Cost.** Without another patient or examination in a known column, a record that lacks its image cannot be told from a further reader or finding, and skips
the image above. Many of them stop the command until they are deleted. A note or a count such as `Edema: 12`, alone in the label column, can skip the image above too.

**Narrowed later.** An empty patient cell is restored if both image cells contain the ID above it. In a stored split of 500 patients,
a third of them with a merged second row, that moved 24 of 57 held-out films to training: exactly those whose patient had trained. No film entered the holdout.
The ID must have a letter and a digit. An independent test, run by a model, found that `0001` passed to every film named `IM-0001-0001.dcm` below it, and that 60 films were scored instead of 42
(`test_number_or_word_in_both_paths_restores_no_patient`).

**Undone.** Unknown text in a row that repeats the patient and the examination above skipped the image. In the same test, second orders of one day with the text `cancelled` cost 15 of 60 good films, and the table was refused.

The other cases have two meanings with the same cells and files. These remedies were considered and not built:

- Refusing a patient column with blanks and no repeated ID would refuse every table of one film per patient with a missing ID.
- Splitting a film without an ID with the patient above would move films of correct tables, and make the holdout depend on the rows' order.
  Only withholding such pairs from the scores would leave 1% instead of 10% of a table with two films per patient.
- A list of words such as `cancelled` would skip good films in every other language.
- Another reader's row under a plain date must skip the film if it is a second reading, and need not if it is another examination. The tests have both, with the same pattern of cells. The skip stays, since it gives no wrong label.

**Open.** In CSV, a cell that was merged over rows with their own image cells equals a missing value. Filling it would give an unread film another film's label,
and an unknown patient another's ID, so it stays empty (`test_patient_cell_merged_over_two_images`). An unknown synonym in any other row equals `cancelled`, and a further examination
in any other directory equals one without a film. Both are reported, and skip only [some directories](bug-unread-visit-gets-another-visits-label.md) (`test_merged_image_cell_with_an_unknown_synonym_skips_the_image`).

**Tests.** `tests/clinic/scans/test_continuation_rows.py` compares 1,200 seeded tables with their written-out forms. One run of 12,000 passed too.
`test_examinations_without_a_film_change_no_sample` covers the regression.
