# Two tests demanded that the trail be lost

Each demanded the opposite of an expected failure in the same scene, so no fix could pass both.

**`archives::a_disk_that_fills_gives_up_the_log_of_an_absent_archiver_which_then_takes_a_new_base`** wanted the trail gone after half a second at 83%, which is [a bug](../bugs/full-moment-deletes-the-trail.md). The disks are now kept full for twelve seconds first. All its demands stay, but it no longer shows that room is made within half a second, since it is not.

**`backfill::nothing_is_fetched_before_the_upgrade_is_finished`** guarded builds that cannot read the request. No release is one, and [the wait lost the feed](../bugs/feed-does-not-outlast-its-hosts.md). It now demands that a new member fetches at the first version. The planted mistake `backfill-before-its-version` went with the rule.

**Review.** A reader who wrote neither found both old tests wrong, and the new ones as strict as the new rules allow. Only a unit test now shows that the trail gives way before writes are refused, and no test here runs a node of 372662da.
