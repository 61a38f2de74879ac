import os
import resource
import uuid
from contextlib import closing

import pytest

from drivers import BUILD_TOOLS, COMMANDS, driving
from harness import PATIENCE, dev, tool
from ledgerline import Client
from wires import Wires

# The developer's shell may point at a cluster of their own.
for variable in ("URL", "URLS", "CLUSTER", "TOKEN", "CA"):
    os.environ.pop(f"LEDGERLINE_{variable}", None)
# The suite starts processes while gRPC's threads run, and no child of it uses them.
os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
_, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


@pytest.fixture(scope="session", params=COMMANDS)
def language(request):
    if request.param in BUILD_TOOLS:
        tool(BUILD_TOOLS[request.param])
    return request.param


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with dev(tmp_path_factory.mktemp("plain") / "cluster") as cluster:
        yield cluster


@pytest.fixture(scope="session")
def secure_cluster(tmp_path_factory):
    with dev(tmp_path_factory.mktemp("secure") / "cluster", "--secure") as cluster:
        yield cluster


@pytest.fixture(scope="session")
def auditor(cluster):
    """Says what really happened, over connections that no test touches."""
    with Client(cluster.urls, timeout=PATIENCE) as client:
        yield client


@pytest.fixture(scope="session")
def driver(language, cluster):
    with driving(language, cluster) as driver:
        yield driver


@pytest.fixture
def wires(cluster):
    with closing(Wires(cluster.urls)) as wires:
        yield wires


@pytest.fixture
def name():
    """A partition or an account that no other test uses."""
    return uuid.uuid4().hex
