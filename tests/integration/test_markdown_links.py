"""The links of the repository's Markdown. test_package.py checks those of the packaged manual."""

from pathlib import Path

from harness.cluster import REPOSITORY_DIRECTORY
from harness.markdown import find_dead_links

DIRECTORIES = ("bench", "deploy", "docs", "journal", "scripts", "src", "tests")


def test_links_resolve() -> None:
    patterns = ["*.md", *(f"{directory}/**/*.md" for directory in DIRECTORIES)]
    assert find_dead_links(path for pattern in patterns
                           for path in REPOSITORY_DIRECTORY.glob(pattern)) == []


def test_missing_files_and_anchors_are_found(tmp_path: Path) -> None:
    path = tmp_path / "a.md"
    path.write_text("# A `b`, c\n# A b c\n```\n# code\n[x](in-block)\n```\n`[x](in-span)`\n"
                    "[x](#a-b-c) [x](a.md#a-b-c-1) [`x`](b.md) [x](a.md#code)\n")
    assert find_dead_links([path]) == [f"{path}: b.md", f"{path}: a.md#code"]
