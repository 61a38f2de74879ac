# A deposed leader's marks left a refounded shard without a leader

**Fixed. Found** in the simulator, by attacking [the healing of two losses](two-losses-are-not-healed.md).

**How it showed.** A shard's leader was cut off with a replicated entry that the founder lacked. It came back just as the shard was refounded. All three replicas were sound, and none ever led again.

**Cause.** A founder's marks can arrive before its term does. The old leader began the new era of marks, and then raised them to its own entries. Nobody that lacks a marked entry may lead, and it could not stand itself.

**Fix.** A leader raises no marks of an era that is later than its term.

**Test.** `healing::two_that_were_given_up_for_a_survivor_may_return`.
