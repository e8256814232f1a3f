"""Checks the relative links of Markdown files, with GitHub's anchors for headings."""

import itertools
import re
from collections.abc import Iterable
from pathlib import Path

CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)


def read_prose(path: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


def list_anchors(path: Path) -> set[str]:
    anchors: set[str] = set()
    for heading in re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE):
        slug = re.sub(r"\]\(.*?\)|[^\w\- ]", "", heading.strip().lower()).replace(" ", "-")
        candidates = itertools.chain([slug], (f"{slug}-{index}" for index in itertools.count(1)))
        anchors.add(next(anchor for anchor in candidates if anchor not in anchors))
    return anchors


def is_link_valid(source: Path, link: str) -> bool:
    file_name, _, anchor = link.partition("#")
    target = source.parent / file_name if file_name else source
    return target.exists() and (not anchor or anchor in list_anchors(target))


def find_dead_links(paths: Iterable[Path]) -> list[str]:
    """Ignores links with a URI scheme."""
    links = [(path, link) for path in paths
             for link in re.findall(r"`[^`]*`|\]\(([^):\s]+)\)", read_prose(path)) if link]
    assert links, "`paths` contain no link"
    return [f"{path}: {link}" for path, link in links if not is_link_valid(path, link)]
