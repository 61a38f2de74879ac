# An overruled replica can leave its shard waiting for two vouches

**Open.** `cargo xtask sim --seed 861994503832 --story cold` shows it. The shard stops, and no answer is wrong.

**What happens.** The shard's replicas are nodes 5, 6 and 7.

1. Node 7 loses its disk. While 5 is cut off, 6 refounds the shard with 7, and overrules an entry of 5's. Node 7 does not get to copy the table.
2. A majority of the decision group restarts. The disks of 6 and 7 are taken away, and put back 3 s later.
3. Node 5 hears of the new era and sets its files aside. Now both 5 and 7 have lost data, so neither can end its inquiry. As a suspect, 7 ignores the table that 6 offers.
4. Node 6 is whole, and its log meets the feed. But it may not refound: the decision group has known no leader of the shard since its restart, so both could be from one backup.
5. The simulator's operator vouches for 6. That is not enough, because `has_suspects` counts the founder's guest too. That operator vouches only for rebooted disks, so it does no more.

[The manual](../../docs/recovery.md#shards-that-refound-themselves) lists this wait, but says that the third replica or one vouch ends it.

**The way out.** In a trial, the same run also gave node 5 the vouch that needs no flag. The replicas converged, and every later check passed.

**Options, neither tried.** A vouch for the founder could stand in for the decision group's word. That changes a rule about old disks, so the model comes first.
Or the simulator's operator could give the second vouch, which would ask less of the system.

Only this seed tests it, for as long as its timing lasts. If it starts to pass, that alone shows no fix.
