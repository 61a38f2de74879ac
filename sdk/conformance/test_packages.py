"""Follows each client's README outside the checkout: clones, installs, and runs its checkout.

A `sh` block is run. A block that begins with a file's name in a comment is saved under that name.
What the last command prints must be the `text` block. tests/test_documents.py has Python's README.
"""

import re
import shutil
import subprocess

import pytest

from drivers import BUILD_TOOLS
from harness import BINARY, ROOT, dev, tool

BUILT = shutil.ignore_patterns("node_modules", "dist", "generated", "target")


def run(command, directory, **options):
    done = subprocess.run(
        ["bash", "-euc", command], cwd=directory, capture_output=True, text=True, **options
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.parametrize("client", BUILD_TOOLS)
def test_the_readme_installs_the_client_and_its_checkout_prints_what_it_says(client, tmp_path):
    tool(BUILD_TOOLS[client])
    repository = tmp_path / "repository"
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
    with dev(tmp_path / "cluster") as cluster:
        env = cluster.env | {"REPOSITORY": repository.as_uri()}
        assert run(script, tmp_path, env=env, timeout=900).endswith(shown)


def test_the_checkout_in_rusts_readme_prints_what_it_says(tmp_path):
    """It is built with the workspace, since a project of its own would take minutes."""
    readme = (ROOT / "crates/client/README.md").read_text()
    with dev(tmp_path / "cluster") as cluster:
        program = BINARY.with_name("rust-readme")
        printed = subprocess.check_output([program], env=cluster.env, text=True)
    assert f"```text\n{printed}```" in readme


def test_typescript_refuses_what_only_javascript_can_get_wrong():
    tool("npm")
    run("node --test dist/test/*.test.js", ROOT / "sdk/typescript")


def test_go_refuses_what_only_go_can_get_wrong():
    tool("go")
    run("go test .", ROOT / "sdk/go")
