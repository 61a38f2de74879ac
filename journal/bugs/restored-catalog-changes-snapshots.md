# A catalog on old disks changes a snapshot that has been read

**Fixed in part.** It was first filed under [unnoticed-old-majority](unnoticed-old-majority.md).

**How it showed.** The catalog was put back on old disks. A later commit then appeared in a snapshot that had been read without it.

**Cause.** A read is not logged, so once every node that saw its timestamp had restarted, a restored catalog could issue lower ones.

**Fix.** When a decision leader hears of a new term of the catalog, it fetches a timestamp and logs that as a watermark (`follow_the_catalog`). A rebooted catalog already asks each group for its newest, and so moves beyond the term.

**Cost.** One small entry in each idle decision group for each election of the catalog. Nobody waits for it.

**Test.** `forgotten::a_snapshot_outlasts_a_restored_catalog_though_nobody_remembers_it`.

## What remains

- **A term that no decision group could log**, or in the moment before one has. [The model](../../testing/models/restored.py) shows that gap, and none if the catalog issues no timestamp until a group has logged its term.
  That is left to build. The record must name the leader's nonce, or the catalog would take its own term for a repeat. It costs a sync in each failover, and all reads while no decision group serves.
  **Built, and not kept:** [a rebooted catalog skips 64 terms](restored-catalog-changes-snapshots.patch), which stops no read. The expected failure passed with it. But three scripts about power cuts, in `moves` and `power_cuts`, failed in that run.
  They passed on a later commit without it. The cause was not traced, so this does not show that the idea is wrong.
  On `8d7ad85c`, together with the rule for [a resumed leader's voters](resumed-leader-leaves-no-leader.md), all 964 scripts gave the right result with it, those three included.
  It is still not applied: it changes every election of a rebooted catalog, and has had no random seeds and no run on real processes.
- By [the design](../a-whole-group-on-old-disks.md), reads can miss commits after a vouch, and revoked tokens can come back. Nothing has been tried for those, and they have no test here.

[Recovery](../../docs/recovery.md#a-whole-group-on-old-disks) has the steps to take by hand.

**Expected to fail:** `forgotten::so_does_one_that_was_read_while_no_decision_group_could_log`.
