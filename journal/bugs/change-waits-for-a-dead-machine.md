# A growth or a split waits for a dead machine

**What you would see.** A coordinator dies as `groups grow` begins, and no shard can be split. Or a power cut kills a machine during a split, and the split never ends, since too few spares are left. Sales go on.

**What to do.** Bring the machine back, or add a host.

**Open.** A growth [cannot be cancelled](../more-decision-groups.md), and splits and new stores wait for its end. A split that is interrupted so [begins again on new spares](power-cut-stalls-a-split.md).

**Expected to fail:** `cut_splits::a_split_ends_though_no_spare_is_left_for_new_heirs` and `cut_splits::a_shard_is_split_though_a_coordinator_dies_as_a_growth_begins`.
