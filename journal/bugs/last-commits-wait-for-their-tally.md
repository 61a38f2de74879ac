# After a reboot, the last commits wait for the shard that counted them

**What you would see.** The coordinators reboot while a shard is dead. Lookups of commits from the last 100 ms get no answer, though they were acknowledged and did not touch that shard.

**What to do.** Bring the shard back.

**Open.** A commit whose tally only the dead shard has [looks like one that has none](rebooted-group-withholds-told-commits.md). To log each acknowledged tally with the next entry would cover most, and was not tried.

**Expected to fail:** `open::waits::a_rebooted_group_tells_its_last_sale_though_the_shard_that_counted_it_is_dead`.
