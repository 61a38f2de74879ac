# Two false alarms, and a trace that changed the run

Each was reviewed by somebody who had not written it, by reading. Both seeds were replayed on the code on which they had failed, with the old check and the new.

| change | why | review |
|---|---|---|
| A shard's thread counts as busy if it had work before the inspection's turn, or after it | In `slog` seed 914772331436 a shard was called idle while it answered one read after another. A status is taken before its turn's work, and at three inspections running that turn finished the read. | The old check was wrong. A shard that is stuck has no work on either side, and still fails. |
| After the five seconds, a shard may be without a leader for 300 ms while a node that was kept broken hands it to one that is well | In `rush` seed 5218796619431 a leader whose syncs took about 100 ms, just at the policy's margin, served for 5.4 s and then gave way. The checker looked during the handover. | **This is one more excuse.** It hides no breach: outcomes and a new commit are judged first, that leader must have been seen serving with no old lock since the deadline, and locks are checked straight afterwards. |
| A trace prints the status that each inspection has anyway | It used to ask the nodes when a wait ran out. A question costs a turn, so seed 914772331436 passed with `--trace` and failed without. | Runs without a trace are unchanged. |
| No seed may be listed as late | The only one [is fixed](../leaving-by-a-hollow-follower.md). | Stricter. |
