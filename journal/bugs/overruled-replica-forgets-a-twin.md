# An overruled replica forgot that a machine had been replaced

**Fixed.** It came with [refounding](../refounding.md), and was in no release. The model found it, once its replicas could give up their files. No run is known to have lost a commit by it.

1. D starts in C's seat while C runs on. A refounds the shard with D, so only A knows of D's generation.
2. B refounds it again with C. A is overruled, sets its files aside, and rejoins by asking B and C.
3. Nobody knows of D now. D elects A while C follows B, and a commit that B has reported is lost.

A replica already refused to *join* an era whose leader knew less. But the outlines are compared first, so it could still give up its files for one.

**Fix.** It keeps them until the replica that overrules it has all of its generations. For that, generations are now taken from an overruled sender, whose other marks are still ignored.
During a rolling upgrade, an older build does not take them, so such a replica stays out until a peer has been upgraded.
To give way to older peers would bring the loss back, so the wait stays, and the changelog says how to end it. That was read, and not run.

**Tests.** The model's `GivesWayToAnEraThatKnowsLess`, the script `refounding::a_replica_keeps_its_files_until_the_later_era_has_heard_of_a_successor`, and the planted bug `gives-way-to-an-era-that-knows-less`.
The simulator cannot run both twins at once, so the script checks the rule, and only the model shows the loss.
