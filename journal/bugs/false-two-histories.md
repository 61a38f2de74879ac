# A term that served nobody passes for a second history

**This is open.** [A fix](old-majorities.patch) exists, but is part of a change with which two other scripted tests failed.

**Found** by an independent check of [vouches that need no flag](vouch-needs-no-flag.md).

**How it shows.** After two lost disks of a shard are put back, `status` can report two histories, though one has only an empty entry.

**Cause.** The third replica was elected and halted, and counts its entry as served on its own word that its group is in use.

**Expected to fail:** `open::vouches::a_term_that_served_nobody_is_no_second_history`.
