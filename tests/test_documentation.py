"""The files, headings, experiments and tests that the documentation and the source name exist."""

import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from markdown_it import MarkdownIt
from markdown_it.tree import SyntaxTreeNode

ROOT = Path(__file__).parents[1]
PAGES = sorted(
    path
    for pattern in ("*.md", "docs/*.md", "examples/*/*.md")
    for path in ROOT.glob(pattern)
    if path.name != "CHANGELOG.md"  # Its older sections describe the files of older releases.
)


@cache
def parse_page(page: Path) -> list[SyntaxTreeNode]:
    tokens = MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))
    return list(SyntaxTreeNode(tokens).walk())


def list_anchors(page: Path) -> list[str]:
    """Return the anchor that GitHub derives from each heading of `page`."""
    headings = (node.children[0].content for node in parse_page(page) if node.type == "heading")
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(page: Path) -> Iterator[str]:
    for node in parse_page(page):
        link = node.type in ("link", "image") and str(node.attrs.get("href") or node.attrs["src"])
        if not link or (url := urlsplit(link)).scheme:
            continue
        target = page.parent / url.path if url.path else page
        if not target.exists() or (url.fragment and url.fragment not in list_anchors(target)):
            yield link


def find_missing_code(page: Path) -> Iterator[str]:
    """Yield the experiments and the pytest node IDs in `page` that do not exist."""
    text = page.read_text(encoding="utf-8")
    for module in re.findall(r"python (?:-m )?((?:experiments|tests)(?:[./](?!py\b)\w+)+)", text):
        path = ROOT / module.replace(".", "/")
        if not (path.with_suffix(".py").exists() or (path / "__main__.py").exists()):
            yield module
    for file_name, test_name in re.findall(r"([\w/]+\.py)::(\w+)", text):
        path = ROOT / "tests" / file_name.removeprefix("tests/")
        if not path.exists() or f"def {test_name}(" not in path.read_text(encoding="utf-8"):
            yield f"{file_name}::{test_name}"


def find_missing_citations(directory: Path) -> Iterator[tuple[Path, str]]:
    for path in (*directory.rglob("*.py"), *directory.rglob("*.toml")):
        for page in re.findall(r"(?:journal|docs)/[\w.-]+\.md", path.read_text(encoding="utf-8")):
            if not (ROOT / page).exists():
                yield path, page


def test_relative_links_and_anchors_exist():
    pages = [*PAGES, ROOT / "CHANGELOG.md", *ROOT.glob("journal/*.md")]
    assert [(page, link) for page in pages for link in find_broken_links(page)] == []


def test_documented_experiments_and_tests_exist():
    assert ROOT / "docs/guarantees.md" in PAGES
    assert [(page, name) for page in PAGES for name in find_missing_code(page)] == []


@pytest.mark.parametrize("directory", ["src", "experiments", "examples"])
def test_pages_that_the_source_cites_exist(directory):
    assert list(find_missing_citations(ROOT / directory)) == []


def test_planted_errors_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# A `[task]` key\n"
        "[valid](#a-task-key) [valid](page.md) [valid](https://example.org/absent)\n"
        "[file](absent.md) [anchor](page.md#comment) ![image](absent.png)\n"
        "```sh\n"
        "# comment\n"
        "python -m experiments.learning; python experiments/erasure.py\n"
        "python -m experiments.absent; python experiments/absent.py\n"
        "pytest tests/conftest.py::test_absent\n"
        "```\n"
    )
    source = tmp_path / "source.py"
    source.write_text("# See journal/README.md and journal/absent.md.\n")
    assert list(find_broken_links(page)) == ["absent.md", "page.md#comment", "absent.png"]
    assert list(find_missing_code(page)) == [
        "experiments.absent",
        "experiments/absent",
        "tests/conftest.py::test_absent",
    ]
    assert list(find_missing_citations(tmp_path)) == [(source, "journal/absent.md")]
