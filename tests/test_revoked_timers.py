"""A timer fires only while some token of its application would allow its operations."""

import subprocess
import time

import pytest

from harness import BINARY, PATIENCE, eventually, orders, seats
from known_issues import StillBroken, known_issue
from ledgerline import Client, new_id

WRITES = ("write:seats", "write:orders")
# Long enough for a token to be revoked.
DELAY_S = 5


def outlasts_its_token(cluster, successors_rights, id_age_s=0, app="shop"):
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


@known_issue("stolen-tokens-timers-fire")
def test_a_stolen_tokens_timer_fails_though_its_application_has_another_token(secure_cluster):
    if outlasts_its_token(secure_cluster, WRITES):
        raise StillBroken("the revoked token's timer wrote an order")
