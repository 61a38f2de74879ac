# A silent catalog aborts nothing

| change | why | as strict? |
|---|---|---|
| The test of `unavailable` in `reasons.rs` is split, and its half about a late timestamp demands "unknown" | It demanded a reason that [blames a store for the catalog's silence](../bugs/reasons-wider-than-promised.md). | The same times. It now also demands that the keys are held until the deadline and freed after it, and that the same id can then commit. |
| `a_commit_whose_token_is_revoked_while_it_waits_for_a_vote_is_aborted` is now `..._takes_no_effect` | The same reason. | It demands "unknown", and then that `resolve` finds no commit. |

An independent check agreed that the old tests demanded an untrue reason, and that the new ones ask more.
