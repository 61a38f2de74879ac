# Nobody relayed for a coordinator that was cut off from one leader

**How it showed.** A coordinator that could not reach one leader answered "unknown" for that group's ids for as long as the link was cut. It cost time, and gave no wrong answer.

**Cause.** A coordinator sent only to the leader itself.

**Fix.** The reminders that coordinators exchange four times a second now say who hears whom. After about a second in which a link has not worked both ways, each end sends by way of a third coordinator that reaches both
(`crates/coordinator/src/shared/detours.rs`). That covers requests, their answers, timestamps and the news of leaders, but not Raft. A store node's detour is dropped.

The Rust client, if it cannot reach a leader itself, also passes over the coordinators that name no leader for that group. During an election a slow call may then be resent once or twice more.

**What it does not cover.** A link that is only slow or lossy is still used, and there is no way through two others. A coordinator that is cut off from a shard's leader [has another way](reads-take-no-detour.md).

**Tests.** `scripted/detours.rs`, and `calls_for_a_leader_that_is_out_of_reach_go_through_someone_who_hears_from_it` in `crates/client/src/routes.rs`. `rush` [no longer avoids](../corrected-checks/31-a-coordinator-that-is-cut-off-from-the-leader.md) such a coordinator.

**Cost.** A reminder has one more byte for each coordinator. A detour takes two hops, and the third coordinator's bandwidth. After a link is mended, it may go unused for half a second. The peer protocol has one more message.

**Checked.** An independent check cut each link between three real coordinators in turn, under commits and reads through all of them. The longest gap was 1.2 s, and the store matched all 2,824 commits. It also reproduced the reads that are still open.
