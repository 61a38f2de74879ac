# Trying to break the fix for the feed's lost commits

A model that wrote none of [the fix](../bugs/copied-table-costs-the-feed.md) read it, and tried these. The real processes ran on a crowded machine, once each, so their times are rough.

| attack | on | result |
|---|---|---|
| One member away, one copying, and the third's disk lost. Then `changes`, `archive` and `restore`. | real processes | `c05bddb9` lost ten sales of ten from both. The fix lost none. |
| The same, with members of both builds | real processes | None was lost if the copier was upgraded. All were if only the other two were. |
| The same with an 85% full copier, whose source is 15 s late | simulator | **The fix lost them too.** [Mended](../bugs/copied-table-costs-the-feed.md#debts-that-were-forgiven-too-soon). |
| The same with a long log, while the only holder restarts | reading | The debt was forgiven though no sale could be made. Mended. |
| The leader's writes of trail and checkpoints hang, while a reader holds the log | real processes | It handed over. The longest wait in 287 MB of commits was 2.0 s, against 1.9 s for `c05bddb9`. |
| They hang on two members of three | real processes | **Commits stopped after 164 MB**, and went on 0.3 s after the writes did. `c05bddb9` took all 287 MB. That is the price of giving no entry up, and [the manual](../../docs/backup.md#what-a-lost-disk-costs) now says so. |
| A member that remembers later checkpoints returns after a lossy vouch | simulator | It stopped, as one of another history must, and so forgot them. Its messages are dropped before their checkpoints are noted. Other lossy vouches were not tried. |

**Read, and not run.** If one member is dead and the others restart, an old gap counts as a debt. While pieces arrive it is never forgiven, so a long enough trail lets the log reach three quarters of its bound, and commits are refused until the copy ends.
The log stays within the memory budget. The time of a restart with such a log was not measured. No deadlock was found in the wait for the trail's writes: it ends with a job that depends on no entry.
