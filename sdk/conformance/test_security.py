"""What every client does with TLS and tokens."""

import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from drivers import driving, finish
from harness import BINARY, PATIENCE, eventually, seats, tool
from ledgerline import Client, Rejected
from steps import add, on_key, transfer
from streams import StreamRelay
from wires import Wires


def ledgerline(cluster, *arguments):
    return subprocess.check_output([BINARY, *arguments], env=cluster.env, text=True).strip()


def client_of(cluster, urls, token):
    return Client(urls, token=token, ca_file=cluster.env["LEDGERLINE_CA"], timeout=PATIENCE)


def takes(cluster, url, token):
    try:
        with client_of(cluster, url, token) as client:
            client.read(seats.get("any", "key"))
    except Rejected:
        return False
    return True


@pytest.fixture
def token(secure_cluster, name):
    token = ledgerline(
        secure_cluster, "token", "create", "--app", name, "read:seats", "write:seats"
    )
    for url in secure_cluster.urls:
        eventually("the token to be known", lambda url=url: takes(secure_cluster, url, token))
    return token


def revoke(cluster, token, app):
    [line] = [it for it in ledgerline(cluster, "token", "list").splitlines() if app in it]
    ledgerline(cluster, "token", "revoke", line.split()[0])
    for url in cluster.urls:
        eventually("the token to be refused", lambda url=url: not takes(cluster, url, token))


def test_a_token_does_what_it_may_and_no_more(language, secure_cluster, token, name):
    with driving(language, secure_cluster, TOKEN=token) as driver:
        assert driver.commit(transfer("a", "b", 1))["outcome"] == "rejected"
        assert driver.commit(add(name, "n", 1))["outcome"] == "committed"
        assert driver.read(on_key("kv.get", name, "n"))[0]["counter"] == "1"


def test_a_revoked_token_is_rejected(language, secure_cluster, token, name):
    revoke(secure_cluster, token, name)
    with driving(language, secure_cluster, TOKEN=token) as driver:
        assert driver.call("read", reads=[]) == {"outcome": "rejected", "field": "token"}


def test_a_rejected_resend_is_unknown_since_the_first_send_may_have_committed(
    language, secure_cluster, token, name
):
    with (
        closing(Wires(secure_cluster.urls)) as wires,
        driving(language, secure_cluster, wires.urls, TOKEN=token) as driver,
        client_of(secure_cluster, secure_cluster.urls, token) as auditor,
    ):
        id = driver.new_id()
        # This opens the very connection that the commit will take.
        driver.call("lookup", id=id)
        wires.lose_answers()
        commit = driver.start("commit", ops=[add(name, "n", 1)], id=id)
        eventually("the commit", lambda: auditor.read(seats.get(name, "n")))
        revoke(secure_cluster, token, name)
        wires.mend()
        assert finish(commit)["outcome"] == "unknown"


def blames_the_certificate(driver):
    answer = driver.call("read", reads=[], timeout_ms=300)
    assert answer.get("outcome") == "unavailable"
    return any(words in answer["detail"].lower() for words in ("certific", "subject alternative"))


def test_a_certificate_of_another_authority_is_refused(language, secure_cluster, tmp_path):
    init = [BINARY, "init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--store", "seats:kv:1"]
    subprocess.run(init, cwd=tmp_path, check=True, capture_output=True)
    with driving(language, secure_cluster, CA=str(tmp_path / "keys/ca.crt")) as driver:
        eventually("the certificate's error", lambda: blames_the_certificate(driver))


def test_a_certificate_for_another_host_is_refused(language, secure_cluster):
    if language == "rust":
        pytest.skip("it checks the node's name instead")
    with (
        closing(Wires(secure_cluster.urls, host="127.0.0.2")) as wires,
        driving(language, secure_cluster, wires.urls) as driver,
    ):
        eventually("the certificate's error", lambda: blames_the_certificate(driver))


def test_a_store_node_on_a_coordinators_host_is_refused(language, secure_cluster):
    urls = [it["http"] for it in secure_cluster.nodes.values() if it["role"] == "store"][:3]
    # With it, only the client's own check of the name stands in the way.
    both = str(secure_cluster.directory / "keys/nodes-ca.crt")
    with (
        closing(Wires(urls)) as wires,
        driving(language, secure_cluster, wires.urls, CA=both) as driver,
    ):
        eventually("the certificate's error", lambda: blames_the_certificate(driver))


def test_a_proxy_is_trusted_by_its_host_name_and_an_intermediate(language, cluster, tmp_path):
    if language in ("rust", "python"):
        pytest.skip("one wants a node's own certificate, and the other speaks HTTP")

    def issue(name, extension, issuer=None):
        words = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
        words += f" -keyout {name}.key -out {name}.crt -config /dev/null -addext {extension}"
        words += f" -CA {issuer}.crt -CAkey {issuer}.key" if issuer else ""
        subprocess.run([tool("openssl"), *words.split()], cwd=tmp_path, check=True)
        return [(tmp_path / f"{name}.{kind}").read_bytes() for kind in ("key", "crt")]

    issue("root", "basicConstraints=critical,CA:true")
    issue("middle", "basicConstraints=critical,CA:true", "root")
    key_and_chain = issue("proxy", "subjectAltName=DNS:localhost", "middle")
    with (
        closing(StreamRelay(cluster.urls[0], key_and_chain)) as proxy,
        driving(language, cluster, URLS="", URL=proxy.url, CA=f"{tmp_path}/middle.crt") as driver,
    ):
        assert driver.read() == []
        assert proxy.probes > 0


def test_a_token_is_never_sent_in_the_clear(language, cluster, wires, token):
    with driving(language, cluster, wires.urls, TOKEN=token) as driver:
        answer = driver.call("read", reads=[], timeout_ms=1000)
    # HTTP/2 compresses headers, so the bytes prove nothing of a client that connects with it.
    # Rust's does connect, and leaves the token out.
    assert token.encode() not in wires.heard
    assert answer == {"outcome": "exited"} or language == "rust"


def test_an_authority_that_was_saved_with_a_byte_order_mark_is_trusted(
    language, secure_cluster, token, name, tmp_path
):
    saved = tmp_path / "ca.crt"
    marked = "\ufeff\n\ufeff" + Path(secure_cluster.env["LEDGERLINE_CA"]).read_text()
    saved.write_text(marked, "utf-8", newline="\r\n")
    with driving(language, secure_cluster, TOKEN=token, CA=str(saved)) as driver:
        assert driver.commit(add(name, "n", 1))["outcome"] == "committed"


def test_without_an_authority_a_client_trusts_what_its_process_does(language, secure_cluster):
    if language in ("rust", "java"):
        pytest.skip("no variable gives it an authority")
    variable = "NODE_EXTRA_CA_CERTS" if language == "typescript" else "SSL_CERT_FILE"
    prefix = ["env", "-u", "LEDGERLINE_CA", f"{variable}={secure_cluster.env['LEDGERLINE_CA']}"]
    with driving(language, secure_cluster, prefix=prefix) as driver:
        assert driver.read() == []


def test_an_authority_that_was_saved_in_utf_16_is_trusted(language, secure_cluster, tmp_path):
    if language == "rust":
        pytest.skip("it takes the authority's text, and not its file")
    saved = tmp_path / "ca.crt"
    text = Path(secure_cluster.env["LEDGERLINE_CA"]).read_text()
    saved.write_text(text, "utf-16", newline="\r\n")
    with driving(language, secure_cluster, CA=str(saved)) as driver:
        assert driver.read() == []
