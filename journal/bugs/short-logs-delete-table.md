# Shortened logs had the last copy of a table deleted

**How it showed.** An operator cut the logs of all three replicas short, and rebooted. The shard halted, as it should. But the table files that the short logs did not name were deleted.

**Cause.** A start sets such files aside, and they were removed once the replica was sound. Three short logs find each other sound.

**Fix.** They stay until the group has served since its machines booted, which a shard does only after the decision groups have confirmed its log: part 11 of [the rule](../old-disks.md).
If an operator vouches for the halted leader, they stay after that too. An independent check found that a first version deleted them then.

**Test.** `losses::table_files_that_a_shortened_log_does_not_name_are_kept_while_the_shard_halts`.

**Cost.** After a power cut, the remains of an interrupted merge keep their room until the group serves.

An independent check ended a roll call by hand in both ways after the last fixes. The files that had been set aside were kept, and the group halted when the shards returned.
