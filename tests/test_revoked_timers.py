"""A timer fires only while its application may still do that, and its own token is not stolen."""

import os
import pty
import ssl
import subprocess
import time

import httpx
import pytest

from harness import BINARY, PATIENCE, dev, eventually, orders, seats
from known_issues import StillBroken, known_issue
from ledgerline import Client, new_id

WRITES = ("write:seats", "write:orders")
# Long enough for a token to be revoked.
DELAY_S = 5


def outlasts_its_token(cluster, successors_rights, id_age_s=0, app="shop", revoke=None):
    def token(*words):
        return subprocess.check_output([BINARY, "token", *words], env=cluster.env, text=True)

    def connect(secret):
        return Client(cluster.urls, token=secret.strip(), ca_file=keys / "ca.crt", timeout=PATIENCE)

    def has_ended():
        timer = root.read(seats.timer("eve", "t"))
        return not timer or timer.failure

    keys = cluster.directory / "keys"
    first = token("create", "--app", app, *WRITES)
    (listed,) = (it for it in token("list").splitlines() if WRITES[0] in it)
    token("create", "--app", app, *successors_rights)
    with connect((keys / "root.token").read_text()) as root, connect(first) as shop:
        id = new_id()
        time.sleep(id_age_s)
        shop.commit(seats.set_timer("eve", "t", orders.put("eve", "1", {}), seconds=DELAY_S), id=id)
        if revoke:
            revoke(listed.split()[0])
        else:
            token("revoke", listed.split()[0])
        if root.read(orders.get("eve", "1")):
            pytest.skip("on this busy machine the timer was due before the revocation had ended")
        eventually("the timer's end", has_ended)
        timer, order = root.read_all(seats.timer("eve", "t"), orders.get("eve", "1"))
        assert bool(timer) != bool(order)
        return bool(order)


@pytest.mark.parametrize("id_age_s", [0, 2])
def test_a_timer_fails_once_its_application_has_lost_a_right_that_it_needs(
    secure_cluster, id_age_s
):
    assert not outlasts_its_token(secure_cluster, WRITES[:1], id_age_s)


@pytest.mark.parametrize("id_age_s", [0, 2])
def test_a_timer_outlasts_the_replacement_of_its_token(secure_cluster, id_age_s):
    assert outlasts_its_token(secure_cluster, WRITES, id_age_s)


def test_a_token_that_is_named_root_does_not_pass_for_the_root_token(secure_cluster):
    assert not outlasts_its_token(secure_cluster, WRITES[:1], app="root")


def run(cluster, *words, **options):
    command = [BINARY, *words]
    return subprocess.run(command, env=cluster.env, capture_output=True, text=True, **options)


def test_a_stolen_tokens_timer_fails_though_its_application_has_another_token(secure_cluster):
    def revoke(id):
        run(secure_cluster, "token", "revoke", "--stolen", id, check=True)

    assert not outlasts_its_token(secure_cluster, WRITES, revoke=revoke)


def test_a_plain_revocation_says_how_to_stop_the_timers_afterwards(secure_cluster):
    def revoke(id):
        for wrong, complaint in [(id, "revoke it first"), (id[1:], "16 hexadecimal digits")]:
            refusal = run(secure_cluster, "token", "stop-timers", wrong)
            assert refusal.returncode and complaint in refusal.stderr
        advice = run(secure_cluster, "token", "revoke", id, check=True).stderr
        run(secure_cluster, *advice.split("`")[1].split()[1:], check=True)

    assert not outlasts_its_token(secure_cluster, WRITES, revoke=revoke)


@pytest.mark.parametrize(("typed", "fires"), [(b"\ny\n", False), (b"n\n", True)])
def test_an_operator_at_a_terminal_must_say_whether_it_was_stolen(secure_cluster, typed, fires):
    def revoke(id):
        keyboard, terminal = pty.openpty()
        os.write(keyboard, typed)
        command, env = [BINARY, "token", "revoke", id], secure_cluster.env
        subprocess.run(command, env=env, stdin=terminal, stdout=terminal, timeout=PATIENCE)
        assert b"Was it stolen?" in os.read(keyboard, 4096)
        os.close(terminal)
        os.close(keyboard)

    assert outlasts_its_token(secure_cluster, WRITES, revoke=revoke) == fires


def test_a_restore_to_before_the_theft_was_known_stops_only_the_thiefs_timer(tmp_path):
    def connect(cluster, secret=None):
        keys = cluster.directory / "keys"
        secret = (secret or (keys / "root.token").read_text()).strip()
        return Client(cluster.urls, token=secret, ca_file=keys / "ca.crt", timeout=PATIENCE)

    place, ids = str(tmp_path / "archive"), {}
    with dev(tmp_path / "old", "--secure", "--archive", place) as old:
        for flag in ("stolen", "replaced", "kept"):
            created = run(old, "token", "create", "--app", "shop", *WRITES, check=True)
            ids[flag] = created.stderr.split()[-1].rstrip(":")
            with connect(old, created.stdout) as shop:
                order = orders.put(flag, "1", {})
                last = shop.commit(seats.set_timer(flag, "t", order, seconds=2 * DELAY_S))
        for flag in ("stolen", "replaced"):
            run(old, "token", "revoke", f"--{flag}", ids[flag], check=True)
        run(old, "backup", "--to", place, check=True)
    restoring = ["--restore-from", place, "--at", last.timestamp]
    with dev(tmp_path / "new", "--secure", *restoring) as new, connect(new) as root:
        eventually("the cart's lapse", lambda: root.read(orders.get("replaced", "1")))
        eventually("the last lapse", lambda: root.read(orders.get("kept", "1")))
        eventually("its failure", lambda: root.read(seats.timer("stolen", "t")).failure)
        assert not root.read(orders.get("stolen", "1"))


def created(cluster):
    """A new token's id and secret."""
    result = run(cluster, "token", "create", "--app", "shop", *WRITES, check=True)
    return result.stderr.split()[-1].rstrip(":"), result.stdout.strip()


def test_a_mistyped_id_is_refused_and_a_revoked_one_is_taken(secure_cluster):
    def revoke(id):
        run(secure_cluster, "token", "revoke", id, check=True)
        run(secure_cluster, "token", "revoke", "--stolen", id, check=True)

    assert not outlasts_its_token(secure_cluster, WRITES, revoke=revoke)
    mistyped = os.urandom(8).hex()
    for command in (["stop-timers"], ["revoke", "--stolen"]):
        refusal = run(secure_cluster, "token", *command, mistyped)
        assert refusal.returncode and "not among the revoked" in refusal.stderr
    run(secure_cluster, "token", "stop-timers", "--unlisted", mistyped, check=True)


def test_the_answer_to_a_revocation_names_the_request_that_stops_its_timers(secure_cluster):
    keys = secure_cluster.directory / "keys"
    headers = {"Authorization": f"Bearer {(keys / 'root.token').read_text().strip()}"}
    trust = ssl.create_default_context(cafile=keys / "ca.crt")

    def delete(path):
        url = secure_cluster.urls[0] + path
        return httpx.delete(url, headers=headers, verify=trust, timeout=PATIENCE).raise_for_status()

    def revoke(id):
        delete(delete(f"/v1/tokens/{id}").json()["warning"].split()[-1])

    assert not outlasts_its_token(secure_cluster, WRITES, revoke=revoke)


def test_a_replay_does_not_set_a_thiefs_timer_again(tmp_path):
    place, ids = str(tmp_path / "archive"), {}
    with dev(tmp_path / "old", "--secure", "--archive", place) as old:
        ca_file = old.directory / "keys/ca.crt"
        for flag in ("stolen", "replaced"):
            ids[flag], secret = created(old)
            with Client(old.urls, token=secret, ca_file=ca_file, timeout=PATIENCE) as shop:
                if flag == "stolen":
                    instant = shop.commit(seats.put("gala", "1", "free")).timestamp
                shop.commit(seats.set_timer(flag, "t", orders.put(flag, "1", {}), seconds=3_600))
            run(old, "token", "revoke", f"--{flag}", ids[flag], check=True)
        run(old, "backup", "--to", place, check=True)
    with dev(tmp_path / "new", "--secure", "--restore-from", place, "--at", instant) as new:
        lines = (new.directory / "undone.jsonl").read_text().splitlines()
        bodies = ['{"ops":' + line[line.index("[") :] for line in lines]
        thiefs, honest = (run(new, "send", "-", input=body) for body in bodies)
        assert thiefs.returncode == 1 and "stolen_token" in thiefs.stderr
        assert ids["stolen"] in lines[0] and honest.returncode == 0


@known_issue("replay-resends-a-thiefs-commits")
def test_a_replay_holds_back_a_thiefs_other_commits_too(tmp_path):
    place = str(tmp_path / "archive")
    with dev(tmp_path / "old", "--secure", "--archive", place) as old:
        ca_file, (id, secret) = old.directory / "keys/ca.crt", created(old)
        with Client(old.urls, token=secret, ca_file=ca_file, timeout=PATIENCE) as thief:
            instant = thief.commit(seats.put("gala", "1", "free")).timestamp
            thief.commit(seats.put("gala", "1", "eve"))
        run(old, "token", "revoke", "--stolen", id, check=True)
        run(old, "backup", "--to", place, check=True)
    with dev(tmp_path / "new", "--secure", "--restore-from", place, "--at", instant) as new:
        (line,) = (new.directory / "undone.jsonl").read_text().splitlines()
        sent = run(new, "send", "-", input='{"ops":' + line[line.index("[") :])
        if sent.returncode == 0:
            raise StillBroken("the thief has the seat again")
        assert "stolen_token" in sent.stderr
