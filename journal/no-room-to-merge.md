# A majority with no room to merge stays full

**This is open.** A merge must write before it can free anything. It needs room for one run of each of two layers, and two steps: up to about 80 MB. If a majority of a group's disks have
less, the group refuses writes until somebody adds space, however much of its data is deleted or expired. No data was seen lost. Reads went on in all runs but one.

Another program that fills the disks and keeps the space can bring this about at any size. On small disks [the group gets there by itself](own-writes-fill-small-disks.md): replicas
[try to keep that room](garbage-fills-a-follower.md) against their own writes, but at 220 to 250 MB, overwrites and one node's absence for a few seconds were enough. A second fault before the first
is repaired can do it too: the log cannot be cut while only one replica has a table. On a disk of 3 GB or more the reserve is larger than a merge needs, but no independent check has tried that size.

**Test.** `a_group_frees_its_expired_rows_however_little_room_it_has` in `testing/sim/tests/scripted/cramped.rs`, which is expected to fail.
`cramped::nothing_stays_full_whatever_happens_to_one_replica_at_a_time` failed for 2 of 160 seeds in its author's last wide run, and the cause was not found. The 8 fixed seeds that CI runs pass.

**Tried.** Merges may take three quarters of the reserve once a replica has been short for three seconds. The log gives up its spare files, and one stuck follower is given a copy.
None of that helps if the room is still too little on every member.

*Argued, not built:* punching holes in a run as a merge passes through it, which would need a new way to check and to copy runs. Or ballast as large as a merge needs, on every replica.

An independent check repeated its runs on disks of 220 to 250 MB after these fixes, and two of three still ended with a shard that took no writes. In one of those, after a single
absence of 8 s, a read failed too. Of sixteen shorter runs with only kills and absences, three ended with writes refused and two with a replica that never finished its copy. The
replicas' own writes [had filled the disks](own-writes-fill-small-disks.md). Adding space cured those five within three seconds, and no acknowledged write was lost in any run that
could be audited.
