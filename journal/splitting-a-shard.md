# Splitting a shard

## The problem

A shard's leader has one core, and a store kept its shards for ever. The plan was *succession*: new shards copy the old, the old is sealed, and the catalog decides.
A shard's slots then never change, so no vote or read has to say which slots it was about. A merge is the same with two parents.

## The seal is in no log

The first design logged `Sealed(try)`, so that later leaders would stay sealed. But a shard can now be refounded from any log that meets its feeds, and a seal is in no feed.
So the seal is only in the leader's memory, and bears its term. A later leader must log a fence in the catalog before it votes. The catalog commits only if that fence
is still the seal's term, and raises it to `Term::RETIRED` in the same entry. That also ends the parent's reads, with no new field in a batch of timestamps.

`testing/models/succession.py` was changed first. It holds in 151,618 states for a split, and in 75,657 for a merge with one transaction. Each of its seven broken variants fails in both.
A run with two transactions in the merge, and an election in either parent, did not finish in 100 s.

## An heir's feed goes on from its parents'

The design had only argued about restored coordinators, and it had a hole. A restored decision group is exposed by the shard that has logged more than its feed. Once the parent's
files are gone, nobody has, and its commits would be reported as aborted.

| option | verdict |
|---|---|
| Keep the parents' last places in the layout | Roll calls, takeovers, refounding and `vouch` would each need a second rule. Not built. |
| Begin the heir's feed at the sum of its parents' ends, plus one | Chosen. The entry that completes a copy claims those places, and the four existing checks do the rest. |

The "plus one" tells a complete copy of an idle parent from an empty log. With two parents, a gap in one could hide a surplus in the other. That needs two separate losses.
Our first mistake: a branch that was sent before the decision group had applied its `Succeed` named a feed of length zero. The heir took its sender for a restored group, and it waited 400 ms for the resend.

## Copying

| option | verdict |
|---|---|
| Hand over the checkpoint's files, and drop the other half later | It copies twice as much, the heirs' logs would not hold what they have, and two parents' layers do not combine. Not built. |
| One snapshot, and then the log since | The log must be kept for the whole copy, and a restart of the source begins it again. Not built. |
| Passes by timestamp | Additions arrive out of timestamp order, and a deletion that expires between passes is never seen. Not built. |
| Stretches of 32 MiB, with the log between them | Chosen. The cursor is a key and a point of the log, so any replica can go on, and followers do the reading. |

A busy counter has more versions than a stretch holds, so a cursor can lie within a key. If that key is deleted and its deletion expires before the next stretch, the heir would
keep the old versions. The scan then makes up a deletion. If no replica has the log since the cursor, the catalog cancels the change, because a table cannot be emptied.

## Stale plans

The design had gateways split waiting plans again. The decision leader does it instead, where the attempt is, so a waiting checkout needs no resend. Gateways do it only for reads.
Retired shards stay in the layout for good, at about 300 bytes each.

## Evidence
