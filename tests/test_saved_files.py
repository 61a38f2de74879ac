"""The commands read their files as Windows and its editors save them."""

import json
import subprocess
from pathlib import Path

import pytest

from harness import BINARY, ROOT, dev, seats


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with dev(tmp_path_factory.mktemp("files") / "dev-cluster", "--secure") as cluster:
        yield cluster


def run(*words, stdin=b"", env=None):
    ran = subprocess.run([BINARY, *words], input=stdin, env=env, capture_output=True)
    return ran.returncode, (ran.stdout or ran.stderr).decode()


def sale(key):
    body = {"timeout_ms": 60_000, "ops": [seats.put("A", key, "Zoë").json]}
    return json.dumps(body, indent=1, ensure_ascii=False)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_each_file_may_have_a_byte_order_mark_and_windows_line_ends(cluster, tmp_path, encoding):
    def saved(name, text):
        path = tmp_path / name
        path.parent.mkdir(exist_ok=True)
        path.write_text("\ufeff" + text, encoding, newline="\r\n")
        path.chmod(0o600)
        return path

    saved("keys/root.token", cluster.env["LEDGERLINE_TOKEN"] + "\n")
    where = []
    for name in ("cluster", "ca"):
        text = Path(cluster.env[f"LEDGERLINE_{name.upper()}"]).read_text()
        where += [f"--{name}", saved(name, text)]
    assert run("send", saved("sale.json", sale(encoding)), *where)[0] == 0
    reads = saved("reads.json", json.dumps({"reads": [seats.get("A", encoding).json]}))
    assert "Zoë" in run("read", "--file", "-", *where, stdin=reads.read_bytes())[1]
    workload = saved("w.toml", "colour = 1\n" + (ROOT / "workloads/smoke.toml").read_text())
    assert "unknown field `colour`" in run("bench", workload, *where)[1]


@pytest.mark.parametrize("encoding, line", [("cp1252", 9), ("utf-16-le", 1)])
def test_no_other_encoding_is_guessed_at(cluster, encoding, line):
    code, said = run("send", "-", stdin=sale("1").encode(encoding), env=cluster.env)
    assert code == 1 and f"line {line} is not text in UTF-8" in said
