"""Pins, and the commands that read whole stores."""

import json
import os
import subprocess
import time

import httpx
import pytest

from harness import BINARY, PATIENCE, dev, eventually, running, seats
from known_issues import StillBroken
from ledgerline import Client


def copy_of(method, call, monkeypatch):
    """Makes the call, and returns a function that sends its request once more."""
    send, sent = httpx.Client.send, []

    def note_and_send(connection, request, **options):
        sent.append(request)
        return send(connection, request, **options)

    with monkeypatch.context() as patch:
        patch.setattr(httpx.Client, "send", note_and_send)
        call()
    it = next(it for it in sent if it.method == method)
    return lambda: httpx.request(method, it.url, content=it.content).raise_for_status()


def test_a_late_copy_of_a_release_spares_the_next_pin(client, monkeypatch):
    client.pin("nightly", seconds=60)
    send_again = copy_of("DELETE", lambda: client.unpin("nightly"), monkeypatch)
    pinned = client.pin("nightly", seconds=60)
    send_again()
    assert client.pin("nightly", seconds=60) == pinned


def test_a_late_copy_of_a_pin_does_not_undo_its_release(client, monkeypatch):
    old = client.read_all().snapshot
    send_again = copy_of("PUT", lambda: client.pin("p", seconds=60, snapshot=old), monkeypatch)
    client.unpin("p")
    send_again()
    if client.pin("p", seconds=60) == old:
        raise StillBroken("a new pin has the released one's snapshot")


def test_a_late_copy_of_a_release_spares_a_pin_of_an_older_snapshot(client, monkeypatch):
    old = client.read_all().snapshot
    send_again = copy_of("DELETE", lambda: client.unpin("older"), monkeypatch)
    client.pin("older", seconds=60, snapshot=old)
    send_again()
    assert client.pin("older", seconds=60) == old


@pytest.mark.parametrize("earlier", ["named a snapshot", "was long ago"])
def test_an_export_as_of_now_begins_again_if_the_interrupted_one(
    earlier, cluster, client, tmp_path
):
    file, note = tmp_path / "seats", tmp_path / "seats.unfinished-export/progress"
    export, old = [BINARY, "export", "seats", "--to", file], client.pin("midnight", seconds=600)
    options = ["--snapshot", old] if earlier == "named a snapshot" else []
    with (
        cluster.paused("seats-0a", "seats-0b", "seats-0c"),
        running(export + options, env=cluster.env),
    ):
        eventually("the export to begin", note.exists)
    if earlier == "was long ago":
        os.utime(note, (time.time() - 1_000,) * 2)
    client.commit(seats.put("gala", "1", "ann"))
    subprocess.run(export, env=cluster.env, check=True)
    assert [json.loads(it)["value"] for it in file.read_text().splitlines()] == ["ann"]


def test_read_prints_a_page_of_a_whole_store(cluster, client):
    client.commit(seats.put("gala", "1", "ann"))
    reads, read = json.dumps({"reads": [seats.rows().json]}), [BINARY, "read", "--file", "-"]
    assert '"ann"' in subprocess.check_output(read, input=reads, env=cluster.env, text=True)


def test_a_pin_from_before_the_cluster_was_secured_is_renewed_and_released(tmp_path):
    home = tmp_path / "cluster"
    with dev(home, keeps_data=True) as cluster, Client(cluster.urls, timeout=PATIENCE) as client:
        pinned = {name: client.pin(name, seconds=600) for name in ("renewed", "released")}
        shortened = client.pin("shortened", seconds=600)
    subprocess.run([BINARY, "rekey", "--cluster", home / "cluster.toml"], check=True)
    token, ca_file = (home / "keys/root.token").read_text(), home / "keys/ca.crt"
    with (
        dev(home) as cluster,
        Client(cluster.urls, token=token, ca_file=ca_file, timeout=PATIENCE) as client,
    ):
        create = [BINARY, "token", "create", "--app", "stranger", "read:seats"]
        other = subprocess.check_output(create, env=cluster.env, text=True).strip()
        with Client(cluster.urls, token=other, ca_file=ca_file, timeout=PATIENCE) as stranger:
            stranger.unpin("renewed")
        assert client.pin("renewed", seconds=600) == pinned["renewed"]
        for name, snapshot in pinned.items():
            client.unpin(name)
            assert client.pin(name, seconds=600) != snapshot
        assert client.pin("shortened", seconds=1) == shortened
        time.sleep(3)
        assert client.pin("shortened", seconds=600) != shortened
