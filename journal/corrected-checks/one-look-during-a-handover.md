# The check's one look fell within a handover

`limits` 5016022001489 failed on `8d7ad85c`, because `payments-0` had no leader 11.6 s after the five seconds. But it had been serving. The run's queues were tiny, so the check resolved its leftover ids one by one until 36.19 s.
That used up the time in which it looks for held keys. Its one look then fell within a planned handover.

**The change.** If the leftovers have left less than 300 ms, and the last look fails, each shard without a leader must prove to be on its way back: `recovery/handover.rs`.
A stand-in must have been seen serving within 700 ms, which is one inspection and one handover, and the preferred leader must serve within 300 ms. The keys then get one more look.

**Is it as strict?** A run that passed takes the same course. A key of another shard can gain those 300 ms, but only during such a handover. The seed passes on the nodes of `8d7ad85c`.
In `allowances.rs` the proof fails if the stand-in has died, or if the shard has been without a leader for a second. Those scripts call the proof directly. None has leftovers that take five seconds.

**Review**, by a model that wrote none of this. It was less strict than this page said, and has been mended. The shards were asked in turn, so each could add 300 ms, and one that found any leader during another's handover owed no proof.
Now those without a leader are listed at the look, and share one 300 ms. If none is listed no time passes, so a held key fails as before.

**Second reading** of that mend, `cd10af3a`, by another model. It is stricter than what it replaced. Every listed shard must show its stand-in before any time passes, all share one deadline, and the extra look is granted once.
A shard that has a leader can still free a key during those 300 ms, as said above. No script reaches the proof through the full check.
