# Excuses that hid violations

An independent reading of `372662da` named checks that had become looser. Each violation below was planted, and passed the check as it stood.

| since | the planted violation | now |
|---|---|---|
| `635b4a1a` | A restore leaves a payment out of `undone.jsonl`, and lets its cart lapse. | The recorder stops the archiver only once it has reached the clients' last commit. So each later payment of the recorded history must be in that file, and must keep its cart. A backup promises nothing after its instant, and there the file still decides. |
| `d989f9a9` | A timer that needs only the seats holds its keys across the deadline, while the orders wait for an operator. | A try has five seconds only if it needs a group that waits, or has queued behind something that does. Any other has 250 ms. |
| `bc504231` | A shard awaits a decision group that nothing has happened to, and is vouched for. | The faults must give some decision group cause to refuse. A shard between two bids must have that cause, and a harmed and a rebooted disk, at the deadline itself. |
| `db17a330` | The first `bootstrap` fails. | The drills wait until every node answers `/healthz`, and then try once. |

The simulator's are in `false_excuses.rs`, and the recorder's in `plant_changes.go`. The drills' was a wrapper round the program, and is not kept.

**What is still excused.**

- A try's timer is known only by the partitions of its keys. If several timers fit and one needs a group that waits, it has the five seconds.
- The cause to refuse is a majority that has restarted, or stays broken, since the shard last voted for one of that group's commits. The group may have heard the leader later than that.
- A shard that has cause to wait, and is between two bids, still gives its proof up to 2 s late. Nothing can be asked of it sooner.

## The others

| | |
|---|---|
| `c1caa28d` changed the jam's workload | The old case is back beside the new, with its old limit: `floods::the_slowest_shards_serve_a_quarter_of_a_backlog`. No costlier shard was planted. |
| `07978bbb` has `earlier-clients.sh` strip `first_version` | It stays. The changelog of `372662da` tells users to give `f7c2f21`'s command or Rust client a copy without that line, and the drill does just that. To undo the edit would test something that no release has promised. |
| `overruled-era-is-kept` removes two defences | It stays, and `log-admits-an-older-term` and `outline-admits-an-older-term` each remove one. |
| `missed-log-outlasts-its-era` does too | `fetched-batch-outlasts-its-era` already removed the first. `missed-log-ignores-a-founders-term` removes the second. |

Those three planted bugs are caught by unit tests. They show that each rule holds, but not that a cluster needs it while the other stands.

## Review

**An independent check** read these changes and their planted violations, and ran none. Each old check was wrong, and each new one is stricter: it keeps the old conditions of its excuse, and adds to them.
A shard's wait is also still excused in three cases that the list above leaves out.

- One of its replicas says that it is hollow and has lost no data. The faults are not consulted then.
- Any group of coordinators is excused, whether or not the shard needs it.
- No client has heard of a commit of some decision group on that shard. The group's first start then counts as a restart, so the new rule adds nothing in such a run.
