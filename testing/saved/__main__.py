"""Has a release write a set of clusters: python -m testing.saved BINARY testing/saved/RELEASE"""

import argparse
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from . import check, files
from .cluster import STORES, Cluster, Json
from .shop import PERMISSIONS, Shop, reads_of
from .stories import STORIES, Story, open_shop

# The clusters are written on 1 January 2015. So their ids are long past their day, and their
# certificates past their ten years, from the start: the check cannot come to depend on the date.
WRITTEN_S = 1_420_070_400
TRIES = 10


def form(cluster: Cluster, story: Story) -> None:
    cluster.init(story.coordinators, story.spares, story.is_secured)
    cluster.idle = {it for it in cluster.urls if it.startswith("spare")}
    cluster.start(cluster.urls)

    def are_all_up() -> bool:
        nodes = cluster.insist("GET", "/v1/status").raise_for_status().json()["nodes"]
        return all(node["status"] for node in nodes)

    cluster.wait_for("every node", are_all_up)
    cluster.command("bootstrap")
    cluster.wait_until_sound()


def make_tokens(cluster: Cluster) -> Json:
    """The shop's token, and two others with the status that each gets for a read of seats."""
    shop, narrow, revoked = (
        cluster.insist("POST", "/v1/tokens", {"app": app, "permissions": permissions}).json()
        for app, permissions in [
            ("shop", PERMISSIONS),
            ("mailer", ["read:orders"]),
            ("retired", PERMISSIONS),
        ]
    )
    cluster.insist("DELETE", f"/v1/tokens/{revoked['id']}").raise_for_status()
    others = [(narrow["token"], 403), (revoked["token"], 401)]
    return {"token": shop["token"], "other_tokens": others}


def write(binary: Path, directory: Path, story: Story) -> tuple[Shop, Json]:
    with Cluster(binary, directory, WRITTEN_S) as cluster:
        form(cluster, story)
        tokens = make_tokens(cluster) if story.is_secured else {"token": None, "other_tokens": []}
        shop = Shop(cluster, tokens["token"])
        open_shop(shop)
        told = story.tell(shop) or {}
    return shop, {
        **tokens,
        **told,
        "idle": sorted(cluster.idle),
        "saved_s": cluster.now_s(),
        "next_sale": next(shop.sales),
        "incomplete": story.incomplete,
        "witnesses": files.read_witnesses(directory) if story.is_witnessed else None,
    }


def abridge(request: Json) -> Json:
    """Of those that only fill the tables, the id is enough."""
    return request if len(json.dumps(request)) < 100_000 else {"id": request["id"]}


def observe(binary: Path, copy: Path, writer: Shop, expected: Json, story: Story) -> Json:
    """What the release itself finds in a copy. That must agree with what it told its clients."""
    shutil.rmtree(copy / "runtime")
    with check.reopen(binary, copy, expected, story.may_reboot) as cluster:
        cluster.start(cluster.urls)
        replicas = cluster.wait_until_sound()
        shop = Shop(cluster, writer.token)
        outcomes = [shop.ask("GET", f"/v1/transactions/{it['id']}") for it in writer.requests]
        assert all(writer.outcomes.get(it["id"], it) == it for it in outcomes)
        reads = reads_of([op for request in writer.requests for op in request["ops"]])
        replayed = [
            name for name, it in replicas.items() if it["work"].get("shard", {}).get("replayed")
        ]
        return {
            "transactions": list(zip(map(abridge, writer.requests), outcomes, strict=True)),
            "rows": list(zip(reads, shop.read(reads), strict=True)),
            "sales": shop.audit(),
            "replaying_stores": sorted({name.split("-")[0] for name in replayed}),
        }


def pack(directory: Path, archive: Path) -> None:
    names = ["cluster.toml", "expected.json", "data", "keys", "archive"]
    names = [it for it in names if (directory / it).exists()]
    options = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
    compress = "--use-compress-program=xz --threads=1 --lzma2=preset=3,dict=64MiB"
    subprocess.run(["tar", *options, compress, "-cf", archive, "-C", directory, *names], check=True)


def make(binary: Path, story: Story, archive: Path) -> None:
    """Where a kill lands is chance, so it can take several tries to leave commits in every feed."""
    for _ in range(TRIES):
        with tempfile.TemporaryDirectory() as scratch:
            original, copy = Path(scratch, "original"), Path(scratch, "copy")
            original.mkdir()
            shop, expected = write(binary, original, story)
            # These name paths of this machine.
            for record in original.glob("data/*/runtime"):
                shutil.rmtree(record)
            shutil.copytree(original, copy)
            expected |= observe(binary, copy, shop, expected, story)
            if story.has_commits_in_feeds and len(expected["replaying_stores"]) < len(STORES):
                print(f"again: only {expected['replaying_stores']} had commits to replay")
                continue
            (original / "expected.json").write_text(json.dumps(expected))
            return pack(original, archive)
    raise SystemExit(f"gave up on {archive}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the release's `ledgerline`")
    parser.add_argument("out", type=Path, help="where the archives go; those it has are kept")
    parser.add_argument("--only", choices=STORIES, action="append", help="instead of every story")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    arguments.out.mkdir(exist_ok=True)
    for name in arguments.only or STORIES:
        archive = arguments.out / f"{name}.tar.xz"
        if not archive.exists():
            make(binary, STORIES[name], archive)
        with tempfile.TemporaryDirectory() as scratch:
            expected = check.unpack(archive, Path(scratch))
            check.check(binary, Path(scratch), expected, has_rebooted=STORIES[name].may_reboot)
        print(f"{archive}: {archive.stat().st_size:,} bytes, {expected['sales']} sales")


if __name__ == "__main__":
    main()
