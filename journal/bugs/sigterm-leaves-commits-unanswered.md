# A coordinator that was told to leave left commits unanswered

**How it showed.** After SIGTERM, up to 16 of 16 clients lost their connection with a commit on it that had committed. Under load the exit took 1.74 s.

**Cause.** Open connections went on bringing requests, so there was never a moment with none unanswered. The node left at its deadline, with whatever it had.

**Fix.** It begins no commit, read or question about an id after the signal. Connections are asked to close after their answers, and streams stop reading and end. After 1 s, what is still under way is answered as unknown.
The answers then have 0.1 s to be written. In two runs on five cores, offered about three and four times what they could take, eight nodes left in 0.09 to 1.23 s.

**Test.** `connections::a_coordinator_that_is_told_to_leave_answers_every_commit_that_it_takes`, and `a_node_that_is_leaving_begins_nothing_and_answers_what_it_has_begun`.

**Cost.** A handover has 1 s, where it had 1.5 s.

**Checked.** An independent check raced 2,500 commits over HTTP with five revocations, one with the shard paused for 11 s, and with SIGTERM, and audited the store. Nothing that was refused had taken effect, and nothing committed late or unanswered. It only read the code for gRPC.
