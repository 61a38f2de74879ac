# A first reader that drew the leader

`naming::a_feed_that_is_first_read_under_load_has_every_commit_after_its_hold` delays a consumer's first hold on its way to the decision leader. The consumer drew its coordinator.
When that was the leader itself, no message could be held, and the script stopped before it had checked anything.

**The change.** The first hold goes through a follower. The draws are as they were, and no check changed. It has had no review yet.
