# Clocks and ids that are all ahead pass for an outage

**What you would see.** Most coordinators restart with clocks that are far ahead, and every id is as far ahead for over one and a half retention periods. Once the clocks are put right, rightly dated ids are called expired, until the true date has caught up.

**What to do.** Put wrong clocks right within the retention period.

**Open.** [That cannot be told from an outage](fast-clock-expires-outcomes.md), so the horizon follows. It cannot go back once an outcome has expired.

**Expected to fail:** `clocks::nobody_is_locked_out_though_all_restart_under_clocks_and_ids_that_are_ahead`.
