# Five planted bugs that other defences had hidden

The first three were missed on `d786d35b`, and the last two on `9291a3b1`. All are caught again. The nodes were right, but the tests no longer showed that each rule is needed.

| planted bug | why it was missed | now |
|---|---|---|
| `hand-back-on-a-lapsed-offer`, `hand-back-on-an-old-answer` | The script let the old answers through 1 s after the group's crash. By then the leader refuses to hand back anyway. Of delays of 260, 300, 400, 500, 600, 800 and 1,000 ms, only the first let either mistake move the shard. | `a_shard_is_not_handed_back_on_an_answer_that_was_delayed` keeps its two cases, and has both again at 260 ms. It also demands that the shard keeps its leader. |
| `overruled-era-is-kept` | Since `373faa13` the outline rules out the same entry as the log does. | It plants the same wrong comparison in both. Its test is unchanged, and would not notice the mistake in the log's comparison alone. |
| `timer-without-a-pledge` | Every forged timer had a real one's name, so its registrar refused it too. | The script also forges a timer under a new name, which only the pledges stop. |
| `old-id-cancelled` | The rule for ids that are dated ahead also answers for older ones, when they are resolved. The older rule now matters only when such an id is sent again, which the story never did. | It removes both rules. The `archive` story also sends a commit under an old id, and a new `old-id-runs-again` has the former edit. |

No case, limit or assertion was taken away.

**Review.** An independent check read these changes, and did not run the planted bugs. The three tests that changed are stricter: each keeps its old cases, with their timing.
`old-id-cancelled` and `old-id-runs-again` together demand more than the first did. **`overruled-era-is-kept` is a weaker demand**, as the table says: no test is known to need the log's own comparison.
