"""A read that may have asked the wrong thing keeps its empty page, and the client says so."""

import json

import pytest

from drivers import driving
from steps import on_key
from test_data import committed

ORDER = {"card": {"ref": "x"}, "total": 7}


@pytest.mark.parametrize("field", ["where", "account"])
def test_the_page_is_empty_and_the_warning_is_logged(language, cluster, name, field, capfd):
    scan = {
        "where": {"op": "doc.scan", "partition": name, "where": json.dumps({"card.ref": "x"})},
        "account": {"op": "ledger.entries", "account": name},
    }[field]
    with driving(language, cluster) as driver:
        committed(driver.commit(on_key("doc.put", name, "order", body=json.dumps(ORDER))))
        assert driver.call("scan", reads=[scan | {"limit": 5}]) == {"results": []}
    assert f"ledgerline: reads[0].{field}: " in capfd.readouterr().err
