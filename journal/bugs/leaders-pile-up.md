# Several decision groups end up led by one coordinator

**What a user sees.** On hosts of uneven speed, `ledgerline status` shows a few coordinators leading most of the decision groups, and the cluster carries less than its size allows. No answer is wrong.

**What to do.** Nothing is needed below capacity. Each group goes back to its preferred coordinator once that has been well for a while, which can take up to eight minutes.

**Seen** twice on [54 machines](../where-the-time-goes.md), with eleven groups, after overload. One coordinator led four groups, and then one led five.

**Likely cause**, from the logs and by reading. A leader whose machine loses its cores hands over to the follower that measures best (`crates/node/src/placement/policy.rs`).
Each group chooses by itself, all see the same best machine, and a follower's health does not count the groups that it leads. How much that lowers the ceiling was not measured.

**A fix to try.** Have followers report how many busy groups they lead, and prefer the fewest among those that outdo the leader.

It has no test yet.
