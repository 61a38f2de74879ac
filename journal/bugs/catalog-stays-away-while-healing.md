# The catalog does not go home while a member is missing

**Open, with no test.** From 30 s until about ten minutes after any machine or region is lost, the catalog's leader stays where it is. `ledgerline home` moves every other group, and then fails with
"these groups are not led there: catalog". Sales go on, but their timestamps come from the wrong region. The homes stay in force, so wait, or end the absence.

With west dead for 33 s, a move from east to mid left checkouts in mid at 61 ms, where 50 is usual. A catalog that the far region has won would cost more.

**The cause** is a deliberate rule. A new leader would count every absence afresh, so `Placement::turn` restarts the catalog's probations while `has_repairs_due`. That holds even if no spare could take the member.
The story `regions` demands the preferred leader within ten seconds, and so fails now and then: seed 5000000009012 did, as one of 40, just before `ae63b99d`. Its catalog was in the right home, and members were being replaced.

**A cure** would exempt members of a better home. But a home that flaps could then put off healing for ever, unless the absences go along with the lead. Neither was tried.
