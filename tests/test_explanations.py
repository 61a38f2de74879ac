"""The drill of "Why a checkout is slow" in docs/guide.md: each cause is named from one id."""

import json
import re
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from unittest.mock import ANY

import httpx
import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from harness import BINARY, PATIENCE, Cluster, dev, eventually, tool
from ledgerline import new_id

TRACE = "4bf92f3577b34da6a3ce929d0e0e4736"
CALLER = "00f067aa0ba902b7"
PARENT = f"00-{TRACE}-{CALLER}-01"
SEAT = {"store": "seats", "shard": "seats-0", "partition": "gala/A", "key": "12"}
# While the file FLAG exists, a coordinator's forced writes take 80 ms longer.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void delay(int file) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (access(FLAG, F_OK) || readlink(link, path, sizeof path - 1) < 0) return;
    if (strstr(path, "/decision-")) usleep(80000);
}
int fdatasync(int file) {
    delay(file);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""


def take(key: str = "12") -> dict[str, Any]:
    seat = {"store": "seats", "partition": "gala/A", "key": key}
    return {"op": "kv.put", **seat, "value": "sold", "if": "absent"}


PUT = {"op": "kv.put", "store": "seats", "partition": "gala/A", "key": "12", "value": "x"}
ORDER = {"op": "doc.put", "store": "orders", "partition": "ann", "key": "order", "body": {}}


def call(cluster: Cluster, path: str, body: Any = None, via: int = 0, **headers: str) -> Any:
    trust = ssl.create_default_context(cafile=cluster.env.get("LEDGERLINE_CA"))
    with httpx.Client(headers=headers, timeout=PATIENCE, verify=trust) as http:
        url = f"{cluster.urls[via]}/v1/{path}"
        return (http.post(url, json=body) if body else http.get(url)).json()


def commit(cluster: Cluster, *ops: Any, **fields: Any) -> Any:
    return call(cluster, "transactions", {"ops": ops, **fields})


def explained(cluster: Cluster, id: str, via: int = 0, **headers: str) -> Any:
    return call(cluster, f"transactions/{id}?explain=true", via=via, **headers)


def run(cluster: Cluster, *arguments: str) -> str:
    return subprocess.check_output([BINARY, *arguments], env=cluster.env, text=True)


def summary(cluster: Cluster, id: str) -> str:
    return run(cluster, "explain", id).splitlines()[1]


def step(found: Any, name: str) -> Any:
    return next(it for it in found["explain"]["steps"] if it["step"] == name)


def behind_a_frozen_shard(cluster: Cluster, *senders: dict[str, str]) -> list[Any]:
    """The first holds a seat while it waits for `orders`. The others want that seat."""

    def send(headers: dict[str, str], *ops: Any) -> Any:
        return call(cluster, "transactions", {"ops": ops}, via=0, **headers)

    send(
        {key: value for key, value in senders[0].items() if key != "traceparent"}, take("1"), ORDER
    )
    with ThreadPoolExecutor() as pool, cluster.paused(*cluster.group("orders-0")["members"]):
        holder = pool.submit(send, senders[0], take(), ORDER)
        time.sleep(0.3)
        waiters = [pool.submit(send, it, PUT) for it in senders[1:]]
        return [it.result() for it in (holder, *waiters)]


def test_a_frozen_shard_and_the_key_that_is_held_meanwhile_are_named(cluster: Cluster) -> None:
    holder, waiter = behind_a_frozen_shard(cluster, {}, {})
    assert (holder["reason"], holder["at"]) == (
        "unavailable",
        {"store": "orders", "shard": "orders-0"},
    )
    assert (waiter["reason"], waiter["at"]) == ("busy", SEAT)
    assert "shard orders-0 was silent" in summary(cluster, holder["id"])
    held = f'key "12" of "gala/A" in shard seats-0, which {holder["id"]} held'
    assert f"{held}. No other was in line" in summary(cluster, waiter["id"])

    # Every coordinator says the same, and so does a resend.
    found = [explained(cluster, waiter["id"], via) for via in range(3)]
    assert found == [waiter | {"explain": found[0]["explain"]}] * 3
    assert call(cluster, "transactions", {"id": waiter["id"], "ops": [PUT]}, via=1) == waiter
    steps, total_ms = found[0]["explain"]["steps"], found[0]["explain"]["total_ms"]
    assert [it["step"] for it in steps] == ["forward", "queue", "vote", "timestamp", "log", "tally"]
    assert sum(it["ms"] for it in steps) == pytest.approx(total_ms)
    assert step(found[0], "vote")["ms"] > 1_900

    # The last id leads to the earlier ones, however quick it was.
    retry = commit(cluster, take("13"), retry_of=waiter["id"])
    tries = map(json.loads, run(cluster, "explain", "--json", retry["id"]).splitlines())
    assert [it["id"] for it in tries] == [retry["id"], waiter["id"]]
    assert explained(cluster, new_id())["explain"] is None
    assert "explain" not in call(cluster, f"transactions/{waiter['id']}")


def test_a_shard_that_has_put_a_checkout_in_line_is_not_called_silent(cluster: Cluster) -> None:
    commit(cluster, take("1"), ORDER)
    with ThreadPoolExecutor() as pool, cluster.paused(*cluster.group("orders-0")["members"]):
        pool.submit(commit, cluster, *map(take, map(str, range(2, 2_002))), ORDER)
        eventually("the holder", lambda: call(cluster, "locks")["locks"])
        # These are more than their shard can explain in their time.
        crowd = [
            {"id": new_id(), "ops": [take(str(2 + n))], "timeout_ms": 300} for n in range(2_000)
        ]
        call(cluster, "batch", {"transactions": crowd})
    found = [explained(cluster, it["id"]).get("explain") for it in crowd[::20]]
    said = [it["summary"] for it in found if it]
    assert said and not [it for it in said if "seats-0 was silent" in it]


def test_the_command_names_the_operation_and_whose_ids_it_sees(secure_cluster: Cluster) -> None:
    def send(*ops: Any) -> str:
        root = f"Bearer {secure_cluster.env['LEDGERLINE_TOKEN']}"
        return str(call(secure_cluster, "transactions", {"ops": ops}, authorization=root)["id"])

    send(take("12"))
    refused = send(take("11"), take("12"))
    assert "condition_failed, in ops[1]" in run(secure_cluster, "explain", refused, "--as-app=root")
    monitor = run(secure_cluster, "token", "create", "--app=on-call", "monitor").strip()
    assert "another application" in run(secure_cluster, "explain", refused, "--token", monitor)


def test_a_hot_key_is_named_with_a_buyer_who_held_it(cluster: Cluster) -> None:
    batch = {"transactions": [{"ops": [PUT]}] * 200, "timeout_ms": 20_000}
    results = call(cluster, "batch", batch)["results"]
    last = max((it for it in results if "timestamp" in it), key=lambda it: it["timestamp"])
    said = summary(cluster, last["id"])
    holder = re.search(r'key "12" of "gala/A" in shard seats-0, which (\S+) held', said)
    assert holder and holder[1] in {it["id"] for it in results} - {last["id"]}, said
    in_line = step(explained(cluster, last["id"]), "vote")["waited_for"]["in_line"]
    assert in_line > 10 and f"{in_line} were in line" in said, said


def test_a_slow_disk_is_named(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    flag, library = tmp_path / "is-slow", tmp_path / "slow.so"
    build = [tool("cc"), "-shared", "-fPIC", f'-DFLAG="{flag}"', "-o", library, "-xc", "-", "-ldl"]
    subprocess.run(build, input=SLOW_DISK, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    with dev(tmp_path / "dev-cluster") as cluster:
        commit(cluster, take("1"))
        flag.touch()
        sale = commit(cluster, take())
        flag.unlink()
        said = summary(cluster, sale["id"])
        leader = re.search(r"the disks of decision-.* The leader, (\S+), ", said)
        assert leader and said.count(leader[1]) == 1, said
        waited_for = step(explained(cluster, sale["id"]), "log")["waited_for"]
        assert len(waited_for["nodes"]) >= 2 and waited_for["sync_ms"] >= 80, waited_for


def test_a_key_and_its_holder_are_shown_only_to_who_may_see_them(secure_cluster: Cluster) -> None:
    def token(app: str, *permissions: str) -> dict[str, str]:
        made = run(secure_cluster, "token", "create", "--app", app, *permissions)
        return {"Authorization": f"Bearer {made.strip()}"}

    shop = token("shop", "read:seats", "write:seats", "write:orders")
    rival, blind = token("rival", "read:seats", "write:seats"), token("shop", "write:seats")
    holder, own, rivals, blinds = behind_a_frozen_shard(secure_cluster, shop, shop, rival, blind)

    def waited_for(answer: Any, headers: dict[str, str]) -> Any:
        return step(explained(secure_cluster, answer["id"], 0, **headers), "vote")["waited_for"]

    key = {"groups": ["seats-0"], "partition": "gala/A", "key": "12", "in_line": ANY}
    assert waited_for(own, shop) == key | {"held_by": holder["id"]}
    assert waited_for(rivals, rival) == key
    tenant = token("shop", "read:seats:gala/", "write:seats:gala/")
    assert waited_for(own, tenant) == key
    assert holder["id"] not in str(explained(secure_cluster, own["id"], 0, **tenant))
    assert holder["id"] not in str(explained(secure_cluster, rivals["id"], 0, **rival))
    assert blinds["at"] == {"store": "seats", "shard": "seats-0"}
    shown = str(explained(secure_cluster, own["id"], 0, **blind))
    assert "seats-0" in shown and "gala" not in shown and holder["id"] not in shown
    assert "in_line" not in shown
    assert explained(secure_cluster, own["id"], 0, **rival)["explain"] is None
    assert holder["id"] in run(secure_cluster, "explain", "--as-app", "rival", rivals["id"])


def test_a_malformed_field_is_rejected_and_a_malformed_header_ignored(cluster: Cluster) -> None:
    assert commit(cluster, take(), traceparent="00-1")["field"] == "traceparent"
    assert commit(cluster, take(), retry_of="7")["field"] == "retry_of"
    assert call(cluster, f"transactions/{new_id()}?explain=yes")["field"] == "explain"
    sale = call(cluster, "transactions", {"ops": [take()]}, traceparent="00-1")
    assert sale["outcome"] == "committed"
    assert call(cluster, "batch", {"transactions": [{"ops": [take()]}]})["results"][0]["at"] == SEAT


@contextmanager
def collector(
    is_stuck: bool = False, tls: ssl.SSLContext | None = None
) -> Iterator[tuple[str, list[Any]]]:
    spans: list[Any] = []
    ended = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            if is_stuck:
                ended.wait()
                return
            assert self.path == "/v1/traces"
            body = self.rfile.read(int(self.headers["content-length"]))
            for resource in ExportTraceServiceRequest.FromString(body).resource_spans:
                assert attributes(resource.resource)["service.name"] == "ledgerline"
                spans.extend(span for scope in resource.scope_spans for span in scope.spans)
            self.send_response(200)
            self.send_header("content-length", "0")
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http{'s' if tls else ''}://127.0.0.1:{server.server_port}", spans
        finally:
            ended.set()
            server.shutdown()


def attributes(span: Any) -> dict[str, str]:
    return {it.key: it.value.string_value for it in span.attributes}


def test_sampled_commits_are_exported_within_their_callers_trace(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with collector() as (endpoint, spans):
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", endpoint)
        monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
        with dev(tmp_path / "dev-cluster") as cluster:
            commit(cluster, take("2"))
            commit(cluster, take("3"), traceparent=f"{PARENT[:-2]}00")
            batch = {"transactions": [{"ops": [take("4")]}]}
            batched = call(cluster, "batch", batch, traceparent=PARENT)["results"][0]
            # The command uses a gRPC stream.
            file, streamed = tmp_path / "sale.json", new_id()
            file.write_text(json.dumps({"id": streamed, "ops": [take("5")], "traceparent": PARENT}))
            run(cluster, "send", str(file))
            (refused,) = behind_a_frozen_shard(cluster, {"traceparent": PARENT})
            assert explained(cluster, refused["id"], via=1)["explain"]["traceparent"] == PARENT

            def is_complete() -> bool:
                return any(it.name == "tally" and is_a_step_of(it, refused["id"]) for it in spans)

            def is_a_step_of(step: Any, id: str) -> bool:
                return id in commits() and step.parent_span_id == commits()[id].span_id

            def commits() -> dict[str, Any]:
                return {attributes(it)["ledgerline.id"]: it for it in spans if it.name == "commit"}

            eventually("the spans", lambda: is_complete() and streamed in commits())
    assert commits().keys() == {batched["id"], streamed, refused["id"]}
    assert {it.trace_id.hex() for it in spans} == {TRACE}
    assert {it.parent_span_id.hex() for it in commits().values()} == {CALLER}
    span = commits()[refused["id"]]
    assert (span.status.message, attributes(span)["ledgerline.shard"]) == (
        "unavailable",
        "orders-0",
    )
    vote = next(it for it in spans if it.name == "vote" and is_a_step_of(it, refused["id"]))
    assert "orders-0 was silent" in attributes(vote)["ledgerline.detail"]
    assert "gala" not in str(spans)


@pytest.mark.parametrize("sampler", ["ParentBased_Always_Off", "jaeger_remote"])
def test_spans_go_by_mutual_tls_and_no_samplers_name_exports_every_commit(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, sampler: str
) -> None:
    make = f"{tool('openssl')} req -x509 -newkey rsa:2048 -nodes -days 1"
    signed = "-CA ca.crt -CAkey ca.key -addext subjectAltName=IP:127.0.0.1"
    for name, options in [("ca", ""), ("own", f"{signed} -addext basicConstraints=CA:false")]:
        words = f"{make} -keyout {name}.key -out {name}.crt -subj /CN={name} {options}".split()
        subprocess.run(words, cwd=tmp_path, capture_output=True, check=True)
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tmp_path / "ca.crt")
    tls.load_cert_chain(tmp_path / "own.crt", tmp_path / "own.key")
    tls.verify_mode = ssl.CERT_REQUIRED
    files = {"CERTIFICATE": "ca.crt", "CLIENT_CERTIFICATE": "own.crt", "CLIENT_KEY": "own.key"}
    with collector(tls=tls) as (endpoint, spans):
        for name, file in files.items():
            monkeypatch.setenv(f"OTEL_EXPORTER_OTLP_{name}", str(tmp_path / file))
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", endpoint)
        monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
        monkeypatch.setenv("OTEL_TRACES_SAMPLER", sampler)
        with dev(tmp_path / "dev-cluster") as cluster:
            commit(cluster, take("1"))
            commit(cluster, take("2"), traceparent=PARENT)
            eventually("the span", lambda: any(it.trace_id.hex() == TRACE for it in spans))
    assert {it.trace_id.hex() for it in spans} == {TRACE}


def test_a_collector_that_never_answers_holds_up_no_commit(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with collector(is_stuck=True) as (endpoint, _):
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", endpoint)
        monkeypatch.setenv("OTEL_TRACES_SAMPLER", "always_on")
        monkeypatch.setenv("OTEL_BSP_MAX_QUEUE_SIZE", "16")
        with dev(tmp_path / "dev-cluster") as cluster:
            for first in range(0, 500, 100):
                sales = [{"ops": [take(str(first + it))]} for it in range(100)]
                results = call(cluster, "batch", {"transactions": sales})["results"]
                assert {it["outcome"] for it in results} == {"committed"}
