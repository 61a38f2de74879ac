"""The shards of a cluster that the first release made are split while it sells."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, ROOT, tool
from saved.check import compare_outcomes, compare_rows, reopen, sell_more, unpack
from saved.shop import Shop


def add_spares(cluster, count):
    host = re.search(r"//(.*):", cluster.urls["coordinator-0"])[1]
    cluster.command("host", "add", host, "--spares", str(count))
    cluster.start(f"spare-{number}" for number in range(count))

    def all_answer():
        nodes = cluster.insist("GET", "/v1/status").json()["nodes"]
        return sum(bool(node["status"]) for node in nodes) == len(cluster.processes)

    cluster.wait_for("the spares", all_answer)


def test_tables_that_the_first_release_wrote_are_split_whole(tmp_path):
    tool("xz")
    expected = unpack(ROOT / "testing/saved/f7c2f21/layers.tar.xz", tmp_path)
    with reopen(BINARY.resolve(), tmp_path, expected, has_rebooted=True) as cluster:
        shop = Shop(cluster, expected["token"], expected["next_sale"])
        cluster.start(list(cluster.urls))
        cluster.wait_until_sound()
        add_spares(cluster, 15)
        for shard in ("seats-0", "payments-0", "orders-0"):
            cluster.command("shard", "split", shard)
        compare_outcomes(shop, expected)
        compare_rows(shop, expected)
        sell_more(shop, expected)

        sales, shop.outcomes = shop.audit(), {}
        with ThreadPoolExecutor() as pool:
            split = pool.submit(cluster.command, "shard", "split", "payments-1")
            while not split.done():
                shop.sell(1)
                sales += 1
            split.result()
        assert {it["outcome"] for it in shop.outcomes.values()} == {"committed"}
        assert shop.audit() == sales
    shutil.rmtree(tmp_path / "data")
