"""A read that finds nothing because it asks the wrong thing is rejected, but no right one is."""

import json

import pytest

from steps import on_key, open_account
from test_data import committed

ORDER = {"card": {"ref": "x"}, "total": 7}
ODD = [{"card.ref": "x"}, {"total": {"$gt": 5}}]


def rejected(field):
    return {"outcome": "rejected", "field": field}


def put(driver, partition, **documents):
    ops = (on_key("doc.put", partition, key, body=json.dumps(it)) for key, it in documents.items())
    committed(driver.commit(*ops))


def matching(partition, where):
    return {"op": "doc.scan", "partition": partition, "where": json.dumps(where), "limit": 5}


def entries(account):
    return {"op": "ledger.entries", "account": account, "limit": 5}


@pytest.mark.parametrize("where", ODD, ids=["path", "operator"])
def test_a_path_or_an_operator_is_rejected_unless_a_document_is_like_it(driver, name, where):
    scan = matching(name, where)
    assert driver.call("scan", reads=[scan]) == {"results": []}
    put(driver, name, order=ORDER)
    assert driver.call("scan", reads=[scan]) == rejected("reads[0].where")
    put(driver, name, other={"card.ref": "y", "total": {"$gt": 6}})
    assert driver.call("scan", reads=[scan]) == {"results": []}
    put(driver, name, same=where)
    assert [it["key"] for it in driver.call("scan", reads=[scan])["results"]] == ["same"]


def test_the_entries_of_an_account_that_was_never_opened_are_rejected(driver, name):
    assert driver.call("scan", reads=[entries(name)]) == rejected("reads[0].account")
    committed(driver.commit(open_account(name)))
    assert driver.call("scan", reads=[entries(name)]) == {"results": []}
