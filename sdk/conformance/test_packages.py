"""Follows each client's README outside the checkout: clones, installs, and runs its checkout.

A `sh` block is run. A block that begins with a file's name in a comment is saved under that name.
What the last command prints must be the `text` block. tests/test_documents.py has Python's README.
"""

import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from drivers import BUILD_TOOLS
from harness import ROOT, dev, tool

BUILT = shutil.ignore_patterns("node_modules", "dist", "generated", "target")


def run(command, directory, **options):
    done = subprocess.run(
        ["bash", "-euc", command], cwd=directory, capture_output=True, text=True, **options
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def follow_readme(client, directory):
    repository = directory / "repository"
    for part in ("proto", f"sdk/{client}"):
        shutil.copytree(ROOT / part, repository / part, ignore=BUILT)
    author = "-c user.name=test -c user.email=test@example.com -c commit.gpgsign=false"
    run(f"git init && git add . && git {author} commit -m copy", repository)

    readme, script, shown = (ROOT / "sdk" / client / "README.md").read_text(), "", None
    for kind, block in re.findall(r"^```(\w+)\n(.*?)^```", readme, re.S | re.M):
        if named := re.match(r"(?://|<!--) ([\w/]+\.\w+)", block):
            script += f"mkdir -p $(dirname {named[1]})\ncat > {named[1]} <<'END'\n{block}END\n"
        elif kind == "sh":
            script += block
        else:
            shown = block
    with dev(directory / "cluster") as cluster:
        env = cluster.env | {"REPOSITORY": repository.as_uri()}
        return shown, run(script, directory, env=env, timeout=900)


@pytest.fixture(scope="module")
def readmes(request, tmp_path_factory):
    """Building takes most of the time, so the chosen clients do that side by side."""
    tests = [it for it in request.session.items if "readmes" in it.fixturenames]
    clients = [it.callspec.params["client"] for it in tests]
    with ThreadPoolExecutor() as pool:
        return {it: pool.submit(follow_readme, it, tmp_path_factory.mktemp(it)) for it in clients}


@pytest.mark.parametrize("client", BUILD_TOOLS)
def test_the_readme_installs_the_client_and_its_checkout_prints_what_it_says(client, readmes):
    tool(BUILD_TOOLS[client])
    shown, printed = readmes[client].result()
    assert printed.endswith(shown)


def test_typescript_refuses_what_only_javascript_can_get_wrong():
    tool("npm")
    run("node --test dist/test/input.test.js", ROOT / "sdk/typescript")
