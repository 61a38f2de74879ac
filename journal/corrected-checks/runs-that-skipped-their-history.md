# Runs that skipped their history

An independent reading of `372662da` found three ways in which a simulated run ended with no check of what its clients were told.

| the run | what happened | now |
|---|---|---|
| left a group waiting with too few good disks | It passed on `every_outcome_stands`, which kept only each id's last answer and accepted silence. An id that was told "committed" and then "aborted" got through. | Every id is resolved, and a decision group that serves must answer. Each partition that can be read is read. Then `check::unfinished` judges the record. |
| could not read everything at its end | It failed as a wait. | It also gets `check::unfinished`, and says `A WRONG ANSWER` if that fails. |
| panicked | It failed with the panic's text. | The same. |

**What `check::unfinished` judges.** One outcome for each id, and the real-time order, over the whole record. Commits and reads are judged up to the last timestamp below which no commit can be missing:
the latest that anybody had heard when the first id that is still open was sent, or the first commit with a timer. If only a shard waits, no id need stay open, and the other shards' data is then judged to the end.
Reasons for aborts and rejections are not judged in such a run.

The simulator now prints, for each story, how many runs had the whole check. From seed 1,000,000 that was 161 of 162 in `heal` and in `upheaval`, and all 162 in `upgrade`.

**Planted.** `unfinished_runs.rs` puts a second outcome into a run of each kind, and a lost row into one that waits. `bad_histories.rs` has the same for the checker alone.

**Not done.** The reading proposed to put the harmed disks back, or to vouch, and then to finish. The simulator does not keep a disk as it was before a flipped bit, and a vouch may rightly lose commits.
So a run that waits still skips the digests, the five seconds, and the checks of the feed and the archive.

`outcomes::check` took an id without a receipt to have committed its first content. An unfinished run has not read its receipts, so it now takes the content that was acknowledged, or else the first that was not rejected.
In a finished run a missing receipt still fails the last read.

## The trail, and splits with healing

| check | what got through | now |
|---|---|---|
| Members lend the same old log | Nothing was compared if every member had a gap. | Some member must lend all of it. |
| The same | A member with one damaged file could refuse a read of any other. | A refusal is repeated only if the damaged file has that very entry. |
| The five seconds in `split` | A third of the seeds, those with healing, did not demand them. | They do, once every node is up. |

## The recorder

`test_recorder` excused `durable`, `digests` and `catch-up` if the cluster never recovered, and skipped if the recorder crashed or ran out of time. All of these now fail.
The recorder only logged replicas that never stood at one index. That now fails `digests`. It tries 30 times in ten seconds instead of ten, because the catalog logs an entry each second.

## Review

**An independent check** read these changes, and planted violations against them. Each old check was wrong, and each new one is stricter. The recorder's 30 tries take the same ten seconds.
Four violations still got through, and are now caught. Their tests are in `unfinished_runs.rs` and `false_excuses.rs`.

| what still passed | now |
|---|---|
| A wrong answer in a story that returned an error before its last read, without a panic. It was reported as that error alone. | Every run that fails has its record checked. |
| An abort for a false reason in an unfinished run, although no commit could be missing from the record. | Such a record gets the whole check. With an open id or a timer, reasons are still not judged. |
| A decision group that was only between two leaders when it was asked. None of its ids was resolved. | It is let off only if it has given no outcome for five seconds, and has no leader then. Why it has none is not judged. |
| The same gap in the middle of every member's trail. Only the files after a member's last gap were compared. | The comparison starts from the first file too, and after each gap. |

If every member loses the *beginning* of its trail, only a consumer notices. With healing, `split` demands the five seconds with every node up, and `split-alone` demands them of a majority on the same seeds.

**An independent check,** a second one, read those four mends. Each only adds to what is demanded. But "some member must lend all of it" [demanded too much of full disks](a-trail-that-no-disk-could-keep.md).
