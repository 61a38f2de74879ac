# Nodes start slowly at the peak

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** At the peak, with every node on one machine, nodes took up to 12 s to start, and outcomes 11.5 s after a power cut.

**Cause.** Most of the time goes on starting 162 nodes from one disk. The rest is not known.

**Tried.** Nothing of its own. [A coordinator's work grew with the square of a backlog](short-pause-jams-commits.md), also when it applied its log again at a start. That is fixed, and may be part of the rest.
It has not been measured again.

**Expected to fail:** `test_recorder[slow-start-at-the-peak]`, in `tests/test_known_issues.py`.
