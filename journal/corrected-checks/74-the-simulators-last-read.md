# The simulator's last read, on a machine that is slow between turns

`cold` seed 38633649330 failed because its last read of all the data timed out for 60 s. Each try was given one second, or more on a machine with a `slowdown`.
This machine had none, but it drew 1.9 µs of work for each turn and 0.8 ms between turns, which makes it over 400 times slower than a real one. The read made steady progress, and took 1.13 s with a cold cache and 1.15 s with a warm one.
No promise gives such a machine a second for it, so the check was wrong.

The first try is unchanged. If one node spent over half of a try between turns with work left, the next try gets that time added. So a run that passed is the same run, a read that waits for a disk, a lock or a message still has one second,
and one that spins for ever still fails after 60 s. The seed passed with this change alone, and is kept.
`storm` seed 158090502867 failed in the same way. An independent check agreed that the old check was wrong, and that only gaps which the simulator imposes are refunded.
It noted one loss: on such a machine, a read that does several times too much work is no longer noticed here.
