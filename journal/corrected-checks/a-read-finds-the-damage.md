# The check's own read found the damage

Seed 5683059410492 of `upheaval` failed on the nodes of `062a654b`: "0 lacks some of decision-2's log after 7, which 3 has".

The check reads each member's trail, and repeats that for up to 120 s. With five members and a thousand tiny files, one pass took longer than that.
Near its end node 0 refused one entry, and at once fetched that file from a peer, as it does when a read finds one damaged. That took 25 ms, but the check had no time left to look again.

**The change.** A refused read is repeated once, a second later. The 120 s are unchanged, and so are the nodes.
On that commit the seed then passes, and still fetches that file. Later nodes give it another run.

**Is it as strict?** It accepts one case more: a member that lends the entry within a second of being asked for it. A shorter trail already had that second, by the next pass.

## Reads that never caught up

Seed 12690735732540 of `split` has groups of twelve. The check read their trails in turns, from each member's beginning, while the logs grew. After 1,650 simulated seconds, one read took over its own 120 s.

It now reads all members at once, and from each distinct beginning only once. Each is still read to its end, and no limit has changed.
On the same nodes, those of `9906051f`, the seed fails without this, and passes after 91 s with it.

**An independent check** read both changes. Reading at once is as strict. The repeat is a little looser than is said above: the check used to need one whole pass with no refusal, and now a member may refuse every first read.
The consumer that reads the feed again still fails on any 410. That the simulator had damaged that file is inferred.

## The repeat, tightened

A member may now refuse one read for each file of its trail that the simulator has damaged, counted as the read begins. With no such file it may refuse none.
On the nodes of `642e5a61` the first seed still passes, with refusals that its damaged files cover. Of 331 kept runs, only `upheaval` 325476640248 ends differently, and it passes.

**An independent check** read it. It is stricter than the repeat that it replaces, and as strict as the first check for a member with no damage.
For a member with damage it is still **a little looser** than the first: refusals are counted, and not matched to the damaged files.
