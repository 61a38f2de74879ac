# The catalog did not go home while a member was missing

**Fixed,** from cluster version 18, which homes need too.

**How it showed.** From 30 s until about ten minutes after any machine or region was lost, the catalog's leader stayed where it was. `ledgerline home` moved every other group, and then failed with "these groups are not led there: catalog".
With west dead for 33 s, a move from east to mid left checkouts in mid at 61 ms, where 50 is usual. About one in 40 seeds of `regions` failed so.

**Cause.** A deliberate rule. A new leader counted every absence afresh, so the catalog was not handed back while repairs were due, even if no spare could take the member.

| option | verdict |
|---|---|
| Exempt members of a better home | A home that flaps could put off healing for ever. And the seed that failed had its catalog in the right home. |
| Stay only while some spare could take a member | The catalog would still stay away for the whole of a long repair. |
| Log the absences | They would outlast a power cut, but need a new record, and would be stale by then. |
| The leader tells its followers of the overdue absences once a second, and a successor counts on | Chosen. |

**Fix.** `crates/coordinator/src/catalog/absences.rs`. A successor uses a word that is at most 3 s old. It still asks every node before it moves anybody, and any sign of a member ends that absence.
It keeps the lead until it has asked, so a chain of handovers cannot put off the planner. The same now spares an overdue repair a second wait when the leader fails. An absence of less than 30 s still starts again.

Of 222 fresh runs of `regions` since, none failed for this reason, and two for [another](resting-leader-stays-away-from-home.md).

**Tests.** `regions::the_catalog_moves_with_the_rest_while_a_region_is_missing`, `healing::a_repair_that_is_due_does_not_wait_again_because_the_catalog_is_handed_back` and the one after it.
The planted mistakes are `catalog-stays-while-repairs-are-due`, `absences-are-counted-afresh` and `absence-outlasts-a-return`.
