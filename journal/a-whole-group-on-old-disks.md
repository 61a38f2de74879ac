# A whole group on old disks

**Problem.** Safety is promised for one bad disk in a group. But restoring all three from a backup is what
people do, and only a shard had been tried. Scripts for each kind of group, with and without a reboot, found:

- **A known loss could be forgotten.** The witness's verdict was kept in memory, so a replica that had started on an
  old disk and then rebooted came back sound. It now goes into the log at the start.
- **A shard served without its lost commits**, with an alert, though nobody had vouched. So did one whose
  replay of a commit failed, and the feed then let that commit go: a bug in replay would have lost a sale.
- **The catalog issued its timestamps again**, even after a `vouch`. A read then missed two sales of three.
- **A decision group gave out its places again.** The shard's log seemed to have the new commit, the feed
  dropped it, and the next failover lost it with no sign.

**Options for a shard that finds a gap or a failed replay.** Go on if there is a gap, since somebody has
presumably vouched, and halt only if the log and the feeds meet. Or halt in every case. The first is wrong
after a reboot, when nobody has been asked. The second costs the operator one more `vouch`, given with the
size of the loss in view. It won. A halt needs no record: every later leader finds the same.

**A shard that keeps its leader** makes no takeover. So a stage request says where the feed ends, and the
first of each decision term is held against the shard's log. The leader only hands over, and the takeover
judges. At first a late request looked the same, as did one from a deposed decision leader, and a healthy shard
changed leader for nothing. So each page now says in which term it was read, and only a later one is suspected. Halting at the first repeated *place* was too late: that commit had
been acknowledged.

**The catalog** could leap some terms after every reboot of all three, but two restores of one backup would
leap to the same term. It could take its term from the clock, but a clock a few decades ahead would use up all
24 bits. Shards know the newest timestamp best, but a store node that lied could use the terms up too. So
coordinators remind it.

**A decision group** at first went on answering for the ids that it had forgotten, and aborted them if asked. Only the
shards can know better, and we took that to mean a choice between wrong answers and letting one shard that is down
after a power cut hold up every outcome. There is a way between: a *roll call*. A new leader asks
every shard how far its feed went, waits for at most a second, and halts whenever an answer shows a gap. A backup that
is more than a moment old is given away by almost any shard. The cost is that after a restart of a whole group,
outcomes wait for the shards' elections, or for that second if a shard is down.

- *Every new leader could wait*, but each failover would then wait for the slowest shard. So a replica that has heard a
  leader serve does not. A first draft, not kept in the history, excused one that had applied a new decision, which in an idle group is nobody.
- *A second draft excused such a replica from asking at all* (`35311f8`). A review showed that a change of leader then ended a halt
  that had come late, and that two old disks beside a lagging third were never found out. Now every leader asks.
  A second review showed the successor of a halted leader answering before it had heard back. Letting that trust lapse after 2 s (`a712c54`)
  only narrowed the gap, so a halted leader now tells its followers.
- *A halted leader must keep its term to itself.* The first draft told the shards, as any new leader does. When the
  newer disks came back, with a lower term, the shards ignored them.
- *A deposed leader sees the same gap*, and so may one whose disk is behind its followers'. So it confirms that it
  leads, and applies all that it has proposed, before it raises the alarm.
- *The price.* A store node that lies can now halt every decision group until an operator vouches. Before, it could
  only have them change leader. We put a wrong outcome after a restore above a stoppage after a break-in.

**Wrong guess.** That any replica may say how far its shard has logged. That was true while places only rose.
After a `vouch` had taken one back, a restarted follower gave the old one, and the feed dropped a new commit.

**Another.** That a term has one leader. On old disks a shard elects a second in a term that it has had before, and
the coordinators kept the first, so after a `vouch` nobody found the shard. The test on real processes failed 13 times
in 18 on a busy machine, and none in 18 once a coordinator believed the later word (`1aa5ea4`).

## What is detected

A backup here is a copy of a disk, and the steps are those of [the procedure](../docs/recovery.md#a-whole-group-on-old-disks).

If the hosts have not rebooted since the newer disks were in use, the witnesses expose the old ones, unless they were [resumed with their memory](../docs/recovery.md#resumed-virtual-machines), and the group
waits. So it does once a member that kept its newer disk answers. Otherwise, after a reboot, only other groups can notice:

| on old disks | how it is detected | what can still go wrong |
|---|---|---|
| A shard | Its new leader finds that the decision groups have sent it more than its log has, and halts. | Nothing, unless the decision group is old too. |
| A decision group | It serves nobody until every shard has said what it has, and halts if that is more than it knows. A shard that has a forgotten commit stops voting for it, so nothing is applied twice. The answers also bring back the shards' fences and its own latest term. | It is missed if no shard had logged a lost commit. After a `vouch`, **`resolve` reports committed ids as aborted**. If a term is used twice, a shard may only raise an alert. |
| The catalog | It issues no timestamp until every decision group serves, and has named its newest and the shards' latest terms. It moves on to a later term than they or any node can name, and revokes the tokens that any layout lists. | Tokens that were created since are gone. [Its page](bugs/restored-catalog-changes-snapshots.md#what-remains) has the limits of the rest. |
| The catalog and every decision group | As for a decision group. Nothing is read meanwhile. | The same. |
| Every group | Only by differences between the backups. | Everything since the backups is silently gone. |

A catalog on old disks takes the latest layout from any coordinator that still has it.
