import os

import pytest

from cutlayer.protocol.errors import ConfigurationError
from cutlayer.storage.task_code import read_task_files


def test_a_file_name_that_is_not_utf_8_is_named_in_an_error(tmp_path):
    (tmp_path / "résumé.txt").touch()
    assert read_task_files(tmp_path) == {"résumé.txt": b""}
    (tmp_path / os.fsdecode("café.txt".encode("cp1252"))).touch()
    with pytest.raises(ConfigurationError, match=r"caf.*not UTF-8"):
        read_task_files(tmp_path)
