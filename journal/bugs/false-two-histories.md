# A term that served nobody passed for a second history

**Found** by an independent check of [vouches that need no flag](vouch-needs-no-flag.md).

**How it showed.** After two lost disks of a shard were put back, `status` reported two histories, though one had only an empty entry.

**Cause.** The third replica was elected and halted, and counted its entry as served on its own word that its group was in use.

**Fix.** [One member's word is not enough](restored-group-calls-a-sale-aborted.md). It costs a shard nothing. The third gives way once it compares outlines, so a quiet log now records its outline even while no mark moves.

**Test.** `old_majorities::a_term_that_served_nobody_is_no_second_history`.
