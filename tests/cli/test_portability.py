"""What a clinic runs must import on Windows."""

import ast
import subprocess
import sys
from pathlib import Path

import pytest

import cutlayer

POSIX_MODULES = {"fcntl", "grp", "posix", "pty", "pwd", "resource", "termios", "uvloop"}
POSIX_ATTRIBUTES = {
    *("fork", "getuid", "killpg", "setsid", "fchmod", "chown", "fdatasync", "pread", "pwrite"),
    *("O_DIRECTORY", "O_NOFOLLOW", "O_CLOEXEC", "sched_getaffinity", "memfd_create", "AF_UNIX"),
    *("SIGKILL", "SIGHUP", "SIGALRM", "SIGUSR1", "add_signal_handler", "register_at_fork"),
}
LIST_IMPORTED_FILES = """
import sys
from click.testing import CliRunner
from cutlayer.cli import main

main.IS_WINDOWS = True
assert "train" in CliRunner().invoke(main.main, ["--help"], catch_exceptions=False).output
assert "needs Linux" in CliRunner().invoke(main.main, ["server", "x", "--workers", "1"]).stderr
for name, module in list(sys.modules.items()):
    if name.startswith("cutlayer"):
        print(module.__file__)
"""


def find_posix_names(path):
    names = set()
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            names |= POSIX_MODULES & {alias.name for alias in node.names}
        elif isinstance(node, ast.ImportFrom):
            names |= POSIX_MODULES & {node.module}
        elif isinstance(node, ast.Attribute):
            names |= POSIX_ATTRIBUTES & {node.attr}
    return names


def test_help_and_clinic_commands_import_no_posix_only_code():
    output = subprocess.check_output([sys.executable, "-c", LIST_IMPORTED_FILES], text=True)
    paths = list(map(Path, output.splitlines()))
    assert {"training.py", "join.py", "doctor.py", "erasure.py"} <= {path.name for path in paths}
    assert [
        path
        for path in paths
        if {"server", "bench"} & set(path.relative_to(Path(cutlayer.__file__).parent).parts)
    ] == []
    assert {path.name: names for path in paths if (names := find_posix_names(path))} == {}


@pytest.mark.parametrize("package", ["server", "bench"])
def test_posix_only_code_is_recognized(package):
    assert any(map(find_posix_names, (Path(cutlayer.__file__).parent / package).rglob("*.py")))
