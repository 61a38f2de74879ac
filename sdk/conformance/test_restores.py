"""An id from a fast clock does not commit again in a restored cluster."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from unittest import mock

from drivers import BUILD_TOOLS, COMMANDS, driving
from harness import dev, tool
from steps import add
from test_data import committed
from test_security import ledgerline

LANGUAGES = [it for it in COMMANDS if shutil.which(BUILD_TOOLS.get(it, "sh"))]
SALE = add("gala", "sold", 1)


def slow_clock(by):
    tool("faketime")
    return {
        "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME": by,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


@contextmanager
def slow_cluster(*arguments, by="-1h"):
    """Go reads the clock past the C library. So the clients' is right, and the nodes' is behind."""
    with ExitStack() as stack:
        with mock.patch.dict(os.environ, slow_clock(by)):
            cluster = stack.enter_context(dev(*arguments))
        cluster.env = {name: it for name, it in cluster.env.items() if "FAKETIME" not in name}
        del cluster.env["LD_PRELOAD"]
        yield cluster


def on_fast_clients(cluster, work):
    """Each try has a new client, whose first call must do without any earlier answer."""

    def run(language):
        with driving(language, cluster) as driver:
            return work(language, driver)

    with ThreadPoolExecutor() as pool:
        return dict(zip(LANGUAGES, pool.map(run, LANGUAGES), strict=True))


def sell_under_a_saved_id(_, driver):
    committed(driver.commit(SALE, id=(id := driver.new_id())))
    return id


def sell(_, driver):
    committed(answer := driver.commit(SALE))
    return answer["id"]


def test_an_id_that_committed_after_the_archives_end_does_not_run_again(tmp_path):
    with slow_cluster(tmp_path / "old") as old:
        ledgerline(old, "backup", "--to", tmp_path / "archive")
        ids = {f"saved, {it}": id for it, id in on_fast_clients(old, sell_under_a_saved_id).items()}
        ids |= {f"drawn, {it}": id for it, id in on_fast_clients(old, sell).items()}
        (sale := tmp_path / "sale.json").write_text(
            '{"ops": [{"op": "kv.delete", "store": "seats", "partition": "gala", "key": "1"}]}'
        )
        ids["ledgerline id"] = ledgerline(old, "id")
        ledgerline(old, "send", sale, "--id", ids["ledgerline id"])
        ids["ledgerline send"] = ledgerline(old, "send", sale).split()[0]

    with slow_cluster(tmp_path / "new", "--restore-from", tmp_path / "archive") as new:
        on_fast_clients(new, sell_under_a_saved_id)
        with driving("python", new) as driver:
            answers = {maker: driver.commit(SALE, id=id) for maker, id in ids.items()}
    assert [
        maker for maker, it in answers.items() if "no longer known" not in it.get("detail", "")
    ] == []
