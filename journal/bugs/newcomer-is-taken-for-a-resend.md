# A newcomer was taken for a resend

**How it showed.** `buyers_who_come_after_a_surge_do_not_join_the_crowd_that_is_still_resending` failed in 2 of 32 runs: one buyer who came after the surge waited 4 s.

**Cause.** The filter of ids that were turned away has a random hash, and each id marked four bits of one word. Beside the test's crowd of 64,000, it then mistook about one id in 100,000, and that buyer waited as a resend.

**Fix.** Each id marks two words. By calculation that is about one in a billion for that crowd. A fixed hash would have made the test pass, but would have helped no buyer, and would let a caller aim at others' ids.

**Test.** The same one, unchanged. The filter's own test now allows one mistake in 5,000 beside half a million ids, in place of one in 100.

**Cost.** A second hash and a second cache miss for each commit, only while the node has lately turned somebody away. The memory is the same.
