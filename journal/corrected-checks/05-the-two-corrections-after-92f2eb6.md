# The two corrections after `92f2eb6`

An independent check of `70b4572`, by a reviewer who wrote neither it nor the system. The records and
logs of [both failed runs](../runs/independent-check.md#earlier-rounds) were read afresh.
Nothing was run again. Neither change can hide a lost, torn or misordered commit.

| change | was the test wrong? | as strict as the promise allows? |
|---|---|---|
| `locks_in_time` dates a stranded id's lock from the last list without it | Yes | Yes |
| `block_takeover` waits until leadership has returned | Yes, by the letter of the guarantees. But it found a real weakness | **No** |

**The locks.** The promise is about keys that are held, and the checker counted time in which none
were. All 16 ids went to one coordinator, which answered 816 calls with 504 and served none. Of the 76
lists of locks from that time, 71 were complete, none had a silent shard, none had any of those ids,
and no lock in them was older than 20 ms. Each id was then listed once, 9 ms old. The new date needs a
complete list without the id, is never later than the lock's own age implies, and stops moving once
the id has been listed or its coordinator serves anyone. So only time that is shown to be free of the
lock is excused. At least seven of those ids committed, 6 to 13 s after their 504. The API allows that.

**The takeover.** The logs show 15 of the 16 orders shards handing back to their preferred replicas
within 140 ms of the fault's start, and every later commit to that store was `unavailable` for 7 s.
They changed leader, so the documented limit covers them, and the requirements allow refusals while machines
are cut off. The check wrongly assumed that a shard keeps its leader if it is not killed.

But the system chose that handover, and the old leaders could have gone on serving. It has a guard
against just this (`hold_on`), which acts only once the loss has been noticed. And the correction does
not mend the assumption: it changes the fault's timing to avoid the case, and the seed was then run
again. The checker is as strict as before for the shards that it meets, but it no longer meets one
that is led by a stand-in or is due to hand back. So it cannot show that the guard works.

To be as strict: also make the fault without the wait, probe each spared shard by itself, and demand
commits of every one whose leader did not change. The guarantees should say that a routine handover
counts as a change of leader, so that a shard can stop with none of its nodes failing. **Neither was
done at the time of this review.**
