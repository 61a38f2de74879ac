"""The Debian package and the Helm chart, as far as they can be run without installing them."""

import os
import re
import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx
import pytest
import yaml

from harness import BINARY, ROOT, dev, eventually, running, tool

HOSTS = "db1.shop.svc@a,db2.shop.svc@b,db3.shop.svc@c"


def test_the_debian_packages_unit_runs_its_program(tmp_path):
    tool("dpkg-shlibdeps")
    subprocess.run([ROOT / "packaging/debian/build.sh", BINARY, tmp_path], check=True)
    [package] = tmp_path.glob("ledgerline_*.deb")
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path / "root"], check=True)
    unit = (tmp_path / "root/usr/lib/systemd/system/ledgerline@.service").read_text()
    assert "After=time-sync.target" in unit.splitlines()
    program = unit.split("ExecStart=/")[1].split()[0]
    version = subprocess.check_output([tmp_path / "root" / program, "--version"], text=True)
    fields = subprocess.check_output(["dpkg-deb", "--field", package], text=True)
    assert f"Version: {version.split()[1]}\n" in fields
    assert "libc6 (>= " in fields


def render(directory, *options, namespace="shop"):
    init = [BINARY, "init", "--hosts", HOSTS, "--store", "gift_cards:kv:2", "--spares", "1"]
    plan = subprocess.check_output([*init, *options], cwd=directory, text=True)
    return plan, render_file(directory, namespace)


def render_file(directory, namespace="shop"):
    helm = [tool("helm"), "template", "tickets", ROOT / "packaging/helm", "--namespace", namespace]
    helm += ["--set", "image=ledgerline", "--set-file", "cluster=cluster.toml"]
    return subprocess.run(helm, cwd=directory, capture_output=True, text=True)


def of_kind(kind, rendered):
    assert rendered.returncode == 0, rendered.stderr
    found = yaml.safe_load_all(rendered.stdout)
    return {it["metadata"]["name"]: it for it in found if it and it["kind"] == kind}


def argument(container, name):
    return next(it.split("=", 1)[1] for it in container["args"] if it.startswith(f"--{name}="))


def test_the_chart_puts_each_node_in_its_hosts_pod_with_only_its_own_keys(tmp_path):
    plan, rendered = render(tmp_path)
    pods, file = of_kind("StatefulSet", rendered), (tmp_path / "cluster.toml").read_text()
    assert list(pods) == list(of_kind("Service", rendered)) == ["db1", "db2", "db3"]
    assert of_kind("ConfigMap", rendered)["tickets-cluster"]["data"] == {"cluster.toml": file}
    assert of_kind("PodDisruptionBudget", rendered)["tickets"]["spec"]["minAvailable"] == 2
    for (host, pod), zone in zip(pods.items(), "abc", strict=True):
        pod = pod["spec"]["template"]["spec"]
        assert pod["nodeSelector"] == {"topology.kubernetes.io/zone": zone}
        names = [argument(it, "name") for it in pod["containers"]]
        assert f"  {host}.shop.svc: {' '.join(names)}\n" in plan
        secrets = {it["name"]: it["secret"]["items"] for it in pod["volumes"] if "secret" in it}
        for name, container in zip(names, pod["containers"], strict=True):
            mounted = [secrets.get(it["name"], []) for it in container["volumeMounts"]]
            assert [it["key"] for it in sum(mounted, [])] == [f"{name}.crt", f"{name}.key"]
            entry = next(it for it in file.split("\n\n") if f'name = "{name}"' in it)
            port = container["readinessProbe"]["httpGet"]["port"]
            assert f'api = "{host}.shop.svc:{port}"' in entry
            assert "_" not in container["name"]


def test_the_chart_gives_a_coordinator_memory_for_each_of_its_groups(tmp_path):
    _, rendered = render(tmp_path, "--decision-groups", "4")
    pod = of_kind("StatefulSet", rendered)["db1"]["spec"]["template"]["spec"]
    budgets = {argument(it, "name"): int(argument(it, "memory-mib")) for it in pod["containers"]}
    assert budgets.pop("coordinator-0") == 5 * 832
    assert set(budgets.values()) == {2048}


def test_the_chart_sizes_an_added_coordinator_and_allows_for_added_groups(tmp_path):
    with dev(tmp_path / "cluster") as cluster:
        words = "host add 127.0.74.10 --spares 1 --coordinators 1"
        subprocess.run([BINARY, *words.split()], env=cluster.env, check=True)
        text = (cluster.directory / "cluster.toml").read_text()
    text = re.sub(r'(name = "(.*)"\npeer = ")[^:]*', r"\1\2.shop.svc", text)
    (tmp_path / "cluster.toml").write_text(text)
    pods = of_kind("StatefulSet", render_file(tmp_path)).items()
    nodes = {name: pod["spec"]["template"]["spec"]["containers"][0] for name, pod in pods}
    budgets = {name: int(argument(it, "memory-mib")) for name, it in nodes.items()}
    larger = {name: it for name, it in budgets.items() if it != 2048}
    assert larger == {f"coordinator-{number}": 4 * 832 for number in range(4)}


def test_the_chart_refuses_hosts_that_its_services_would_not_answer_for(tmp_path):
    _, rendered = render(tmp_path, namespace="other")
    assert rendered.returncode == 1
    assert "Give `init` hosts like db1.other.svc" in rendered.stderr


def test_the_chart_leaves_out_a_removed_host_even_after_another_has_been_added(tmp_path):
    with dev(tmp_path / "cluster", "--spares", "2") as cluster:
        for words in ("remove spare-0", "add 127.0.74.9 --spares 1 --coordinators 0"):
            subprocess.run([BINARY, "host", *words.split()], env=cluster.env, check=True)
        text = (cluster.directory / "cluster.toml").read_text()
    # Each node gets a host of its own.
    text = re.sub(r'(name = "(.*)"\npeer = ")[^:]*', r"\1\2.shop.svc", text)
    (tmp_path / "cluster.toml").write_text(text)
    rendered = render_file(tmp_path)
    pods = of_kind("StatefulSet", rendered)
    assert [it for it in pods if it.startswith("spare")] == ["spare-1", "spare-2"]
    budget = of_kind("PodDisruptionBudget", rendered)["tickets"]["spec"]
    assert budget["minAvailable"] == len(pods) - 1


def test_a_removal_keeps_the_cluster_files_mode(tmp_path):
    with dev(tmp_path / "cluster", "--spares", "1") as cluster:
        file = cluster.directory / "cluster.toml"
        file.chmod(0o644)
        removal = [BINARY, "host", "remove", "spare-0"]
        subprocess.run(removal, env=cluster.env, check=True, umask=0o077)
        assert file.read_text().endswith("# Removed: spare-0\n")
        assert file.stat().st_mode & 0o777 == 0o644


def test_a_removal_that_another_file_ordered_is_pointed_out_and_noted_by_a_cancel(tmp_path):
    with dev(tmp_path / "cluster", "--spares", "2") as cluster:
        file, copy = cluster.directory / "cluster.toml", tmp_path / "copy.toml"
        copy.write_text(file.read_text())

        def command(*words):
            options = {"env": cluster.env, "check": True, "text": True, "capture_output": True}
            return subprocess.run([BINARY, *words], **options)

        command("host", "remove", "spare-0", "--cluster", copy)
        assert "host remove spare-0" in command("status").stderr
        assert "again: spare-0" in command("host", "remove", "spare-0", "--cancel").stdout
        assert file.read_text().endswith("# Removed: spare-0\n")
        assert not command("status").stderr


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def answers(url):
    # The kubelet checks no certificate either.
    with suppress(httpx.TransportError):
        return httpx.get(url, verify=False).status_code == 200


@pytest.mark.parametrize("options", [[], ["--insecure"]])
def test_a_pods_commands_start_nodes_that_pass_its_liveness_probe(tmp_path, options):
    _, rendered = render(tmp_path, *options)
    # The nodes are to dial nobody but loopback.
    file = tmp_path / "cluster.toml"
    for number in "123":
        file.write_text(file.read_text().replace(f"db{number}.shop.svc", f"127.0.74.{number}"))
    pod = of_kind("StatefulSet", rendered)["db1"]["spec"]["template"]["spec"]
    with ExitStack() as nodes:
        for container in pod["containers"]:
            root = tmp_path / container["name"]
            for mount in container["volumeMounts"]:
                source = tmp_path / mount["name"].split("-")[0].removeprefix("cluster")
                source.mkdir(exist_ok=True)
                place = Path(f"{root}{mount['mountPath']}")
                place.parent.mkdir(parents=True, exist_ok=True)
                place.symlink_to(source)
            command = [BINARY, *(it.replace("=/", f"={root}/") for it in container["args"])]
            command += ["--listen-peer", "127.0.0.1:0", "--listen-api", api := free_address()]
            env = {it["name"]: f"{root}{it['value']}" for it in container["env"]}
            nodes.enter_context(running(command, env=os.environ | env))
            probe = container["livenessProbe"]["httpGet"]
            url = f"{probe['scheme'].lower()}://{api}{probe['path']}"
            eventually(url, lambda url=url: answers(url))
