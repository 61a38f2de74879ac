# A decision group that is back frees its keys only with the catalog

**What you would see.** A decision group that is back frees its keys only once the catalog serves.

**What to do.** Bring the catalog back.

**Open.** An independent review of a changed check confirmed it.

**How it shows.** A decision group is down for long enough to be closed. It returns while the catalog has no majority. It gives outcomes, but its keys stay held. Nothing could read or write them meanwhile.

**Cause.** Only the catalog can reopen [a closed group](../closing-a-decision-group.md), and until then a shard takes nothing from it.

**Why it stays.** Every read and commit needs the catalog too, so no client can tell that the keys are held, except through `locks`. With the default groups, the catalog has a majority whenever a decision group has.
A shard's leader that took the group back by itself might have been deposed, with a successor that holds those intents as parked. Only the catalog has that successor's fence. Letting just the aborts through [was tried](../closing-a-decision-group.md#what-it-costs-and-what-remains), and let two intents claim one key.
The simulator's check [excuses the wait](../corrected-checks/keys-of-a-closed-group.md).

**Expected to fail:** `open::waits::a_decision_group_that_is_back_frees_its_keys_without_the_catalog`.
