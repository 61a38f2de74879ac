# Twelve coordinators with very slow disks split their votes

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** A group of twelve replicas, whose syncs all take 3 s, loses its leader. In three runs of twelve in the simulator, no other served within a minute. With syncs of 1.8 s it takes 6 to 10 s.

**Cause.** A candidate asks for votes only after its sync. Others stand meanwhile, each votes for itself, and none gets seven.

**Tried.** A replica with slow syncs [lets the first candidate go first](very-slow-syncs-elect-nobody.md#groups-of-five-and-more), once in a term. That is enough for five replicas. To give way once to each candidate was no better.

**Expected to fail:** `twelve::eleven_of_twelve_elect_a_leader_though_syncs_take_three_seconds`, in the simulator.
