# Nodes start slowly at the peak

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** At the peak, with every node on one machine, nodes took up to 12 s to start, and outcomes 11.5 s after a power cut.

**Cause.** A node does not serve until it has read every file of each of its logs, past the page cache. That includes the files that are only waiting to be reused. At a sixteenth of the peak a
decision group's replica had 29 to 41 MB of them, and a shard's 4 to 20. A cluster of full size has 210 replicas, so several gigabytes come from one disk. A coordinator reads its logs
one after another, which fits its being the slowest. After a reboot, each node also read its tables into the page cache, at the same time.

Thirty nodes with 588 MB of logs and 1,337 MB of tables, on four cores, started in 0.42 to 0.57 s without that filling, and in 0.83 to 0.92 s with it. We have not traced a start at the peak itself.

**Tried.** A node now fills the page cache only after it has read its logs: `a_start_reads_its_logs_before_it_fills_the_page_cache`. That has not been run at the peak, where nodes that have started
still compete with those that have not. To skip the files that are not needed would save perhaps half. But which are needed is known only from the newest frames, and the same reading is what finds
an old or damaged disk, so that was left alone. With a disk for every few nodes, as in production, each has a hundred megabytes or two to read.

[A coordinator's work grew with the square of a backlog](short-pause-jams-commits.md), also when it applied its log again at a start. That is fixed, and may be part of the rest.
It has not been measured again.

**Expected to fail:** `test_recorder[slow-start-at-the-peak]`, in `tests/test_known_issues.py`.
