# The films of a later visit got the first visit's label

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** A patient's directory had two visits with different labels. Its cell was merged over both rows, and the table saved as CSV. Both films trained with the first label,
unless the patient cell was merged too and equalled the image cell.

**Cause.** The second row equals that of an examination without a film, and the reader guessed from the cells alone.

**Fix.** The files decide. If the cell above names several films of the task's views, and the row has another or an invalid label, those films are skipped with a report.
A single film is kept, and so is a directory whose name has its examination's ID or date.

**Cost.** A study's directory with several such films is also skipped if the same patient's next row has no film and another label.
The random test of such rows required no skip at all. It now allows this one if it is reported, and still allows no other label.

**Test.** `test_later_examination_with_another_label_skips_a_directory_but_no_single_film`.
