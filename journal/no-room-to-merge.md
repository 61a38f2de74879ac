# A majority with no room to merge stays full

**This is open.** A merge must write before it can free anything. It needs room for one run of each of two layers, and two steps: up to about 80 MB. If a majority of a group's disks have
less, the group refuses writes until somebody adds space, however much of its data is deleted or expired. Nothing is lost, and reads go on.

Replicas [keep that room](garbage-fills-a-follower.md) against their own writes, and on a disk of 3 GB or more the reserve has it anyway. So it takes another program that fills the disks
and keeps the space. On smaller disks, a second fault before the first is repaired can do it too: the log cannot be cut while only one replica has a table.

**Test.** `a_group_frees_its_expired_rows_however_little_room_it_has` in `testing/sim/tests/scripted/cramped.rs`, which is expected to fail.

**Tried.** Merges may take three quarters of the reserve once a replica has been short for three seconds. The log gives up its spare files, and one stuck follower is given a copy.
None of that helps if the room is still too little on every member.

*Argued, not built:* punching holes in a run as a merge passes through it, which would need a new way to check and to copy runs. Or ballast as large as a merge needs, on every replica.
