# A script demanded the move that it was about

`testing/defects/move-drops-the-second-copy.py` reached a verdict only if `host remove` took the replica away within 10 s, while another was cut off from its group.
The planner now [puts that move off](../bugs/move-drops-the-second-copy.md), so the script ended with "nothing was moved".

**The change.** It waits the same 10 s, and goes on with the same faults whether or not the replica has moved. Once the shard has recovered, it demands that the move has been made.

**Is it as strict?** A build that makes the move meets the same scene, and is judged the same way: 372662da still fails. One that never makes it, or refuses the removal, still gets no verdict.

**An independent check** read the change, and did not run the script. The old one was wrong: it demanded the unsafe move. The new one is as strict, with the same faults, limits and verdicts.
It demands the move only if the shard recovers by itself. A shard that waits is judged by the seat's owner after the vouches, whether or not anything has moved.
