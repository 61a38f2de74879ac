# A refounded shard's replica gave way to a history that had been overruled

When two replicas find that their histories differ, the one of the earlier era sets its files aside. A replica took its era from the marks, whenever it learnt that an entry of its present term was replicated.
That suits a `vouch`. For a [refounding](../refounding.md) it was wrong in both directions. An independent check found both by reading, and then wrote a script for each. No random seed is known to have met either.

| fault | what followed | fix, in `crates/replica/src/rollback/forks.rs` |
|---|---|---|
| **Too late.** A guest had acknowledged the founder's entry, and the founder died before it could say that this was replicated. | The guest gave way to a replica of the era before. A sale that the feed had dropped was then only on the dead founder's disk, and in files that were set aside. | A shard's history is at least of the era in which its log ends. |
| **Too soon.** A paused follower read the founder's marks, and then a deposed leader's word that an entry was replicated. | Two histories claimed the same era, and good replicas took their own disks for old ones. | An entry from before the marks' era does not bring a history into it. |

**The first fix stopped a shard**, in `reshape` seed 880200500295. A hollow guest had rebooted, and only its outline still knew that an earlier founder's entry was replicated. So Raft let a later founder overwrite that entry.
The guest then claimed the new era with the old outline, both replicas saw two histories that had served, and both waited for an operator. A leader's entries are now held against the outline too, so such a guest sets its files aside first.
The test is `a_hollow_guest_does_not_set_an_overruled_era_against_its_founder`, and the planted bug `outline-is-overwritten`.

The model has neither marks nor outlines, and none of its rules has changed.

**Tests.** `a_guest_does_not_give_way_to_an_era_that_its_founder_has_overruled` and `a_late_word_from_a_past_era_does_not_set_its_history_against_the_founders`, in `testing/sim/tests/scripted/refounding.rs`.
The planted bugs are `guest-stays-in-its-past-era` and `past-era-claims-the-present`.
