"""Runs the examples in the documents, in order, each document against a cluster of its own.

A `python` or `sh` block is run, and must print what the `text` block after it shows, where `…`
stands for anything within a line. A comment before a block, `<!-- not run: why -->`, exempts it.
"""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import ROOT, tool

DOCUMENTS = ["README.md", "docs/guide.md", "sdk/python/README.md"]
BLOCK = r"```(python|sh)\n(.*?)^```\n"
EXAMPLE = re.compile(
    rf"(<!-- not run: [^\n]+ -->\n)?^{BLOCK}(?:\n```text\n(.*?)^```)?", re.S | re.M
)


@pytest.mark.parametrize("document", DOCUMENTS)
def test_the_examples_print_what_they_say(document, cluster, capsys, monkeypatch):
    examples = [it[1:] for it in EXAMPLE.findall((ROOT / document).read_text()) if not it[0]]
    assert examples
    monkeypatch.chdir(cluster.directory.parent)
    Path("sdk").symlink_to(ROOT / "sdk")
    for name, value in cluster.env.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=":")
    variables = {"__name__": "__main__"}
    for language, code, shown in examples:
        if language == "python":
            exec(compile(code, document, "exec"), variables)
            printed = capsys.readouterr().out
        else:
            if "curl " in code:
                tool("curl")
            printed = subprocess.check_output(["bash", "-euo", "pipefail", "-c", code], text=True)
        pattern = ".*".join(map(re.escape, shown.strip().split("…")))
        assert re.fullmatch(pattern, printed.strip()), f"{code}\nprinted:\n{printed}"


@pytest.mark.parametrize("document", [*DOCUMENTS, "CONTRIBUTING.md"])
def test_the_links_and_paths_exist(document):
    text = (ROOT / document).read_text()
    links = [(ROOT / document).parent / it for it in re.findall(r"\]\((?!http)([^)#]+)", text)]
    paths = re.findall(r"`((?:crates|testing|tests|sdk|docs|proto|workloads)/[\w/.-]*)`", text)
    assert [it for it in links + [ROOT / path for path in paths] if not it.exists()] == []
