# A refused transaction costs a shard a write

**What you would see.** Buyers who lose a race add entries to some shard's log, though they change nothing.

**What to do.** Nothing. Outcomes that are decided together share one small entry.

**Open.** No outcome is told until a shard has logged [its tally](../tallies.md), so that old disks cannot forget it unseen.

**Expected to fail:** `open::slowness::a_buyer_who_is_refused_costs_no_shard_a_write`.
