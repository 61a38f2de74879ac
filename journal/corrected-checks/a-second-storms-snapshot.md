# A second storm's snapshot

The simulator gets a machine's snapshot by telling the story again. In a story with two storms it stopped at the first snapshot, whichever was wanted.
`reshape` seed 880202100062 then asked for a node that did not exist yet. Since `b77a881e` it stops at the right one.

**An independent check** found the old behaviour wrong: it resumed a machine from another time than the one for which it had looked for witnesses.
A story with one snapshot goes as before. No check, limit or seed changed.
