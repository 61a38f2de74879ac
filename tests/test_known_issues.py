"""The scripts in testing/defects whose bugs are open. `cargo xtask known-issues` runs them."""

import os
import subprocess
import sys

import pytest

from harness import BINARY, ROOT
from known_issues import StillBroken, known_issue

pytestmark = pytest.mark.script

OPEN = [
    "cold-commit-starves",
    "cold-replay-never-ends",
    "distant-client-starves-backlog",
    "late-generator-buys-nothing",
    "nobody-relays",
    "offers-jam-a-link",
    "read-outlives-client",
    "resolve-flood",
    "retries-outlast-the-surge",
    "shard-waits-for-unrelated-group",
    "stalled-reads-keep-leader",
    "takeover-asks-jam-links",
    "two-busy-keys-starve",
]


# Real processes never repeat their timing, so any of these can pass by luck.
@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=known_issue(name, always=False)) for name in OPEN]
)
def test_script(name):
    command = [sys.executable, ROOT / f"testing/defects/{name}.py"]
    env = os.environ | {"LEDGERLINE": str(BINARY)}
    ran = subprocess.run(command, cwd=ROOT, env=env, stdout=subprocess.PIPE, text=True)
    print(ran.stdout)
    verdict = ran.stdout.rstrip().rpartition("\n")[2]
    if verdict.startswith(f"FAIL {name}:"):
        raise StillBroken(verdict)
    if verdict.startswith(f"ERROR {name}:"):
        pytest.skip(f"no verdict, as on a busy machine or without root. {verdict}")
    assert verdict.startswith(f"PASS {name}:")
