# Coordinators that lack only a layout wait for an operator

**What you would see.** If all the coordinators' disks are from before a change of layout, they wait, even if they lack no commit.

**What to do.** [Copy a store node's layout](../../docs/recovery.md#coordinators-from-before-a-change-of-layout).

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** Every coordinator goes back to a disk from before a `store add`. They have lost no commit, and sell nothing until a store node's `layout` file is copied to one of them.

**Cause.** A shard that they do not know of may have commits, and they take no layout from a store node, which may be another team's.

**Towards a fix.** [Not built](../a-layout-in-the-catalog.md): coordinators sign each layout, so that any node can hand it back.

**Expected to fail:** `open::old_disks::coordinators_that_lack_only_a_layout_serve_by_themselves`.
