# The fourth fixes after 372662da

Since `8d7ad85c`, the nodes have two fixes for losses with old disks: `1b93b6e4` and `124ae2c6`. Nobody has tried to break them on real processes, and their cost was not measured.
No record of calls was checked against the promises, and the changes to tests have had no review. [Fresh seeds and planted bugs](plants-and-seeds-on-8d7ad85c.md) have their own page.

## Fixes that are not applied

None has had an independent check or a full run of CI.

| patch | for | what has run |
|---|---|---|
| [`lost-checkpoint-costs-the-replica`](../bugs/lost-checkpoint-costs-the-replica.md), [`resumed-leader-leaves-no-leader`](../bugs/resumed-leader-leaves-no-leader.md) | Those bugs. | Together on `8d7ad85c`: the simulator's scripts and 200 seeds. |

## The scripts

All 304 were started once on `8d7ad85c`, five at a time on a busy machine. 275 passed, and seven failed as known issues.
Twelve were not executable, which is mended, and `clients-late-copy-drops-a-pin` could not import the client. Those were not run again.
These nine gave no verdict, and were not traced. The three with wrong clocks may show a new bug.

- `late-word-clears-a-restored-group`: the decision group does not serve.
- `cold-replay-never-ends`: no leader was killed before it had logged the commit.
- `fast-clock-at-first-start`: the cluster could not be formed.
- `fast-clock-expires-outcomes`: the cluster could not be formed.
- `full-follower-memory`: the small disk did not fill.
- `firewall-forgets-idle-links`: the machine is too busy for the connections to fall idle.
- `jam-after-outage`: not done in 180 s.
- `returning-replica-stops-a-sound-shard`: the shard is not healed.
- `retries-outlast-the-surge`: control: the nodes cannot carry the steady load.
- `slow-clock-keeps-outcomes`: the cluster could not be formed.
