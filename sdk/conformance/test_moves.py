"""A restored cluster takes a given address, while the rest of the old cluster runs on.

The clients share the clusters, to save time.
"""

import shutil
import socket
import subprocess
from contextlib import ExitStack, closing
from functools import partial
from urllib.parse import urlsplit

import pytest

from drivers import BUILD_TOOLS, COMMANDS, driving, finish
from harness import BINARY, PATIENCE, dev, eventually, seats
from ledgerline import Client
from steps import add
from test_coordinators import listens
from wires import Wires

# Rust takes every coordinator from the cluster file, and stays with that file's cluster.
LANGUAGES = [it for it in COMMANDS if it == "python" or shutil.which(BUILD_TOOLS.get(it, ""))]


class Scene:
    def __init__(self, stack, folder):
        self.enter = enter = stack.enter_context
        self.old = old = enter(dev(folder / "old"))
        run = partial(subprocess.run, env=old.env, check=True, capture_output=True)
        run([BINARY, "backup", "--to", folder / "backup"])
        run([BINARY, "restore", "--from", folder / "backup", "--dir", folder / "new"])
        self.new = enter(dev(folder / "new"))
        self.in_old = enter(Client(old.urls[1:], timeout=PATIENCE))
        self.in_new = enter(Client(self.new.urls, timeout=PATIENCE))

    def drivers(self, *urls, **timeout):
        """Python's driver has a client for each timeout, so all its calls must have the same."""
        drivers = {it: self.enter(driving(it, self.old, URLS=",".join(urls))) for it in LANGUAGES}
        for driver in drivers.values():
            eventually("a sale", partial(sell, driver, "before", **timeout))
        return drivers

    def stop(self, number):
        self.old.kill(f"coordinator-{number}")
        eventually("its end", lambda: not listens(self.old.urls[number]))

    def hand_over(self):
        given = urlsplit(self.old.urls[0])
        self.enter(closing(Wires(self.new.urls[:1], given.hostname, given.port)))


@pytest.fixture
def scene(tmp_path):
    with ExitStack() as stack:
        yield Scene(stack, tmp_path)


def sell(driver, partition, **timeout):
    return driver.commit(add(partition, "n", 1), **timeout)["outcome"] == "committed"


def sellers(client):
    return [it for it in COMMANDS if client.read(seats.get(it, "n"))]


def test_nothing_is_sold_in_the_old_cluster_while_the_given_address_is_down(scene):
    drivers = scene.drivers(scene.old.urls[0], timeout_ms=3000)
    scene.stop(0)
    scene.in_old.commit(seats.add("the old cluster serves", "n", 1))
    calls = [
        it.start("commit", ops=[add(name, "n", 1)], timeout_ms=3000) for name, it in drivers.items()
    ]
    outcomes = {finish(it)["outcome"] for it in calls}
    assert sellers(scene.in_old) == []
    assert outcomes <= {"unavailable", "unknown"}

    scene.hand_over()
    for name, driver in drivers.items():
        eventually("a sale", partial(sell, driver, name, timeout_ms=3000))
    assert (sellers(scene.in_old), sellers(scene.in_new)) == ([], LANGUAGES)


def test_a_feed_at_a_learnt_address_ends_when_its_client_changes_cluster(scene):
    # To the clients, this address is a removed coordinator's. So they call the learnt ones.
    removed = scene.enter(socket.socket())
    removed.bind(("127.0.0.1", 0))
    drivers = scene.drivers(scene.old.urls[0], f"http://127.0.0.1:{removed.getsockname()[1]}")
    scene.stop(0)
    start, last = scene.in_old.commit(seats.add("A", "n", 1)).timestamp, scene.in_old.new_id()
    feeds = {}
    for name, driver in drivers.items():
        eventually("a sale at a learnt address", partial(sell, driver, "before"))
        feeds[name] = driver.start("changes", snapshot=start, id=last)
        eventually("one more", partial(sell, driver, "before"))

    def have_all_moved():
        return all([sell(drivers[it], it) for it in drivers]) and sellers(scene.in_new) == LANGUAGES

    scene.hand_over()
    eventually("the move", have_all_moved)
    scene.in_old.commit(seats.add("A", "n", 1), id=last)
    endings = {name: finish(feed) for name, feed in feeds.items()}
    endings = {name: (it.get("outcome"), it.get("field")) for name, it in endings.items()}
    assert endings == dict.fromkeys(LANGUAGES, ("rejected", "after"))


def test_the_rust_client_sells_only_in_the_cluster_of_its_file(scene):
    driver = scene.enter(driving("rust", scene.old))
    eventually("a sale", partial(sell, driver, "before"))
    for number in range(3):
        scene.stop(number)
    scene.hand_over()
    assert not sell(driver, "rust", timeout_ms=3000)
    assert sellers(scene.in_new) == []


def test_clients_go_on_once_their_only_given_coordinator_is_dead_and_removed(tmp_path):
    with dev(tmp_path, "--shape", "coordinators=6,groups=1") as cluster, ExitStack() as stack:
        url = cluster.nodes["coordinator-5"]["http"]
        drivers = [stack.enter_context(driving(it, cluster, URLS=url)) for it in LANGUAGES]
        assert all(sell(it, "before") for it in drivers)
        cluster.kill("coordinator-5")
        subprocess.run([BINARY, "host", "remove", "coordinator-5"], env=cluster.env, check=True)
        assert all(sell(it, "after") for it in drivers)
