"""A directory's format is raised before anything newer is written, and a later one is refused."""

import re
import subprocess

import pytest

from harness import BINARY, PATIENCE, ROOT, tool
from saved import files
from saved.check import check, reopen, unpack

ARCHIVE = ROOT / "testing/saved/f7c2f21/killed.tar.xz"
NODE = "seats-0a"
START = [BINARY.resolve(), "node", "--cluster=cluster.toml", f"--name={NODE}"]


def start(cluster, *wrapper):
    """Runs a node that is expected to end by itself."""
    command = [*wrapper, *START, f"--data-dir=data/{NODE}"]
    options = {"capture_output": True, "text": True, "timeout": PATIENCE}
    return subprocess.run(command, cwd=cluster.directory, env=cluster.env, **options)


def contents(directory, pattern="*"):
    return {path: path.read_bytes() for path in directory.glob(pattern)}


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def test_a_node_that_dies_at_each_step_of_raising_its_format_loses_nothing(tmp_path):
    expected, replica = unpack(ARCHIVE, tmp_path), tmp_path / "data" / NODE / "seats-0"
    before = contents(replica, "log-*") | contents(replica, "identity")
    with reopen(BINARY, tmp_path, expected, has_rebooted=True) as cluster:
        for call in ("pwrite", "f(data)?sync", "rename"):
            kill = ["-e", f"inject=/^{call}:error=EIO:signal=KILL", "-P", replica / "identity.new"]
            calls = start(cluster, tool("strace"), "-f", *kill).stderr
            assert "killed by SIGKILL" in calls
            assert contents(replica, "log-*") | contents(replica, "identity") == before
        assert re.search(r"(?s)pwrite.*sync.*rename", calls)
    check(BINARY.resolve(), tmp_path, expected, has_rebooted=True)
    assert files.formats(tmp_path) == {12}


@pytest.mark.parametrize("unknown", [10, 13])
def test_a_format_that_this_build_does_not_read_is_refused_and_left_alone(unknown, tmp_path):
    expected, replica = unpack(ARCHIVE, tmp_path), tmp_path / "data" / NODE / "seats-0"
    identity = bytes([unknown]) + (replica / "identity").read_bytes()[1:-4]
    (replica / "identity").write_bytes(identity + crc32c(identity).to_bytes(4, "little"))
    before = contents(replica)
    with reopen(BINARY, tmp_path, expected, has_rebooted=True) as cluster:
        ended = start(cluster)
    assert ended.returncode == 1
    assert f"format {unknown}, and this build reads only formats 11 to 12" in ended.stderr
    assert contents(replica) == before
