# The undone list repeated payments

**Found by** an independent check of the operator's tools.

**Seen.** `undone.jsonl` listed 11 payments that the restored cluster had. The documented replay made them twice.

**Cause.** After a gap, a stale member began the new chain before the old one's end. A restore listed every commit of a later chain, whatever its timestamp.

**Fix.** A commit is listed only if it is above the instant, and above its group's mark in all earlier segments. That mends old archives too. Chains also [begin at the furthest end](backup-waits-for-one-cut-off-coordinator.md).

**Test.** `archived_histories::a_chain_that_overlaps_the_one_before_undoes_no_commit_twice`. Every restore in the simulator now holds the list against the recorded history. The script is `testing/defects/undone-list-repeats-payments.py`.
