# A coordinator behind a slow link got no timestamps

**How it showed.** With 1 s each way between one coordinator and the catalog's leader, its reads and its group's commits never ended.

**Cause.** A batch is asked for again every 250 ms, and each member's latest answer was kept. An answer does not count if another
shows that its giver has gone further. By the time that the leader's answer came, the followers' latest had seen it a second further on.

**Fix.** Within one life and term, a member is taken at its first word on the others. That word was given after the batch closed, and
every later answer might have been lost, so safety never rested on those. A first draft kept it across terms too, which would have
judged a new leader's timestamps by what was known of the old one.

**Test.** `lasting::timestamps_come_over_a_slow_link_to_the_catalogs_leader`.
