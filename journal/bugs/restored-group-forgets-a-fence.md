# A restored decision group took a deposed leader's vote

An independent check found these four by reading, and reproduced the first three in the simulator. All are things that coordinators on old disks forget, and that the roll call did not ask about.

**A seat was sold twice.** A decision group is backed up. A shard's leader is paused, and its successor sells a seat through another group. The first group is restored. It has lost no commit, so its roll call passed, but it has lost the successor's fence.
The old leader woke, and its vote for the same seat counted.

*Fix.* A shard's answer names its term: the leader's own, or that of a replica's last entry. The group logs that as a fence, and after a reboot it does not serve until the record is applied. A takeover of that same term still logs its own fence.
A halted leader goes on asking, so that it has the fences by the time of a vouch.

**Every commit of a restored group was aborted as `unavailable`,** with nothing amiss in `status`. The shards' leaders had heard of a later term of it, and ignored its requests.

*Fix.* The answer names that term, and the group moves beyond it. It always believes this until it has served since the reboot, during which a store that lies [could hold it up anyway](silent-store-holds-up-rebooted-groups.md). The log names the shard.

The shard may answer only later, as after a vouch or when one member never rebooted. At first that answer was ignored, since a shard that lies could otherwise depose every leader. Now each coordinator believes each shard once for as long as its process runs.
The leader first logs the fences that it was told of, and if it has found a loss it stays, halted, until a vouch. Its successor would otherwise serve until it had the same answers.
Under harmless faults only a leader that has already been deposed hears of a later term, and it steps down as Raft would have it.

If the shards' leaders have restarted, none names the later term. The coordinators outside the group still knew it, and sent its commits to the leader that they remembered. They now follow a leader of an earlier term once that one has been silent for two seconds.
If a deposed leader is followed by mistake, that is as if the later news had been lost, and the true leader's next word ends it.

A group that is resumed with its memory holds no roll call until its next election, so it could be ignored until then. That is [fixed](restored-group-is-ignored.md). A leader that has already believed that shard once can still be, until it is restarted.

**A restored catalog opened below a read's timestamp.** It asks the decision groups for their newest, and only a read had had one of its later terms. The shard then demanded more than the catalog would ever issue. After a change of the shard's leader, commits went into the old snapshot.

*Fix.* The answer names the highest timestamp that the shard has seen, and the group passes that on to the catalog. It believes at most 4,096 terms beyond its own newest commit, so that a store cannot use them up.
A read is not logged, so this needs the shard's leader to have stayed up, and some decision group to have held a roll call since. A coordinator that stayed up reminds the catalog too. If none of those remembers the read, its snapshot can change, as [recovery.md](../../docs/recovery.md#a-whole-group-on-old-disks) says.

**A vouch lasted as long as the process.** The replica that was told never held a roll call again, so after a second loss it called a paid order aborted.

*Fix.* It goes on asking, leader or not, without holding anything up. Once every shard's leader has answered with a place that is not ahead, the vouch has lapsed.

**Tests.** `forgotten.rs` in the simulator has one for each, and eight planted bugs go with them. `a_restored_decision_group_commits_on_a_shard_that_names_its_later_term_too_late` was an expected failure, and is otherwise unchanged.
Three more show that a late answer with a loss halts the group first, that a liar is believed only once, and that the other coordinators find the group.
On real processes, a group that went back from term 7 and heard its shards late stayed in term 2 and aborted every sale. With the fix it moved to term 8 and sold.

**Cost.** The answers have more fields, in peer protocol 7, and decision logs one more kind of record, in directory format 11. After a power cut of the whole cluster a decision group makes one more write before it serves.
A shard that lies can cost a decision group one election for each start of one of its members. It can end a vouch by agreeing once, and then [halt that replica again](lying-store-halts-decisions.md).

**Checked.** The same check found that its four tests pass, and that a liar could hold a rebooted group up unnamed by naming ever higher terms. Only its first answer now counts for that.
In its 3,000 random restores of a decision group, two aborts were forgotten, of which no shard keeps a trace.

Another independent check attacked the late answer. In 12 restores that had lost a sale, the group halted, and committed again after the documented vouches. It found the coordinators outside the group. It then read that last fix for harmless faults, and found nothing. Its 12 cases pass.
