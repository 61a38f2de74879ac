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

## Pacing

The first version copied as fast as it could. `testing/drills/split.py` showed what that costs where shards share machines. It ran on a cluster that f7c2f21 had made, with 15,000 checkouts a second.
All nodes and the generator shared six cores, and the disk was busy with other work. So these are single, noisy runs, and not an alternated comparison.

| copy | p99 of the 10 s phases before | p99 of those with a change | longest wait | split of payments |
|---|---|---|---|---|
| Unpaced | 18, 23 ms | 132, 160, 256, 227 ms | 785 ms | 3.8 s for 83 MiB on disk |
| 12 MB/s for each heir | 49, 30 ms | 48, 58, 50, 76, 471, 43, 65 ms | 747 ms | 14.1 s for 95 MiB |
| The same again | 33, 20 ms | 54, 53, 211, 39, 159, 128, 99, 48, 36, 49 ms | 404 ms | 14.2 s for 95 MiB |

Nobody gave up, and every audit passed. We did not find the cause of the worst phases. The one of 471 ms had no switch in it. Pacing is on, since it halves the usual p99 of a copy. An idle parent is copied unpaced after 10 s.
In eight unpaced switches, the catalog took 22 to 137 ms from sealing to committing. Nothing here was measured at the peak, or on a large table.

An earlier run was lost: f7c2f21's own benchmark panicked in its report, because it takes a group's number for its position in `/v1/status`. That answer now has an `id` for each.

## Stale plans

The design had gateways split waiting plans again. The decision leader does it instead, where the attempt is, so a waiting checkout needs no resend. Gateways do it only for reads.
Retired shards stay in the layout for good, at about 300 bytes each.

## Evidence

**The `split` story.** Two of its first 284 runs failed, both because a replica that was closed left an archiver's request unanswered. After that fix, 472 runs passed, of which 269 had fresh seeds.
Half of the seeds are archived and restored across their changes, and in a third the members change hands too. No seed combines such moves with harmed disks.

Three of 810 later runs failed, none with a wrong answer.

| seed | fault | fix |
|---|---|---|
| 880201000131 | An heir's leader had been deposed without knowing. Its successor completed the copy, and an heir fences nobody until the decision. So the old leader's takeover was let through, and reported 38 commits as lost. | A leader has its followers confirm it before it comes into its slots. That adds a round trip within the heir to each switch. |
| 880201000260 | A parent's leader that was elected after the decision kept a read that it could never answer. | It drops its requests. |
| 880201000275 | The trail was sized by two limits that have nothing to do with a stretch. Where both were tiny, every copy of a selling shard was cancelled. | It holds three stretches at least. By default that is the 96 MiB that it had. So few random seeds now overflow a trail. |

**Planted bugs.** The model's seven broken variants and three more were caught, each switched on alone in one build. Five of the seven end in an heir that halts, and not in a wrong answer.

**Not built.** The slots are always halved, whatever their load. If a spare dies before the heirs have formed, an operator must cancel the change. A copy that the catalog cancels is not begun again by itself.
