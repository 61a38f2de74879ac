# `status` exited with 0 though a group had no majority

**How it showed.** A script that trusted the exit code went on restarting hosts in the middle of an outage.

**Cause.** The code said only whether any node had answered.

**Fix.** `status` prints its report as before, and exits with 3 unless every group has a leader and a majority of its replicas answered.
The second condition covers a leader that has not yet noticed that it is alone. `--json` does the same.

**Test.** `mishaps::status_succeeds_only_while_every_group_can_serve`, in `crates/cli/tests/cluster`.

**Cost.** A script that reads the report during an outage, or before `bootstrap`, must accept the code 3.

**An independent check** paused two replicas of a shard, and wiped and restarted two. It got 3 each time. It asked about a halted leader: that does not serve, so it counts as no leader.
