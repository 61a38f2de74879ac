# Scale, after the commit path was rebuilt

## The questions

On one machine of 32 cores, `04af4c3d` buys 81,000 a second with a median of 16 ms, against 54 for `f7c2f21`. Its p99 is set by stalls of the one disk that
162 processes share, and the rate cannot go much higher before the cores run out. That leaves three questions that one machine cannot answer.

1. With a disk for each machine and a real round trip, what is the peak's p99, in turns with `f7c2f21`?
2. What is the highest rate, and which thread or link is full there? On one machine all the cores fill before any one thread does.
3. Do a power cut of every machine, a partition and a destroyed machine leave a clean audit, and does the cluster heal? Killing a process loses no unsynced write.

The smallest cluster that answers them is the one that the goal is stated for: 12 coordinators of 4 cores, 42 store machines of 2, and 3 generators of 8.
