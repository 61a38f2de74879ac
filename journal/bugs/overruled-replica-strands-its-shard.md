# An overruled replica left its shard waiting for two vouches

**Fixed.** Seed 861994503832 of the story `cold` showed it. No answer was wrong.

**What happened.** The shard's replicas are nodes 5, 6 and 7.

1. Node 7 loses its disk. While 5 is cut off, 6 refounds the shard with 7, and overrules an entry of 5's. Node 7 does not get to copy the table.
2. A majority of the decision group restarts, so it is no witness for another refounding. Node 6 reboots.
3. Node 5 hears of the new era and sets its files aside. Now both 5 and 7 say that they have lost data, so neither can end its inquiry, even after a vouch for 6.

Seed 320996208662 of `storm` was worse. After a power cut of everything, such a shard had too few replicas to answer the decision group's roll call, and the whole cluster waited.

**Cause.** A refounding turned one bad disk into two. The overruled replica started afresh exactly as if its files had been damaged, though nobody relied on what it had given up.

**Fix.** It leaves an empty file, `overruled`, which lasts until it is sound or anything else is found against its disk. It must still catch up before it counts as a copy. But:

- When its peers rejoin, it counts as a rebooted replica that is far behind.
- It answers a roll call once both peers have answered it, and each that has lost nothing has a whole log of the new era.

A build that does not know the file ignores it, and waits as before. An independent check saw that such a build would leave it behind, so its name is tied to the fresh directory. Both seeds still need the one vouch that a rebooted disk beside a lost one needs when there is no witness.

**What we tried.**

| option | result |
|---|---|
| A vouch for the founder stands in for the decision group's word | The model loses a commit (`SoundFounderSpeaksForTheAbsent`). The founder's disk can be current and still lag. |
| The same, if every replica reports that it has no more ([the patch](overruled-replica-all-that-is-left.patch)) | It holds in the model. But it needs the decision group to log a fence, and in the second seed that group waits for the shard. It also adds a rule where the fault was a miscount. |
| No overruled replica counts as bad | The model loses a commit (`OverruledVoterIsNoBadDisk`). A replica can vote in the new era with a log of the old, and then forget that vote. We had argued that it could have promised nothing. |
| The same, unless its term shows that it may have voted | Chosen. |
| Keeping the table, if it is from before the logs parted | It would also spare a copy. An outline's excerpt cannot always show where they parted. Not built. |

Our first version changed only the rejoining, and the second seed failed as before. The rule for roll calls is argued, and is not in the model.

**Tests.** Both seeds, which passed with the fix on their old timing. The script is `refounding::a_replica_that_was_overruled_is_no_second_bad_disk_even_after_a_power_cut`, and the planted bug `overruled-disk-counts-as-bad`.
