"""The README's known issues, their pages and the expected failures are one list."""

import re

from harness import ROOT
from test_known_issues import OPEN, RECORDED

RUST_MARK = re.compile(r"^ *// Known issue: (\S+)\n((?: *(?:#\[|//|expected|\)\]).*\n)*)", re.M)


def known_issues():
    """The README's list of the bugs that it says have tests, and its list of the others."""
    section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    tested, untested = section.split("\n### Without a test\n")
    return tested, untested


def names_in(text):
    return re.findall(r"\]\(journal/bugs/([^)#]+)\.md[)#]", text)


def texts(*patterns):
    return [path.read_text() for pattern in patterns for path in ROOT.glob(pattern)]


def rust_marks():
    sources = texts("crates/**/*.rs", "testing/**/*.rs")
    return [mark for text in sources for mark in RUST_MARK.findall(text)]


def test_the_readme_lists_just_the_bugs_that_have_expected_failures():
    python = "".join(texts("tests/test_*.py", "sdk/conformance/test_*.py"))
    marked = {*OPEN, *RECORDED, *re.findall(r'known_issue\(\s*"([a-z0-9-]+)"', python)}
    marked |= {name for name, _ in rust_marks()}
    tested, _ = known_issues()
    assert sorted(names_in(tested)) == sorted(marked)


def test_each_entry_leads_to_its_own_page():
    tested, untested = known_issues()
    for entry in re.findall(r"^- .*", tested, re.M):
        assert names_in(entry), entry
    for name in names_in(tested + untested):
        assert (ROOT / f"journal/bugs/{name}.md").is_file(), name


def test_each_page_that_says_it_is_open_is_listed():
    pages = [it for it in ROOT.glob("journal/bugs/*.md") if it.name != "README.md"]
    still_open = {it.stem for it in pages if re.search(r"^\*\*Open\b", it.read_text(), re.M)}
    assert still_open and still_open <= set(names_in("".join(known_issues())))


def test_each_rust_mark_names_its_failure():
    for name, attributes in rust_marks():
        assert re.search(r"should_panic\(\s*expected", attributes), name
        assert "#[ignore" not in attributes, name
