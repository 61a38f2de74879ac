# A parked payment was applied twice

**Found by** an independent check of the commit path, which read the code and then staged the scene with kills, pauses and a partition.

**How it showed.** One payment of 100 left a balance of -200. A refund that was applied twice erased a later sale, and the seat was sold again. `status` reported a loss that had not happened.

**Cause.** A new leader that does without a closed decision group adopts that group's parked intents, which takes many turns on a cold cache. It began to ignore the group only after the last.
A finish that came before then ended its intent, while the log went on listing it. The next leader adopted it again. When the group returned, that leader took a commit at a place that it had passed for
a sign of a feed that had gone back, and applied it. Each handler had its own idea of when it could run, and adoption was not a phase at all.

**Fix.**

- Adoption is a phase of its own, and the groups are shut out as it begins. That covers aborts too.
- `Leader::admits` (`crates/participant/src/leader/phase.rs`) says for every message which phases take it. Its match has no wildcard. A group is neither parked nor taken back until all its intents are held.
- An intent that ends before the leader serves stops the node.
- A leader remembers what its table had when it began to serve. A commit whose place and timestamp are both within that is dropped. That protects a log which the bug had already marked.

**What we rejected.**

| option | why not |
|---|---|
| Only move `shut_out` earlier | A group could then be taken back with half of its intents held, and the leader would step down for nothing. |
| Only guard against a second commit | An abort frees a key that the log still lists. Another parked group can take it, and no leader can adopt both. |
| Drop, or halt on, every commit at a place that the table has passed | After `vouch --accept-loss` a group gives out places again, for new and acknowledged commits. The timestamp tells them apart, since a leader's own votes demand a later one. |

**Cost.** One match for each message, and one comparison for each commit. No format or message changes.

**What is left.** A log in which an earlier build has parked two intents for one key, of two closed groups, cannot be adopted until one group is back.
If a group gives out places again after an accepted loss, and such a commit is parked before the shard has heard of any, a successor may take it for one that it has.

**Tests.** The three in `testing/sim/tests/scripted/adoption.rs`, with the planted `commits-while-adopting`, `aborts-while-adopting` and `inherited-commit-applied-again`.
`testing/models/closing.py` took over in one step, and so could not see this. It now replays, logs and adopts in steps of their own, and breaks with either kind of finish.

**The script** still reaches its scene: it lets the group run from the moment that the first intent is adopted until the leader serves. The intent now stays held throughout.
