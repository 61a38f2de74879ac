"""Open bugs that show only on a release build. `cargo xtask known-issues` runs these."""

import os
import re
import shutil
import subprocess
import sys

import pytest
import tomllib

from harness import BINARY, ROOT
from known_issues import StillBroken, known_issue

pytestmark = pytest.mark.script

OPEN = tomllib.loads((ROOT / "testing/defects/open.toml").read_text())
# These measure what a cluster can carry. The other scripts run side by side.
NEED_OWN_CORES = ["retries-outlast-the-surge"]
# The search, which may run beside them, takes up to 24 cores from the first on.
LAST_CORES = ",".join(map(str, sorted(os.sched_getaffinity(0))[-8:]))
TRIES_FOR_A_VERDICT = 3


def marks_of(name):
    # Real processes never repeat their timing, so any script can pass by luck.
    sharing = pytest.mark.own_cores if name in NEED_OWN_CORES else pytest.mark.side_by_side
    return [known_issue(name, always=False), sharing]


@pytest.mark.parametrize("name", [pytest.param(name, marks=marks_of(name)) for name in OPEN])
def test_script(name):
    fence = ["taskset", "--cpu-list", LAST_CORES] if name in NEED_OWN_CORES else []
    script = ROOT / f"testing/defects/{name}.py"
    # A control that fails says nothing of the bug. The first verdict stands, whichever it is.
    for _ in range(TRIES_FOR_A_VERDICT):
        verdict = verdict_of([*fence, sys.executable, script], f"[A-Z]+ {name}:")
        if not verdict.startswith("ERROR"):
            break
    if re.match(f"FAIL {name}: (?:{OPEN[name]})", verdict):
        raise StillBroken(verdict)
    assert verdict.startswith(f"PASS {name}:"), verdict


# The recorder's settings, and its checks that the bug fails.
RECORDED = {
    "slow-start-at-the-peak": (
        "RATE=1.0 SHAPE=brambleway REPLICAS=5 LAYOUT=init DISK=20G FAULTS=^power:",
        "outcome-5s|unlock-5s|resend-5s|resumes",
    ),
    "buyers-give-up-after-a-pause": (
        "RATE=1.0 SHAPE=brambleway REPLICAS=5 LAYOUT=init DISK=20G FAULTS=^pause:everything",
        "resumes",
    ),
}


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=known_issue(name, always=False)) for name in RECORDED]
)
def test_recorder(name, tmp_path):
    if len(os.sched_getaffinity(0)) < 32 or shutil.disk_usage(tmp_path).free < 25 << 30:
        pytest.skip("with under 32 cores or 25 GB of disk, the load alone would fail these checks")
    settings, checks = RECORDED[name]
    command = ["env", "ONCE=true", f"TMPDIR={tmp_path}", *settings.split()]
    command += [ROOT / "testing/promises/run.sh", BINARY, "120"]
    verdict = verdict_of(command, "promises: (PASS|FAIL)")
    broken = re.search(r"\[(.*?)\]", verdict)[1].split() if "FAIL" in verdict else []
    waits = ["resumes", "goes-on"]
    assert all(it.endswith("-5s") or it in waits for it in broken), verdict
    if any(re.fullmatch(checks, it) for it in broken):
        raise StillBroken(verdict)


@pytest.mark.own_cores
@known_issue("bursts-clear-slowly", always=False)
def test_search():
    jobs = min(4, len(os.sched_getaffinity(0)) // 6)
    if jobs < 2:
        pytest.skip("each run needs six cores, and four in turn would take too long")
    command = ["cargo", "xtask", "search", "--runs", "4", "--jobs", str(jobs)]
    ran = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    print(ran.stdout, ran.stderr)
    assert "4 runs in" in ran.stdout and "A failed audit" not in ran.stdout
    if ran.returncode != 0:
        raise StillBroken(ran.stdout.split("4 runs in")[1])


def verdict_of(command, start):
    """The last line that starts so."""
    env = os.environ | {"LEDGERLINE": str(BINARY)}
    limited = ["timeout", "--signal=INT", "--kill-after=60", "420", *command]
    ran = subprocess.run(limited, cwd=ROOT, env=env, capture_output=True, text=True)
    print(ran.stdout, ran.stderr)
    verdicts = [line for line in ran.stdout.splitlines() if re.match(start, line)]
    assert verdicts, f"it crashed, or ran out of time: {ran.stderr[-300:]}"
    return verdicts[-1]
