# A replica that voted just before it was overruled stranded its shard

**Fixed.** Nothing was lost, and no answer was wrong. **Found** by one of 27,000 fresh simulator runs at 132069c6: `--seed 27011002342 --story slog` fails with "no new transaction has committed".

**What happened.** The shard `payments-0` is on nodes 6, 7 and 8. The coordinators are 0, 1 and 2.

| at | event |
|---|---|
| 2.6 s | Node 8 is cut off from its peers, and 6 comes back on a bad disk. That is the only harm done to the shard's files. |
| 4.2 s | Node 7 refounds the shard with 6, and serves two commits. It is then paused and cut off, before 6 has copied the table. |
| 6.2 s | Node 8 refounds it again with 6, from a log without those commits. That is allowed, since the feeds still have them. Node 6 sets its files aside, so 8 replicates nothing. |
| 4.8 to 7.7 s | All three coordinators restart, one after another. |
| 7.92 s | Node 7 is back, and votes for 8 in term 2000002. Four milliseconds later it sets its overruled log aside. |
| from then on | Nodes 6 and 7 have both lost data, and wait for each other. Node 8 is sound and bids to refound the shard, but every coordinator answers `KnownLeader::No`. |

**Cause.** Two rules meet, and each is needed for safety.

- An overruled replica counts as a bad disk if it may have voted in the new era (`give_way_to`). This is the case that [the fix for overruled replicas](overruled-replica-strands-its-shard.md) left out. With two bad disks of three, neither can rejoin.
- A decision group [speaks for no founder](rebooted-replica-waits.md) with suspect guests if most of it has restarted since the shard last had a leader that a majority followed.

Both rules are in c05bddb9. In the refounding and rejoining code, 132069c6 differs only in how it counts majorities. That is from reading: the case was not staged on c05bddb9.

The simulator's operator vouches only where some replica has merely rebooted, so here it never acts, and the run waits to its end.

**The check that nothing was lost.** [A patch](overruled-voter-strands-its-shard.patch) has that operator give the two replicas the vouch that accepts no loss. With it on 132069c6, the seed's trace is the same up to the deadline at 22.614 s.
Node 8 then refounds the shard, a new transaction commits within 0.4 s, and the run passes every check. Only that seed was run with it.
The patch is not applied, and is no fix: it would excuse a wait that one bad disk should not cause.

**Fix.** The second rule [does not apply](../a-smaller-failure-is-never-worse.md) when no replica is absent, and the one that has a log is sound. The first stands. To give way before voting, or to keep the vote in the `overruled` file, was not tried.

**Tests.** `refounding::it_does_not_strand_its_shard_beside_another_bad_disk`, and the planted bug `only-log-waits-for-a-witness`. The seed holds only for its commit, and was not run again.
