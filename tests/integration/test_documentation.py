"""Every reference to a page or a heading of the documentation resolves."""

import collections
import re

from harness import SOURCE_DIRECTORY

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]+`")
HEADING = re.compile(r"^#+ (.+)", re.MULTILINE)
LINK = re.compile(r"\[([^\[\]]*)\]\(([^()\s]+)\)")
PAGE_PATH = re.compile(rb"(?<![\w/])(?:docs|journal)/[\w/.-]+\.md")
PROJECT_DIRECTORIES = """
    benchmarks cmake docs experiments include journal packaging python scripts spec src tests tools
"""


def list_project_files():
    paths = list(SOURCE_DIRECTORY.iterdir())
    for name in PROJECT_DIRECTORIES.split():
        paths += (SOURCE_DIRECTORY / name).rglob("*")
    return sorted(path for path in paths if path.is_file() and path.suffix != ".pyc")


def list_anchors(page):
    """Returns the anchors that GitHub derives from the headings of `page`."""
    counts = collections.Counter()
    anchors = []
    for heading in HEADING.findall(CODE_BLOCK.sub("", page.read_text())):
        name = re.sub(r"[^\w -]", "", LINK.sub(r"\1", heading).lower()).replace(" ", "-")
        anchors.append(f"{name}-{counts[name]}" if counts[name] else name)
        counts[name] += 1
    return anchors


def find_broken_links(page):
    broken_links = []
    for _, link in LINK.findall(CODE_SPAN.sub("", CODE_BLOCK.sub("", page.read_text()))):
        if "://" in link:
            continue
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_missing_page_and_missing_heading_are_detected(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# The `get` call\n```sh\n# comment\n```\n"
        "[a](#the-get-call) [b](page.md#comment) [`c`](other.md) `d[0](e)`\n"
    )
    assert find_broken_links(page) == ["page.md#comment", "other.md"]


def test_relative_links_resolve():
    pages = [path for path in list_project_files() if path.suffix == ".md"]
    assert SOURCE_DIRECTORY / "README.md" in pages
    assert [f"{page}: {link}" for page in pages for link in find_broken_links(page)] == []


def test_pages_that_source_files_name_exist():
    missing_pages = [
        f"{path}: {name.decode()}"
        for path in list_project_files()
        if path.suffix != ".md"
        for name in PAGE_PATH.findall(path.read_bytes())
        if not (SOURCE_DIRECTORY / name.decode()).exists()
    ]
    assert missing_pages == []
