# `status` called a restart safe that stopped every sale

**Found by** an independent check of the operator's tools.

**How it showed.** One host of three was cut off from its peers, or its syncs hung, while its API still answered. `status` said "all sound", and `--before-restart` allowed a second host to be stopped. Nothing was sold until that was back.
With one host down and another hung, `status` also exited with 0.

**Cause.** It went by each replica's own standing, which says that its disk can be believed, and not that it is of any use just now.

**Fix.** A leader names its *laggards*: members that have been silent for two seconds, or lack an entry that it logged so long ago. It may be one itself.
Those count neither for a restart nor for the exit code, and the table says "does not keep up". For a restart, a replica must also follow that leader by its own word. `/v1/status` and the console share the rule.

| dropped | why |
|---|---|
| The census's `hears` | It compares with what was *replicated*. When a majority is stuck nothing is, so nobody lags. |
| A bound on the column LAG | A busy group is thousands of entries apart in health, and a quiet one a single entry with a dead disk. |
| Two surveys, a second apart | `/v1/status` would take that long. `--before-restart` does it for leaders of release 0.4, which name no laggards, since an upgrade is a round of restarts. |

**Tests.** `restart_advice` in the simulator's scripts, and [the script](../../testing/defects/status-calls-a-fatal-restart-safe.py).

**Cost.** A node's status has one more field at its end, which release 0.4 skips, and its JSON now always has `is_backfilling`. A fault shows after two to three seconds. A hung disk in a group that writes nothing cannot show.
