"""The console, in a real browser."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
import pytest
from playwright.sync_api import expect, sync_playwright

from harness import BINARY, PATIENCE, eventually, orders, seats, tool
from ledgerline import ABSENT, Aborted, Client, new_id

MARKUP = "<img src=x onerror=alert(1)>"
expect.set_options(timeout=PATIENCE * 1000)


@pytest.fixture
def page():
    """Fails the test on a script's error, or anything that the page's policy had to block."""
    chromium, complaints = tool("chromium", "chromium-browser", "google-chrome"), []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium)
        page = browser.new_page(ignore_https_errors=True)
        page.on("pageerror", complaints.append)
        page.on("console", lambda it: "Policy" in it.text and complaints.append(it.text))
        yield page
    assert not complaints


def tile(page, name):
    return page.locator("#tiles > div", has_text=name).locator("dd")


def look_up(page, id):
    page.get_by_label("Transaction id").fill(id)
    page.get_by_role("button", name="Look up").click()
    return page.locator("#outcome")


def test_it_shows_the_work_that_is_going_on(cluster, client, page):
    fetched = []
    page.on("request", lambda request: fetched.append(request.url))
    policy = page.goto(cluster.urls[0]).headers["content-security-policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy
    expect(page.locator("#health")).to_have_text("12 of 12 nodes up, 6 of 6 groups led")
    expect(page.locator("#groups .leader")).to_have_count(6)
    expect(tile(page, "Committed")).to_have_text("0")

    def work_is_shown():
        client.commit(seats.put(MARKUP, "1", "ada"))
        with suppress(Aborted):
            client.commit(seats.put(MARKUP, "1", "bob", if_=ABSENT))
        shown = page.inner_text("main")
        tiles = re.search(r"Committed / s\s+[1-9].*Aborted / s\s+[1-9].*p99, ms\s+\d", shown, re.S)
        return tiles and MARKUP in shown and "condition failed" in shown

    eventually("the work to be shown", work_is_shown)
    expect(page.locator("#throughput path.first")).to_have_attribute("d", re.compile("L"))
    expect(page.locator("main img")).to_have_count(0)
    # The rates are of now, not of all time.
    expect(tile(page, "Committed")).to_have_text("0")
    assert all(url.startswith(cluster.urls[0]) for url in fetched)


def test_it_looks_up_an_id(cluster, client, page):
    sale = client.commit(seats.put("A", "1", "ada"))
    with pytest.raises(Aborted) as refusal:
        client.commit(seats.put("A", "1", "bob", if_=ABSENT))
    page.goto(cluster.urls[1])
    expect(look_up(page, sale.id)).to_contain_text(f"committed at {sale.timestamp}")
    expect(look_up(page, refusal.value.id)).to_contain_text("aborted: condition failed, in ops[0]")
    retry = {"ops": [json.loads(seats.put("A", "2", "bob").text)], "retry_of": refusal.value.id}
    retried = httpx.post(f"{cluster.urls[0]}/v1/transactions", json=retry).json()
    expect(look_up(page, retried["id"]).locator("tr").first).to_contain_text("forward")
    page.get_by_role("button", name=refusal.value.id).click()
    expect(page.locator("#outcome")).to_contain_text("aborted: condition failed")
    expect(look_up(page, new_id())).to_contain_text("may still commit")
    expect(look_up(page, MARKUP)).to_contain_text("must be a UUIDv7")


def test_it_says_why_a_checkout_is_stuck(cluster, client, page):
    page.goto(cluster.urls[0])
    id, stopped = new_id(), cluster.group("orders-0")["members"]
    with ThreadPoolExecutor() as pool:
        with cluster.paused(*stopped):
            expect(page.locator("#findings")).to_contain_text(re.compile("No leader.*: orders-0"))
            expect(page.locator("#groups tr").nth(1)).to_contain_text(f"{stopped[0]}: silent")
            # Only now, since the coordinator gives the checkout up within four seconds.
            ops = seats.put("gala/A", "12", "ada", if_=ABSENT), orders.put("ada", "o", {})
            checkout = pool.submit(client.commit, *ops, id=id)
            lock = page.locator("#locks tr", has_text=id)
            expect(lock).to_contain_text(re.compile("in doubt.*seats-0gala/A › 12"))
            rival = pool.submit(client.commit, ops[0])
            expect(page.locator("#locks")).to_contain_text(re.compile("waiting.*gala/A › 12"))
            lock.get_by_role("button").click()
            expect(page.locator("#outcome")).to_contain_text(id)
        # Either may get the seat, since the checkout lets go of it to try again.
        assert [checkout.exception(), rival.exception()].count(None) == 1
    expect(page.locator("#locks")).to_contain_text("Nothing is in doubt")

    cluster.kill(next(name for name, it in cluster.nodes.items() if it["http"] == cluster.urls[0]))
    expect(page.locator("#health")).to_have_text("This coordinator does not answer")


def test_an_incident_that_nobody_watched_is_shown_and_outlasts_a_reload(cluster, client, page):
    history, stopped = (
        f"{cluster.urls[0]}/v1/overview/history",
        cluster.group("orders-0")["members"],
    )
    eventually("a first survey", lambda: httpx.get(history).json())
    client.commit(seats.put("A", "1", "ada"))
    with cluster.paused(*stopped):
        eventually("the incident to be noted", lambda: stopped[0] in httpx.get(history).text)
    for show in (lambda: page.goto(cluster.urls[0]), page.reload):
        show()
        expect(page.locator("#health")).to_have_text("12 of 12 nodes up, 6 of 6 groups led")
        expect(page.locator("#incidents")).to_contain_text(f"Not answering: {', '.join(stopped)}")
        expect(page.locator("#latency path.second")).to_have_attribute("d", re.compile("M"))


def test_a_timers_registrar_is_not_shown_as_an_account(cluster, client):
    hold = seats.set_timer("carts", "1", seats.delete("A", "1"), seconds=600)
    client.commit(hold)

    def hottest_partitions():
        client.commit(seats.cancel_timer("carts", "1"), hold)
        hottest = httpx.get(f"{cluster.urls[0]}/v1/overview").json()["hottest"]
        return [it["partition"] for it in hottest if it["shard"].startswith("orders")]

    assert eventually("the registrar's work", hottest_partitions) == ["(timers' registrar)"]


def test_many_consoles_share_one_survey_a_second(cluster):
    with httpx.Client(base_url=cluster.urls[0]) as http, ThreadPoolExecutor(20) as pool:
        began = time.monotonic()
        surveys = set(pool.map(lambda _: http.get("/v1/overview").json()["survey"], range(500)))
        assert len(surveys) <= 1 + (time.monotonic() - began) / 0.9
        eventually("news", lambda: http.get("/v1/overview").json()["survey"] > max(surveys))


def test_a_secure_cluster_asks_for_a_token(secure_cluster, page):
    def sign_in(token):
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Sign in").click()

    page.goto(secure_cluster.urls[0])
    expect(page.locator("#health")).to_have_text("Not signed in")
    sign_in("wrong")
    expect(page.locator("#sign-in-problem")).not_to_be_empty()
    expect(page.locator("main")).to_be_hidden()
    sign_in(secure_cluster.env["LEDGERLINE_TOKEN"])
    expect(page.locator("#health")).to_contain_text("12 of 12 nodes up")
    page.reload()
    expect(look_up(page, new_id())).to_contain_text("never seen")


def test_another_applications_sale_is_never_said_to_be_undecided(secure_cluster, page):
    def enrol(app, permission):
        command = [BINARY, "token", "create", "--app", app, permission]
        return subprocess.check_output(command, env=secure_cluster.env, text=True).strip()

    def look_up_with(token):
        page.goto(secure_cluster.urls[0])
        page.evaluate("token => sessionStorage.setItem('token', token)", token)
        page.reload()
        return look_up(page, sale.id)

    token, ca_file = enrol("shop", "write:seats"), secure_cluster.env["LEDGERLINE_CA"]
    with Client(secure_cluster.urls, token=token, ca_file=ca_file, timeout=PATIENCE) as shop:
        sale = shop.commit(seats.put("A", "1", "ada"))
    for admin in [secure_cluster.env["LEDGERLINE_TOKEN"], enrol("operator", "admin")]:
        told = look_up_with(admin)
        expect(told).to_be_visible()
        assert f"committed at {sale.timestamp}, for shop" in told.inner_text()
    told = look_up_with(enrol("watcher", "monitor"))
    expect(told).to_contain_text("show only to a token with `admin`")
    expect(told).not_to_contain_text("may still commit")
