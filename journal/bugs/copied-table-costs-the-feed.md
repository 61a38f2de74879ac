# One lost disk took commits out of the change feed and the archive's log

**Fixed.** The stores kept every commit.

**Found by** tracing seed 16022000057 of `archive` on `8d7ad85c`, which failed with "every member lacks some of decision-1's log". The scripts in `custody.rs` then showed it with a consumer and an archiver, in groups of three, five and six: the feed answered 410, and the archive had two chains.

**Cause.** A log is cut, and a follower skips, up to the *secured* position, which a majority has applied. A member that had copied a table counted as having applied all before it, though its trail had none of that. With one member of three away, the only copy of what the copier had acknowledged was then on the third.

## The whole kind

| path | now |
|---|---|
| The copier acknowledged entries, and its new table passed over them. | It secures nothing until it has fetched them. So the logs still reach the absent member, which can apply them. |
| The absent member had applied entries, but had no file of them. The copier's word then let it skip, which dropped its log. | The copier owes every entry that no majority has *filed*, secured or not. |
| A copied checkpoint counted towards that majority. | A member announces none while it owes entries. |
| A trail that filled its share of the disk fetched nothing, not even the newest gap. | Only files that are newer than the gap count against the share. |
| A disk that was 75 to 90% full fetched nothing. | It fetches what no majority has filed. |
| A member that was behind, and had yet to apply the hold, refused entries that it was about to have. | It stays silent. |
| A disk that was 128 MiB behind with the trail's files gave entries up, after they had been counted. | At 96 MiB the replica waits, as it does for a late checkpoint. |
| A member gave up its table to make room for a copy, and restarted. It removed every file of its trail, since none was before its checkpoint. | It keeps those before its log. |
| Two members of three were still fetching, and refused an archiver while the third was away for a moment. It began a new chain. | They answer "not yet", for up to ten minutes without progress. |

The rule is in `crates/replica/src/lending/custody.rs`. It needs no new message or field: a member in debt only says less of itself. So it takes effect as each node is upgraded.

## Options

Only the last was built. The model has the third as `secured-is-enough`.

| option | why not |
|---|---|
| Fetch the trail during the copy. | It narrows the gap. The last entries before the new table would still be on one disk. |
| Have the copier turn its own log into trail. | A trail says which records had no effect, and only a table from just before an entry can tell. |
| Have the copier owe only entries that are not secured. | It leaves the second path. |
| Secure only what a majority has checkpointed. | Every log would be cut a checkpoint later, also when nothing is wrong. |
| Have the copier owe the whole trail. | With one member away, sales would stop for as long as a twentieth of a disk takes to copy. |
| **Have it owe what no majority has filed.** | |

## Wrong guesses

- The third option was the first design. Asking what a skip drops showed the second path, and a script then confirmed it on the old nodes.
- Members first answered "not yet" for any gap. `a_backup_does_not_wait_for_a_member_that_is_cut_off` failed: its log had been released on purpose. Nothing now waits for entries that were once wanted by nobody.

## Debts that were forgiven too soon

[A later review](../runs/breaking-the-feeds-custody.md) found that the first fix still lost sales to one disk. After ten seconds without a piece, a copier forgave its debt though no sale was waiting. It then announced its checkpoint, so the entries passed for filed.

| when | now |
|---|---|
| Its disk was over 80% full. It then never fetched those entries, for lack of room, and nothing said so. | It waits until its disk is 90% full, where every debt ends. |
| Any peer was short of disk, even one that the group did without, or that was dead. | Only if full disks are stopping the sales. |
| The log was over half of its bound, and the only holder was restarting. | Time without a leader does not count. |

A debt that is forgiven for lack of progress is now logged. To forgive none would let one hung read stop the sales for good.

## Cost

Nothing changes while no trail has a recent gap, but for a look at the newest stretches with each message. That was not timed.
While a member is away, the logs stay uncut after a copy for as long as the copier takes to fetch what it passed over.

If one member is dead and all the others restart, they forget how far it had filed. An old gap then counts as a debt, so the logs may grow to half of their bound before it is forgiven.

## What remains

Sales come first, so a debt is forgiven for lack of room or of any source. [The manual](../../docs/backup.md#what-a-lost-disk-costs) has those limits.

## Tests

`testing/models/custody.py` holds for three members in 53,387 states and for four in 463,798, and breaks five near misses. It has no full disks. Five members did not finish in 20 minutes.
The simulator has `custody.rs`, which catches five planted mistakes. The fourth to eighth paths have only unit tests. [`copied-table-costs-the-feed.py`](../../testing/defects/copied-table-costs-the-feed.py) stages the first path on real processes: `c05bddb9` loses all ten sales from the feed and the archive.
With the fix and [the corrected checks](../corrected-checks/trails-that-nothing-promised.md), 1,623 fresh runs passed: 540 of `archive`, 339 each of `split` and `heal`, 202 of `split-alone` and 203 of `limits`.
