"""Has release 0.4 commit claims that list their seats under a name that no later build accepts:
python -m testing.saved.reserved_name BINARY testing/saved/reserved-name.tar.xz"""

import argparse
import json
import shutil
import tempfile
from pathlib import Path

from .__main__ import WRITTEN_S, form, pack
from .cluster import Cluster, Json
from .shop import Shop, doc, kv
from .stories import Story, stopped

NAME = "$serde_json::private::RawValue"


def claim(shop: Shop, verb: str, key: str, body: Json) -> Json:
    seats = {"op": "kv.claim", "store": "seats", "partition": "gala", "count": 2, "from": "free"}
    seats |= {"value": key, "list_in": {"op": 1, "field": NAME}}
    outcome = shop.decide([seats, doc(verb, "gala", key, body=body)])
    return body | {NAME: outcome["claimed"]}


def write(binary: Path, directory: Path) -> Json:
    """The archive's first base has one order, and its log the others. Its second base has all."""
    with Cluster(binary, directory, WRITTEN_S) as cluster:
        form(cluster, Story(stopped))
        shop = Shop(cluster, None)
        shop.ask("GET", "/v1/changes")
        shop.commit([kv("put", "gala", f"A-{it}", value="free") for it in range(10)])
        orders = {"in the base": claim(shop, "put", "in the base", {"total": 90})}
        cluster.command("backup", "--to=archive")
        instant = shop.commit([kv("put", "gala", "state", value="on sale")])
        orders["put"] = claim(shop, "put", "put", {})
        orders["patched"] = claim(shop, "patch", "patched", {"total": 45})
        cluster.command("backup", "--to=archive")
        stopped(shop)
        return {"orders": orders, "instant": instant, "token": None}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("out", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        directory = Path(scratch)
        expected = write(arguments.binary.resolve(), directory)
        (directory / "expected.json").write_text(json.dumps(expected))
        # These name paths of this machine.
        for record in directory.glob("data/*/runtime"):
            shutil.rmtree(record)
        pack(directory, arguments.out)


if __name__ == "__main__":
    main()
