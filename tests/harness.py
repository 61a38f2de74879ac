"""A real cluster for one test, driven as a user would: through `ledgerline dev`."""

import json
import os
import select
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from ledgerline import Documents, Kv, Ledger

ROOT = Path(__file__).parent.parent
BINARY = Path(os.environ.get("LEDGERLINE_BINARY", ROOT / "target/debug/ledgerline"))
# For what has no promised bound. Only a hang takes this long.
PATIENCE = 60

seats, payments, orders = Kv("seats"), Ledger("payments"), Documents("orders")


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.nodes = {it["name"]: it for it in json.loads((directory / "nodes.json").read_text())}
        self.urls = [it["http"] for it in self.nodes.values() if it["role"] == "coordinator"]
        script = ["bash", "-c", 'source "$0" && env -0', directory / "env"]
        variables = subprocess.check_output(script, text=True).split("\0")[:-1]
        self.env = dict(variable.split("=", 1) for variable in variables)

    def group(self, name):
        # It exits with 3 while some group has no leader, and reports all the same.
        status = subprocess.run([BINARY, "status", "--json"], env=self.env, stdout=subprocess.PIPE)
        assert status.returncode in (0, 3)
        return next(it for it in json.loads(status.stdout)["groups"] if it["name"] == name)

    def leader(self, group):
        return eventually(f"a leader of {group}", lambda: self.group(group)["leader"])

    def kill(self, *names):
        self._signal(names, signal.SIGKILL)

    @contextmanager
    def paused(self, *names):
        self._signal(names, signal.SIGSTOP)
        try:
            yield
        finally:
            self._signal(names, signal.SIGCONT)

    def _signal(self, names, number):
        for name in names:
            os.kill(self.nodes[name]["pid"], number)


@contextmanager
def running(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()
            try:
                process.wait(PATIENCE)
            finally:
                process.kill()


def first_line(process):
    assert select.select([process.stdout], [], [], PATIENCE)[0], f"{process.args} says nothing"
    return process.stdout.readline()


@contextmanager
def dev(directory, *arguments, keeps_data=False):
    command = [BINARY, "dev", "--dir", directory, *arguments]
    env = os.environ | {"LEDGERLINE_RUNTIME_DIR": str(directory)}
    try:
        with running(command, stdout=subprocess.PIPE, text=True, env=env) as process:
            assert first_line(process).startswith("ready")
            yield Cluster(directory)
    finally:
        # The logs stay, for whoever looks into a failure.
        if not keeps_data:
            shutil.rmtree(directory / "data", ignore_errors=True)


def tool(*names):
    found = next(filter(None, map(shutil.which, names)), None)
    if not found:
        give_up = pytest.fail if "LEDGERLINE_REQUIRE_TOOLS" in os.environ else pytest.skip
        give_up(f"{names[0]} is not installed")
    return found


def eventually(what, look):
    deadline = time.monotonic() + PATIENCE
    while not (found := look()):
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.05)
    return found
