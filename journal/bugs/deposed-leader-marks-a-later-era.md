# A deposed leader's marks left a refounded shard without a leader

**Fixed. Found** in the simulator, by attacking [an attempt to heal two losses](two-losses-are-not-healed.md).

**How it showed.** A shard's leader was cut off with a replicated entry that the founder lacked. It came back just as the shard was refounded. All three replicas were sound, and none ever led again.

**Cause.** A founder's marks can arrive before its term does. The old leader began the new era of marks, and then raised them to its own entries. Nobody that lacks a marked entry may lead, and it could not stand itself.

**Fix.** A leader raises no marks of an era that is later than its term.

**Test.** None guards it now. `healing::two_that_were_given_up_for_a_survivor_may_return`, in `b7e49406`, failed without the fix and passed with it, but needed the healing that was undone.
Its replacement, `healing::a_leader_that_returns_as_its_shard_is_refounded_stops_nothing`, also passes without the fix. Two tries at sharpening it failed, whatever the subject of `d3b531e7` says.
