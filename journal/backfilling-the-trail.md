# Backfilling the trail

**The problem.** The change feed is read from the *trail*, which each replica makes of the entries that it applies. One that is sent a table has applied none of the earlier ones.
So [the feed's history went](bugs/feed-does-not-outlast-its-hosts.md) with the last of a group's first hosts, and so did the log that was held for a stalled archiver.

## The design

A sound replica looks for the latest entry that is wanted and missing, and asks the other members in turn, followers first, for the file that has it. It keeps the entries up to that one, and asks for the one before.

- **No other history gets in.** The file must pass its checksum, and end in the index, term and mark that the replica's own history has there. The checksum of that entry must agree too, unless it ended both a checkpoint and a term, or nothing follows it yet.
- **A file keeps its age**, so it expires everywhere together. Nothing is fetched that is unwanted, or beyond the trail's share of the disk, or into a disk that is within a reserve of giving its trail up.
- **The pace** is one piece of up to 256 KiB in a tick, which is at most 10 MB/s for each replica. Pieces shrink on a slow link, and files are written in the merges' lane.
- **A planned move waits** until no other member is backfilling. Each then has all that the leaving one has. A silent member is replaced regardless, and neither votes nor `status`'s "sound" depend on the trail.
- **The newest entries cannot wait** for that pace: [a member that lacks them secures nothing](bugs/copied-table-costs-the-feed.md).

## Options

These were decided by argument. Only the chosen ones were built.

| choice | instead of | why |
|---|---|---|
| Two new messages, and so version 14 | The readers' `Borrow::Log` | That reads forwards from a known place. Nothing says where a trail begins or how old a file is, and what had come could be checked only once the whole gap was closed. Its answers of 4 MiB would also jam a slow link. The price: a cluster that had not finished its upgrade still lost its feed, until every earlier build could read them. |
| Fetching after the replica is whole | Sending the trail with the table | It can be a twentieth of a disk. The group would be a voter short for hours. |
| The next move waits | Keeping the former holder until its successor has the trail | A former holder is shut out, so it could lend nothing. And one `host remove` need not wait at all, since two copies stay. |
| It waits without limit | Giving up after a time | `host remove` shows the progress. An operator who would rather lose the feed stops the host, which is then silent. |

## Wrong first thoughts

- To fetch whatever is missing would fetch again each file that had just been removed for its age or for room, since the others keep theirs a moment longer. To bar all that was ever removed would leave a disk that was once full without a trail. So age bars, and room needs a margin.
- A file's name was taken as proof that it was whole, since it is synced before the next checkpoint. A fetched one is older than the checkpoint from the start. All are now written as drafts, and renamed.

An independent review of the first version found four more ways to lose the feed:

- A fetched file can enclose one of the replica's own. The binary searches by a file's end then missed it, so entries that were there were refused. They now go through the list.
- A leaving node counted as silent after 2.5 s. So a short pause of the last holder, during the hours that its removal waits, had it moved. It now gets the usual 30 s while another member is backfilling.
- A passing error in reading a file was sent as a refusal, which ended the wait.
- Nothing showed a backfill to an operator who swaps disks in turn. `status` now does.

## Evidence

- 648 runs of the stories `archive`, `heal`, `split` and `upgrade` passed. A file was fetched in 371 of them, and found damaged in 21. Those with readers end by demanding that all members lend the same old log.
- Only a unit test offers a file of another history.
- Five hosts went from a1c49abf to the first version of this, back, up again and to version 14, at 10,000 checkouts a second. Nobody gave up.

## Left

- If more than a minority of the members die before their successors have fetched the trail, they take changes with them. At 10 MB/s, a trail of 50 GB takes an hour and a half (calculated).
