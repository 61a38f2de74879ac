"""A loss that an operator has accepted is reported everywhere, until an operator clears it."""

import json
import re
import shutil
import subprocess
from contextlib import ExitStack

import httpx
from playwright.sync_api import expect

from harness import BINARY, PATIENCE, dev, eventually, orders, running, seats
from ledgerline import Client
from test_console import page  # noqa: F401


def command(cluster, *words):
    return subprocess.run([BINARY, *words], env=cluster.env, capture_output=True, text=True)


def sell(cluster, numbers):
    """Returns once the shards have logged the sales, so that the feeds have them no longer."""
    with Client(cluster.urls, timeout=PATIENCE) as client:
        for seat in map(str, numbers):
            client.commit(seats.put("A", seat, "ann"), orders.put("ann", seat, 1))
    eventually("empty feeds", lambda: gauges(cluster, "kept") == {"0"})


def gauges(cluster, name, group=r"[^\"]*"):
    pages = "".join(httpx.get(f"{node['http']}/metrics").text for node in cluster.nodes.values())
    return set(re.findall(rf'(?m)^ledgerline_{name}{{.*group="{group}".*}} (\d+)', pages))


def follow_advice(cluster):
    """Runs the vouch that `status` offers. Returns the report once every group serves."""
    status = command(cluster, "status")
    if offer := re.search(r"HALTED, because .*`ledgerline (vouch [^`]*)`", status.stdout):
        command(cluster, *offer[1].split())
    return status.returncode not in (1, 3) and status


def test_a_restore_from_uneven_copies_is_reported_until_it_is_cleared(tmp_path, page):  # noqa: F811
    directory, copy = tmp_path / "cluster", tmp_path / "copy"
    with dev(directory) as cluster, ExitStack() as nodes:
        members = cluster.group("seats-0")["members"]

        def reboot_seats(restore=False):
            cluster.kill(*members)
            eventually("their end", lambda: "9 of 12" in command(cluster, "status").stdout)
            for witness in directory.glob("ledgerline-*/*/seats-0*"):
                witness.unlink()
            for name in members:
                if restore:
                    shutil.rmtree(cluster.nodes[name]["data_dir"])
                    (copy / name).rename(cluster.nodes[name]["data_dir"])
                env = cluster.env | {"LEDGERLINE_RUNTIME_DIR": str(directory)}
                node = nodes.enter_context(running(cluster.nodes[name]["command"], env=env))
                cluster.nodes[name]["pid"] = node.pid
            eventually("their start", lambda: "12 of 12" in command(cluster, "status").stdout)
            return eventually("every group to serve", lambda: follow_advice(cluster))

        sell(cluster, range(2))
        with cluster.paused(*members):
            for name in members:
                shutil.copytree(cluster.nodes[name]["data_dir"], copy / name)
        sell(cluster, range(2, 5))
        reboot_seats(restore=True)

        status = reboot_seats()
        assert status.returncode == 4
        assert re.search(r"(?m)^seats-0 .* it went on from a LOSS$", status.stdout)
        lost = re.findall(r"seats-0 went on without its part of (\d+) commits", status.stdout)
        assert sum(map(int, lost)) == 3
        groups = json.loads(command(cluster, "status", "--json").stdout)["groups"]
        assert [it["name"] for it in groups if it["losses"]] == ["seats-0"]
        eventually("each", lambda: gauges(cluster, "losses", "seats-0") == {str(len(lost))})
        page.goto(cluster.urls[0])
        expect(page.locator("#findings")).to_contain_text("seats-0 went on without its part")

        assert command(cluster, "losses", "--clear", "0").returncode == 1
        clear = re.search(r"`ledgerline (losses --clear [^`]*)`", status.stdout)[1]
        assert command(cluster, *clear.split()).returncode == 0
        assert gauges(cluster, "losses") == {"0"}
        eventually("a clean report", lambda: command(cluster, "status").returncode == 0)
        expect(page.locator("#findings")).not_to_contain_text("seats-0 went on")
