# Closing a decision group

## The problem

A vote is not logged, so a shard's new leader had to ask every decision group what its predecessor had voted for. While one group was down, [any shard that changed leader stopped too](bugs/shard-waits-for-unrelated-group.md).
A first cure had each shard's leader log a suspension by itself. It was undone, because one resumed machine could then sell a seat twice. The rules that replace it are at the top of `crates/protocol/src/closing.rs`.

## Options

| option | verdict |
|---|---|
| Each vote reaches a follower first | It would cure every case, and add a round trip to every commit. Not built. |
| Each shard logs suspensions and liftings alone | Built earlier, and undone. |
| The catalog logs a suspension for each shard | Fifty entries for one outage, and fifty states for a restored catalog to get wrong. Not built. |
| The catalog logs an epoch for each group, and the group logs each opening | The design that we began with. A restored catalog would use its numbers again, and a decision group's stored state would change. |
| The same, but a closing is named by a timestamp, and each decision leader asks for the fences again | Chosen. No name is repeated, and a decision group stores nothing new. Once a group has ever been closed, each new leader's first commits wait for one more round trip to the catalog. |

We expected to have to begin every attempt again at a reopening. That is needless: the fences come first, so a deposed leader's votes are void by then.

A commit pays one comparison. A batch of timestamps grows by one byte, and by about seven for each group that has ever been closed.

On real processes under load, with one of two decision groups dead, three shards served 108, 116 and 45 ms after their leaders were killed. That was a debug build.

## Slack beyond the model

- A leader logs that it has taken a group back, though nothing waits for that entry.
- A leader does not park once the catalog has fenced it.
- On taking a group back, a leader steps down if the feed has more commits than it holds intents.
- A takeover has the closings from a confirmed leader of the catalog, and a catalog whose machines have all rebooted lifts them all before it answers. A script tests that. The model has no restored catalog.

## What it costs, and what remains

- **A group that returns frees its keys only once the catalog serves.** Before, it needed nobody. We tried to let aborts through while parked, but a successor would then claim a key that another parked intent had taken since.
- **The first branches after an outage can take 400 ms longer**, since a shard drops those that come before it has taken the group back.
- **A leader that is resumed unseen** from before its parking can refuse a free seat, or vote for an attempt that had its timestamp before the closing. The model shows the second. That is [still open](bugs/unseen-snapshot.md#what-remains).
- **A leader that fails before it has parked** [still stops its shard](bugs/group-and-leader-fail-together.md).
- A group that only one shard cannot reach is not closed, and a shard is not handed back to its preferred leader while a group is down.

## Planted bugs

The models' broken variants for this and for [refounding](refounding.md) are 22 planted bugs. Each was caught when it was switched on alone in one scratch build.
One got through at first, `joins-an-era-that-knows-less`, because its script made the replica give up its log for another reason.
Voting and refusing while parked are one edit. Founding before every guest has accepted has none, since a shard of three has only one guest.
