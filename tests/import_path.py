"""Adds a directory to a child process's import path, without changing which cutlayer it runs."""

import os


def prepend_import_path(directory):
    """Return this process's PYTHONPATH, with `directory` as its first entry."""
    return os.pathsep.join(filter(None, [os.fspath(directory), os.environ.get("PYTHONPATH")]))


def create_import_prefix(directory):
    """Return a command prefix with which Python imports `directory`'s `sitecustomize.py`."""
    return ["env", f"PYTHONPATH={prepend_import_path(directory)}"]
