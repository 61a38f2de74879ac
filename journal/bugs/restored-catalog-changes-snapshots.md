# A catalog on old disks changes a snapshot that has been read

**Fixed in part.** It was first filed under [unnoticed-old-majority](unnoticed-old-majority.md).

**How it showed.** The catalog was put back on old disks. A later commit then appeared in a snapshot that had been read without it.

**Cause.** A read is not logged, so once every node that saw its timestamp had restarted, a restored catalog could issue lower ones.

**Fix.** When a decision leader hears of a new term of the catalog, it fetches a timestamp and logs that as a watermark (`follow_the_catalog`). A rebooted catalog already asks each group for its newest, and so moves beyond the term.

**Cost.** One small entry in each idle decision group for each election of the catalog. Nobody waits for it.

**Test.** `forgotten::a_snapshot_outlasts_a_restored_catalog_though_nobody_remembers_it`.

## A term that no decision group could log

[The model](../../testing/models/restored.py) shows that gap, and two ways to close it.

| option | verdict |
|---|---|
| The catalog issues no timestamp until a group has logged its term | Holds in the model. Not built: it costs a sync in each failover, and all reads while no decision group serves. |
| A catalog that is not in use opens only 64 terms beyond the newest that a group names | **Built.** It stops no read. A rebooted replica skips those terms before it stands, which saves a second election. |

The skip was first set aside because three scripts about power cuts failed in a run with it. They have passed with it in every run since, and the cause was not traced.

**Cost.** Each reboot of the catalog uses 65 of its 16 million terms. On old disks it may skip twice.

**Tests.** `forgotten::so_does_one_that_was_read_while_no_decision_group_could_log`, which was an expected failure, and the script after it.

## What remains

- More than 64 terms that no decision group could log. The model also shows a second restore that comes before any group has logged the first one's skip.
- By [the design](../a-whole-group-on-old-disks.md), reads can miss commits after a vouch, and revoked tokens can come back.

[Recovery](../../docs/recovery.md#a-whole-group-on-old-disks) has the steps to take by hand.

**Expected to fail:** `forgotten::and_one_that_was_read_after_more_terms_than_the_catalog_allows_for`.
