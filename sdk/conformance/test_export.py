"""Pins, and scans of whole stores."""

import pytest

from drivers import driving
from harness import PATIENCE, dev, orders, payments, seats
from ledgerline import Client

MINUTE_MS = 60_000


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    """A cluster of its own, so that each store has only these rows."""
    with (
        dev(tmp_path_factory.mktemp("export") / "cluster") as cluster,
        Client(cluster.urls, timeout=PATIENCE) as client,
    ):
        at = client.commit(
            *(seats.put(f"p{n % 7}", f"é{n}", f"v{n}") for n in range(40)),
            seats.add("counts", "sold", 2**62 + 1),
            *(orders.put(f"p{n}", "k", {"n": n}) for n in range(20)),
            payments.open("bank", overdraft=True, currency="EUR"),
            payments.open("ann", currency="EUR"),
            payments.open("plain"),
            payments.transfer("bank", "ann", 2**62 + 1),
        ).timestamp
        rows = {
            "seats": [[f"p{n % 7}", f"é{n}", f"v{n}", at] for n in range(40)]
            + [["counts", "sold", str(2**62 + 1), at]],
            "orders": [[f"p{n}", "k", f'{{"n":{n}}}', at] for n in range(20)],
            "payments": [
                ["bank", "EUR", str(-(2**62) - 1), True],
                ["ann", "EUR", str(2**62 + 1), False],
                ["plain", "", "0", False],
            ],
        }
        yield cluster, client, rows


def test_each_store_is_read_whole_in_parts_as_of_a_pin(language, shop, name):
    cluster, client, rows = shop
    with driving(language, cluster) as driver:
        snapshot = driver.call("pin", key=name, for_ms=MINUTE_MS)["snapshot"]
        client.commit(seats.put("later", name, ""))
        for store, expected in rows.items():
            found = driver.call("rows", key=store, snapshot=snapshot, limit=2)["results"]
            assert sorted(found) == sorted(expected)
    client.commit(seats.delete("later", name))


def test_a_pin_keeps_its_snapshot_until_it_is_released(driver, auditor, name):
    def pin(**fields):
        return driver.call("pin", key=name, for_ms=MINUTE_MS, **fields)["snapshot"]

    first, second = (auditor.commit(seats.add(name, "n", 1)).timestamp for _ in range(2))
    assert pin(snapshot=first) == first
    assert pin() == first
    assert driver.call("unpin", key=name) == {}
    assert pin() >= second
    driver.call("unpin", key=name)
    assert driver.call("pin", key=name, for_ms=2**32 * 1000 + MINUTE_MS)["outcome"] == "rejected"
