"""What `ledgerline status` says when it cannot see everything, and before a restart."""

import re
import shutil
import subprocess

from harness import BINARY, eventually, running


def status(cluster, *words):
    command = [BINARY, "status", *words]
    return subprocess.run(command, env=cluster.env, capture_output=True, text=True)


def test_a_refused_token_is_not_taken_for_a_lost_majority(secure_cluster):
    cluster, name = secure_cluster, "seats-0c"
    file, keys = cluster.directory / "cluster.toml", cluster.directory / "keys"
    # The first round of a change of keys has reached one node.
    old_keys = keys.rename(keys.with_name("old-keys"))
    subprocess.run([BINARY, "rekey"], env=cluster.env, check=True, capture_output=True)
    both = (old_keys / "nodes-ca.crt").read_text() + (keys / "nodes-ca.crt").read_text()
    file.write_text(file.read_text().replace((keys / "nodes-ca.crt").read_text(), both))
    (keys / "ca.crt").write_text(both)
    cluster.env["LEDGERLINE_TOKEN"] = (keys / "root.token").read_text().strip()
    cluster.kill(name)
    env = cluster.env | {"LEDGERLINE_RUNTIME_DIR": str(cluster.directory)}
    start = [old_keys if word == str(keys) else word for word in cluster.nodes[name]["command"]]
    with running(start, env=env):

        def report():
            said = status(cluster).stdout
            return "11 nodes are up but refuse this token" in said and said

        said = eventually("a report", report)
    assert "coordinator-0 refuses this token" in said
    assert "no majority" not in said and "ledgerline vouch" not in said


def test_a_restart_is_safe_only_if_every_group_keeps_a_sound_majority(cluster):
    def check(names):
        return status(cluster, "--before-restart", names)

    eventually("safety", lambda: check("seats-0a,coordinator-1").returncode == 0)
    assert check("seats-0a,seats-0b").returncode == 5
    assert check("127.0.0.1").returncode == 5
    assert re.search(r"127.0.0.1 .* NO: \S+ would be left with 0 of the 2", status(cluster).stdout)
    assert check("nobody").returncode == 1

    cluster.kill("seats-0c")
    refusal = check("seats-0a")
    assert refusal.returncode == 5 and "seats-0 would be left with 1" in refusal.stdout
    eventually("safety", lambda: check("seats-0c,orders-0a").returncode == 0)

    cluster.kill("coordinator-0", "coordinator-1")
    assert check("orders-0a").returncode == 5


def test_after_a_power_cut_in_a_change_of_keys_each_root_token_vouches_for_its_nodes(
    secure_cluster,
):
    cluster = secure_cluster
    file, keys = cluster.directory / "cluster.toml", cluster.directory / "keys"
    old_file = shutil.copy(file, file.with_name("old.toml"))
    old_keys = keys.rename(keys.with_name("old-keys"))
    subprocess.run([BINARY, "rekey"], env=cluster.env, check=True, capture_output=True)
    old, new = ((it / "nodes-ca.crt").read_text() for it in (old_keys, keys))
    file.write_text(file.read_text().replace(new, old + new))
    (keys / "ca.crt").write_text(old + new)
    cluster.kill("coordinator-0", "coordinator-1", "coordinator-2")
    (after_the_reboot := cluster.directory / "run").mkdir(mode=0o700)

    def reboot(name, own_file):
        swaps = {str(keys): old_keys, str(file): own_file}
        start = [swaps.get(word, word) for word in cluster.nodes[name]["command"]]
        return running(start, env=cluster.env | {"LEDGERLINE_RUNTIME_DIR": str(after_the_reboot)})

    def use(keys):
        cluster.env["LEDGERLINE_TOKEN"] = (keys / "root.token").read_text().strip()

    def vouch():
        command = [BINARY, "vouch", "--rebooted", "--yes", "--even-if-torn"]
        return subprocess.run(command, env=cluster.env, capture_output=True, text=True)

    def advises_the_vouch():
        return re.search("catalog waits: .*vouch --rebooted", status(cluster).stdout)

    def sells_after_both_vouches():
        for own in (keys, old_keys):
            use(own)
            vouch()
        sale = b'{"ops":[{"op":"kv.delete","store":"seats","partition":"gala","key":"1"}]}'
        return subprocess.run([BINARY, "send", "-"], input=sale, env=cluster.env).returncode == 0

    use(old_keys)
    eventually("the cut", lambda: "9 of 12 nodes answered" in status(cluster).stdout)
    with reboot("coordinator-0", old_file), reboot("coordinator-1", file):
        eventually("the advice", advises_the_vouch)
        hint = "refuse this token: coordinator-1. During a change of keys"
        eventually("the hint", lambda: hint in vouch().stderr)
        eventually("a sale", sells_after_both_vouches)
