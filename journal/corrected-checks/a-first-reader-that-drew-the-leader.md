# A first reader that drew the leader

`naming::a_feed_that_is_first_read_under_load_has_every_commit_after_its_hold` delays a consumer's first hold on its way to the decision leader. The consumer drew its coordinator.
When that was the leader itself, no message could be held, and the script stopped before it had checked anything.

**The change.** The first hold goes through a follower. The draws are as they were, and no check changed.

**Review.** Accepted, by a model that did not write it. The draw is still made, the choice ends with the hold, and the script still fails unless a message was held and its probe was reached.
