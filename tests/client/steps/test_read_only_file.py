"""A `steps` file without write permission."""

import os
import subprocess
import sys

from cutlayer.client.steps.file import StepFile, StepKey, StepRecord, StepState

READ_PROGRAM = """
import pathlib, sys
from cutlayer.client.steps.file import StepFile
print([key.step_id for key in StepFile(pathlib.Path(sys.argv[1])).read_records()])
"""


def test_records_of_a_read_only_file_are_read(tmp_path):
    path = tmp_path / "steps"
    with StepFile(path).edit_records() as records:
        records[StepKey(7, bytes(16))] = StepRecord(StepState.SENT, 1, 0.0)
    path.chmod(0o400)
    # With CAP_DAC_OVERRIDE, root ignores the file's mode.
    prefix = [] if os.getuid() else ["setpriv", "--bounding-set=-dac_override"]
    command = [*prefix, sys.executable, "-c", READ_PROGRAM, str(path)]
    assert subprocess.check_output(command, text=True) == "[7]\n"
