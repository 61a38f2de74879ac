# Healing a shard from its last replica

## The problem

A shard that lost two nodes at once [waited beside idle spares](bugs/two-losses-are-not-healed.md), though its survivor had every sale. An earlier cure gave one silent member to a spare, which joined empty.
If the survivor's disk then failed during the copy, sales were gone that the two silent nodes could have brought back.

## Options

| option | verdict |
|---|---|
| The newcomer joins at once, as before | It loses sales. |
| The survivor names the peer that has the second copy, from its marks or its last leader, and the other is moved | Our first design. But the peer that stays may have an entry that the survivor lacks, if only an election's. It then gives up its files when it returns, and the survivor has the only table. The model breaks it. |
| The same, but that peer keeps its files, and the feeds drop nothing until the copy ends | Sales resume sooner. But that peer cannot found beside a newcomer of a later era, so a lost disk still needs an operator. Only argued. |
| The newcomer inherits the survivor's directory | The survivor would have to close it, and its files are marked with its seat. |
| **The newcomer copies the survivor's table while it is still suspect** | Chosen. No era begins until there are two whole copies. The shard stays down for the length of the copy. |

The rules are in `crates/replica/src/guard/survivor.rs`. The copy is the ordinary one, and the log skips to it only once all has arrived. It promises nothing, so the former holder's files may still replace it.

## Evidence

[The model](../testing/models/survivor.py) holds from each of 395 states of three short logs, and four weaker rules break. It has no terms or messages, and only the survivor's disk is lost.
The scripts in `survivors` lose that disk at sixteen moments of the cure, with either peer a sale behind, and no operator is needed.
Under load, 24 of 24 simulated shards were healed. On real processes with a tiny table, sales resumed after 33.3 s in both of two runs, of which 30 s are the wait for any silent member.

The scripts found two mistakes. Any newcomer gives up on a silent predecessor after 30 s, and then joins on verified answers alone. With the survivor's disk lost and the predecessor just back, it took a floor that nobody had, and could no longer inherit. Such a newcomer now never gives up.
And in the millisecond between its invitation and the founder's first entry, it had the last table but counted as lost, so it could not found and the shard waited. It now may, once the survivor says that it has lost data.
The model has neither timeouts nor standings, and so showed neither.

## What remains

The shard still waits for a node to return, or to be rebuilt, if:

- the survivor lacks a commit that the feeds have dropped. No cure is possible then.
- it has such a commit, but never heard that its entry was replicated. A copy has only what is applied.
- it has rebooted, or most of a decision group has restarted since the shard had a leader.
- the power fails [just as the newcomer accepts its invitation](bugs/power-cut-while-healing-two-losses.md), and takes the survivor's disk. That takes a vouch.
- the newcomer dies during its copy. It is not replaced, because only it can inherit from the former holder.
