"""Checks that each relative link of the manual names an existing file and heading."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
PAGE_PATTERNS = ["*.md", "docs/*.md", "python/README.md", "typescript/README.md", "tests/README.md"]


def read_without_code_blocks(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(encoding="utf-8"), flags=re.DOTALL | re.MULTILINE)


def list_anchors(page):
    """Return the anchors of the headings of `page`. A repeated heading gets a numeric suffix, as on GitHub."""
    anchors = set()
    for heading in re.findall(r"^#+ (.*)", read_without_code_blocks(page), re.MULTILINE):
        text = re.sub(r"\[(.*?)\]\(.*?\)", r"\1", heading)
        base_anchor = re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")
        anchor, repetition_count = base_anchor, 0
        while anchor in anchors:
            repetition_count += 1
            anchor = f"{base_anchor}-{repetition_count}"
        anchors.add(anchor)
    return anchors


def list_broken_links(page):
    text = re.sub(r"`[^`\n]*`", "code", read_without_code_blocks(page))
    broken_links = []
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", text):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_manual_has_no_broken_link():
    pages = [page for pattern in PAGE_PATTERNS for page in REPOSITORY.glob(pattern)]
    assert REPOSITORY / "docs/glossary.md" in pages
    assert [f"{page.relative_to(REPOSITORY)}: {link}" for page in pages for link in list_broken_links(page)] == []


def test_missing_file_and_missing_heading_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `b`\n# A b\n[1](#a-b) [2](page.md#a-b-1) [3](https://example.com) [4](#c) [5](absent.md)\n")
    assert list_broken_links(page) == ["#c", "absent.md"]


def test_each_row_of_a_table_has_the_cells_of_its_header():
    def count_cells(row):
        return len(re.findall(r"(?<!\\)\|", row))

    for page in (page for pattern in PAGE_PATTERNS for page in REPOSITORY.glob(pattern)):
        for table in re.findall(r"(?:^ *\|.*\n)+", read_without_code_blocks(page), re.MULTILINE):
            header, separator, *rows = table.splitlines()
            assert "---" in separator and not any("|---" in row for row in rows), f"{page}: {header}"
            assert [row for row in [separator, *rows] if count_cells(row) != count_cells(header)] == [], page
