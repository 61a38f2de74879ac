# An urgent flush waited for one that was resting

**Found** [from reading](../runs/a-last-look-explanations-and-flushes.md#can-a-deferred-flush-starve). It has not been staged on real processes.

**How it would show.** On a slow disk that many nodes share, a shard that fills over 8 MiB a second stops taking writes for a moment.

**Cause.** A flush that must hurry is begun again as an urgent job, in the same lane. The one that it replaces notices only at its next row, and may first wait 1.9 s for its turns at the disk and its rest.

**Fix.** A job stops standing back while an urgent one waits in its lane (`crates/server/src/disk/urgency.rs`). It gives up its wait for a turn after the 50 ms that an urgent job would wait, and takes no further rest.

**What remains.** A rest that has begun lasts its 100 ms, and the job keeps its low priority for the CPU until its next row.

**Cost.** None while no urgent job waits.

**Tests.** `a_job_stops_standing_back_once_an_urgent_one_waits_behind_it`, and `a_writer_stops_waiting_for_its_turn_when_urgent_work_waits_for_it`.
