# Catchers for one defence at a time

A run of all the planted bugs but the two of saved clusters missed `deaf-heir`. Two others had come to remove two defences each. No existing script has lost a step or a demand.

| planted bug | what was wrong | now |
|---|---|---|
| `deaf-heir` | A shard's leader now logs a farewell, which we take to be why it prefers the follower that hears it. | In a new script the deaf one is the only fit heir. |
| `restore-unsorted` | It took away both the sort and the merge, and needed seeds. | One edit hands commits out before they are resolved, and a script has two groups sell one seat in turn. |
| `missed-log-outlasts-its-era` | It takes away two rules. | It stays. The new `fetched-batch-outlasts-its-era` takes away only the first, and has a script in which the batch comes before the founder's term. |
| `unbounded-backlog-for-dead-peer`, and later `unbounded-log` | Their catcher took many minutes to fail. | A short script measures the leader's memory and its log. The long one is unchanged. |

Our first edit for the restore kept the resolved commits in their order of arrival, and the new script passed. The merge hands them out one mark at a time, so that order can be wrong only among commits that were under way together.
[A unit test](an-unsorted-restore.md) covers it.

The second rule for the missed log still has no catcher of its own. We found no history in which the other two rules do not cover for it.

**An independent check** read the changes and found them as strict. Every old script stays, with the same steps, and the mistakes that have new catchers are unchanged.
`restore-unsorted` is now another mistake than it was, so only the unit test answers for the sort itself.
It later read the new catcher of `unbounded-log`, and the move of that other edit to its caller, with the same verdict.
