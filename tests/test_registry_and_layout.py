"""Answers that depend on a coordinator's copy of the tokens or of the layout."""

from concurrent.futures import ThreadPoolExecutor
from ssl import create_default_context

import httpx

from harness import PATIENCE, payments


def test_entries_keep_their_applications_names_after_revocations_side_by_side(secure_cluster):
    env, apps = secure_cluster.env, [f"kiosk-{n:02}" for n in range(32)]
    tls = create_default_context(cafile=env["LEDGERLINE_CA"])

    def call(method, path, body=None, token=env["LEDGERLINE_TOKEN"]):
        url, headers = secure_cluster.urls[0] + path, {"Authorization": f"Bearer {token}"}
        answer = httpx.request(
            method, url, json=body, headers=headers, verify=tls, timeout=PATIENCE
        )
        return answer.raise_for_status().json()

    def sell(app):
        made = call("POST", "/v1/tokens", {"app": app, "permissions": ["write:payments"]})
        sale = {"ops": [payments.transfer("ann", "gala", 1, memo=app).json]}
        call("POST", "/v1/transactions", sale, made["token"])
        return made["id"]

    accounts = [payments.open(it, overdraft=True).json for it in ("ann", "gala")]
    call("POST", "/v1/transactions", {"ops": accounts})
    with ThreadPoolExecutor(len(apps)) as pool:
        ids = list(pool.map(sell, apps))
        list(pool.map(lambda id: call("DELETE", f"/v1/tokens/{id}"), ids))
    [page] = call("POST", "/v1/reads", {"reads": [payments.entries("gala").json]})["results"]
    assert sorted(it["app"] for it in page["items"]) == apps


def test_the_feed_denies_a_store_only_once_the_catalog_has_confirmed_that(cluster):
    def status():
        return httpx.get(f"{cluster.urls[0]}/v1/changes?stores=gifts", timeout=PATIENCE).status_code

    assert status() == 400
    with cluster.paused("coordinator-1", "coordinator-2"):
        assert status() in (503, 504)
