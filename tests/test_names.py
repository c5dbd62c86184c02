"""A search for a class of the package finds one definition."""

import ast
from collections import defaultdict
from pathlib import Path

import cutlayer


def find_shared_class_names(directory):
    """Return the modules of each class name that is used twice, public or private."""
    modules_by_name = defaultdict(list)
    for path in sorted(directory.rglob("*.py")):
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.ClassDef):
                modules_by_name[node.name.lstrip("_")].append(str(path.relative_to(directory)))
    return {name: modules for name, modules in modules_by_name.items() if len(modules) > 1}


def test_no_two_classes_share_a_name():
    assert find_shared_class_names(Path(cutlayer.__file__).parent) == {}


def test_planted_duplicate_is_found(tmp_path):
    (tmp_path / "a.py").write_text("class Call: ...\nclass Reply: ...\n")
    (tmp_path / "b.py").write_text("class _Call: ...\n")
    assert find_shared_class_names(tmp_path) == {"Call": ["a.py", "b.py"]}
