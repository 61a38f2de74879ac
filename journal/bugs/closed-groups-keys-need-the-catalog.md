# A decision group that is back frees its keys only with the catalog

**Open.** An independent review of a changed check confirmed it.

**How it shows.** A decision group is down for long enough to be closed. It returns while the catalog has no majority. It gives outcomes, but its keys stay held. Nothing could read or write them meanwhile.

**Cause.** Only the catalog can reopen [a closed group](../closing-a-decision-group.md), and until then a shard takes nothing from it.

**Towards a fix.** Nothing has been built. The simulator's check [excuses it](../corrected-checks/keys-of-a-closed-group.md).

**Expected to fail:** `open::waits::a_decision_group_that_is_back_frees_its_keys_without_the_catalog`.
