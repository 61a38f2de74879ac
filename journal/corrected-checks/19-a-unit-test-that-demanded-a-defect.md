# A unit test that demanded a defect

A test of the placement policy demanded that a leader which waits 900 ms never moves to a follower on a crowded machine. That
[broke the five seconds](../a-late-leader.md). It now demands a move in four rounds, and `idle-follower-looks-quick` needs one edit for two. An independent review, from the
code, found it as strict, provided that this planted bug was still caught. It asked for a count of needless handovers on crowded real cores: in runs
far beyond what the cores could carry, the old policy made none in two runs, and the new one three in seven.
