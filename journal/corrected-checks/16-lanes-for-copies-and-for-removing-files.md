# Lanes for copies and for removing files

The lane for checkpoints was [split in three](../bugs/giving-room-back.md). Wherever a random fault stalled it, all three are now stalled, with the same draws, and so in two
scripts about copies. The simulated disk now counts a removed file for as long as it is open. An independent review, from the code, found the second of those
scripts, which would have become weaker without a change to its text, and found the rest as strict. No random fault stalls one of the three alone.
