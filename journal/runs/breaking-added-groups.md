# Trying to break added decision groups

An independent check of [`groups grow`](../more-decision-groups.md) on f6ec8edd, by a model that wrote none of it. The machine had a load average near 200, so no wait was measured.

## Found

| what | now |
|---|---|
| [Old disks cancelled a new group's sale](../bugs/stale-shard-votes-for-a-new-group.md), if no shard had the switch. | Fixed |
| [A new group kept a shard from being refounded](../bugs/new-group-holds-up-a-refounding.md). | Fixed |
| [Shards wait after the loss of a growth is accepted](../bugs/forgotten-growth-stops-takeovers.md). The documented remedy also took two vouches. | Open |
| The planted mistake that no script caught: the catalog goes on bootstrapping a group that has joined. The script's nodes only crashed, and so kept their witnesses. After a reboot the group does form again under that mistake. | It has a script, and is planted again. |
| The guard on orphans had no test. Without it a stale leader aborts a new group's sale. | It has both. |

## What held

**By reading.** An id is taken on only by a request or as an orphan, and both pass `may_take_on`. Timers' ids go through a gateway. A follower tells only commits that its own log has.
A restored group answers nothing while it is undated, so it cannot put the date at the end of time.

**On real processes**, before the two fixes. Six coordinators went from one group to two, three, four and six. Every process was killed, and the witnesses dropped, as groups formed, as a date was proposed, and after a switch.
The last growth ran under 500 checkouts a second, with a clean audit, and `old-disks 1` was set during it.

- Six callers sent, resent, looked up and resolved 7,443 ids, dated from 5 s behind to 3.3 s ahead. None got two outcomes. The counter, and the feed from a cursor of before the first growth, had exactly the 6,117 commits.
- The archive had one base, from before the first growth. It was restored to its end and to its middle, and a later backup into another shape. Each had the right counter, and the right outcome for every commit among 1,200 sampled ids.
- All five clients, and c05bddb9's Python, Go, Java and TypeScript clients, sold through a growth and resent every id. That is now `sdk/conformance/test_groups.py`.
- On a cluster that c05bddb9 had made, its command got the first outcome of 60 resent ids, and read the whole feed. Its `backup` and `restore` refused clearly.
- Bad counts and bodies got clear errors, as did a second growth and a new store during one.

**In the simulator** (`regrouping_faults.rs`). Seven faults were struck at twelve moments each: a power cut with groups of 3, 5, 6 and 12, one that kills a member, a member that dies, loses its disk or is removed, a refounding, and a shard with one replica left.
Only the refounding failed, and all pass with the fixes. One, two or all three clocks jumped by 2.5 s or ten minutes, either way, at three stages.

The commits weakened no existing test, and have no page among the corrected checks.

## Not tried

`home` during a growth, full disks, a growth at the peak, old disks with a limit on them, a growth's timers on real processes, and pruning an archive across one.
The model still takes a shard to have the latest layout, and does not have the rule that a group must have known a shard's leader.
