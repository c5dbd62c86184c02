from pathlib import Path

import cutlayer
from experiments.faults.planted_bugs import BUGS, WINDOW_BUGS


def test_every_edit_matches_the_source_once():
    package = Path(cutlayer.__file__).parent
    edits = {edit for bug in (BUGS | WINDOW_BUGS).values() for edit in bug.edits}
    assert [edit for edit in edits if (package / edit.path).read_text().count(edit.old) != 1] == []
