import re
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[1]
PAGES = sorted(
    path.relative_to(REPOSITORY)
    for pattern in ("*.md", "docs/*.md", "deploy/*.md", "experiments/*.md", "journal/*.md")
    for path in REPOSITORY.glob(pattern)
)


def read_prose(path):
    return re.sub(r"(?s)```.*?```", "", path.read_text("utf-8"))


def list_anchors(path):
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(path))
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", PAGES, ids=str)
def test_relative_links_name_existing_files_and_headings(page):
    path = REPOSITORY / page
    for file_name, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", read_prose(path)):
        target = path.parent / file_name if file_name else path
        assert target.exists()
        assert not anchor or anchor in list_anchors(target), f"{file_name}#{anchor}"
