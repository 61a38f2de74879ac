import resource

import pytest

from harness import PATIENCE, dev
from ledgerline import Client

# Some tests hold thousands of sockets, and a shell's usual limit is 1,024.
_, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


@pytest.fixture(autouse=True)
def no_other_cluster(monkeypatch):
    """The developer's shell may point at a cluster of their own."""
    for name in ("URL", "URLS", "CLUSTER", "TOKEN", "CA"):
        monkeypatch.delenv(f"LEDGERLINE_{name}", raising=False)


@pytest.fixture
def cluster(tmp_path):
    with dev(tmp_path / "dev-cluster") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.urls, timeout=PATIENCE) as client:
        yield client


@pytest.fixture
def secure_cluster(tmp_path):
    with dev(tmp_path / "dev-cluster", "--secure") as cluster:
        yield cluster
