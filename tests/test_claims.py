"""Claims of the best available seats, on real processes."""

from harness import PATIENCE, dev, orders, seats
from ledgerline import Client, new_id


def test_a_lone_claim_gets_the_seats_whose_refund_was_acknowledged(tmp_path):
    shape = ["--shape", "groups=2,seats=1,orders=1"]
    with dev(tmp_path / "dev", *shape) as cluster, Client(cluster.urls, timeout=PATIENCE) as client:
        for block in map(str, range(500)):
            stock = {"A1": "sold", "A2": "sold", "B1": "free", "B2": "free"}
            client.commit(*(seats.put(block, *it) for it in stock.items()))
            refund = [seats.put(block, seat, "free") for seat in ("A1", "A2")]
            client.commit(*refund, orders.put(block, "refund", {}), id=new_id())
            claim = seats.claim(block, 2, from_="free", value="sold")
            claimed = list(client.commit(claim, id=new_id()).claimed)
            assert claimed == ["A1", "A2"], f"in block {block}"
