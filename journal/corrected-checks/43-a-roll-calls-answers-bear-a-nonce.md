# A roll call's answers bear a nonce

| change | why | as strict? |
|---|---|---|
| The liar in `a_store_that_claims_commits_which_never_were_halts_no_other` answers each question, where it repeated one claim | [A claim without the question's nonce is now ignored](../bugs/stale-answer-ends-roll-call.md), so the test would have passed with the bug still there. | The same claim and demand. It still fails, as expected. |
| `traitor.rs` and the `tangle` story's grudges know the new messages | They were surveys before. | The same. |

An independent check read these, and found them as strict.
