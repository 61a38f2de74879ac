# A control that was at the limit

The control of `dead-machine-slows-a-recovery.py` was a power cut with syncs of 180 ms and every machine back. That takes about 4.0 or 4.9 s, on release 0.4 as on `78063bbf` (four runs each), where 5 are allowed.
So it fails now and then, and the script then gave no verdict. CI used to skip that. Now that it does not, three tries in a row took 5.0 to 5.2 s, and failed a run.

A late recovery is the bug, and no fault of the setup. So that scene is now a case, with the same delay and limit, and fails the script if it is late. The three cases with a dead machine are unchanged.
The new control leaves out the slow syncs instead, and is held to the same 5 s.

An independent review found the old control wrong, and the script as strict. But CI would then have expected any lateness of that scene, however gross. As the review suggested, over 8 s is now an error, which fails CI.
The script as a whole may take 100 s in place of 75, for its fifth scene.
