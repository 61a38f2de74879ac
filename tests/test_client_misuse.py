"""What the Python client cannot honour, it refuses."""

import pytest

from harness import seats
from ledgerline import Aborted, Client, Equals


def test_an_empty_list_of_coordinators_does_not_mean_the_environments_cluster(monkeypatch):
    monkeypatch.setenv("LEDGERLINE_URL", "http://127.0.0.1:1")
    for urls in ([], ""):
        with pytest.raises(ValueError, match="URLs"):
            Client(urls)


def test_a_write_that_would_never_be_sent_is_an_error(client):
    ended = client.transact(lambda txn: txn)
    with pytest.raises(RuntimeError, match="has ended"):
        ended.write(seats.put("p", "k", "v"))

    async def body(txn):
        txn.write(seats.put("p", "k", "v"))

    with pytest.raises(TypeError, match="AsyncClient"):
        client.transact(body)
    with pytest.raises(Aborted, match="condition_failed"):
        client.commit(seats.add("p", "n", 1, if_=Equals(7)))


def test_a_token_is_never_sent_in_the_clear():
    with pytest.raises(ValueError, match="https"):
        Client(["https://127.0.0.1:1", "http://127.0.0.1:2"], token="secret")
