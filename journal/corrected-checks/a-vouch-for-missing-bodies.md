# A test that wanted commits given up unasked

`naming::a_shard_halts_if_an_operator_goes_on_with_too_few_pieces_of_its_commits` loses ten of twelve disks, vouches for them, and wanted the shard to halt within 20 s.
That could only happen because [the leader dropped the commits by itself](../bugs/leader-speaks-for-a-shard.md).

**The change.** The losses are the same. The vouches are repeated after a second, for any member that is still not sound. The leader must report the missing bodies within 15 s of that, and keep them for 5 s more.
After a vouch for the leader, the shard must halt within 5 s, and name a transaction.

**Is it as strict?** It still demands that the loss neither hangs nor passes unnoticed, and the planted `lost-bodies-awaited-for-ever` now hides the report. It allows one more vouch.

**Review.** An independent review, by reading, found the old test wrong and this one as strict. The seats now restart before the disks are lost, and not after, which changes nothing that it checks.
