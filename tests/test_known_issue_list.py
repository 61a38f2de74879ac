"""The README's known issues, their pages and the expected failures are one list."""

import re

from harness import ROOT
from test_known_issues import OPEN, RECORDED

RUST_MARK = re.compile(r"^ *// Known issue: (\S+)\n((?: *(?:#\[|//|expected|\)\]).*\n)*)", re.M)


def listed():
    section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    return re.findall(r"^\| \[`(\S+)`\]\((\S+)\) \|", section, re.M)


def texts(*patterns):
    return [path.read_text() for pattern in patterns for path in ROOT.glob(pattern)]


def rust_marks():
    sources = texts("crates/**/*.rs", "testing/**/*.rs")
    return [mark for text in sources for mark in RUST_MARK.findall(text)]


def test_the_readme_lists_just_the_bugs_that_have_expected_failures():
    python = "".join(texts("tests/test_*.py", "sdk/conformance/test_*.py"))
    marked = {*OPEN, *RECORDED, *re.findall(r'known_issue\(\s*"([a-z0-9-]+)"', python)}
    marked |= {name for name, _ in rust_marks()}
    assert sorted(name for name, _ in listed()) == sorted(marked)


def test_each_row_leads_to_its_own_page():
    for name, link in listed():
        assert link == f"journal/bugs/{name}.md" and (ROOT / link).is_file()


def test_each_rust_mark_names_its_failure():
    for name, attributes in rust_marks():
        assert re.search(r"should_panic\(\s*expected", attributes), name
        assert "#[ignore" not in attributes, name
