import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_every_promise_names_tests_that_exist():
    text = (ROOT / "docs" / "guarantees.md").read_text()
    pattern = re.compile(r"`(\S+\.py)::(\w+)`")
    for number in range(1, 15):
        assert pattern.search(text.split(f"\n## P{number}. ")[1].split("\n## ")[0])
    missing = [
        (path, name)
        for path, name in pattern.findall(text)
        if f"def {name}(" not in (ROOT / "tests" / path).read_text()
    ]
    assert missing == []
