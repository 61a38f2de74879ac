# A broken leader's handover failed the check, if that had only just begun

`rush` seed 5218796619431 failed on 7790aeb0 with "seats-0 lost its leader".

**Why the check was wrong.** `keys_keep_clearing` allows a shard to be without a leader while a broken one hands over to a healthy one. But it knew who had led only from its own earlier looks.
Here a leader with a slow disk began to hand over 25 ms before the first.

**The change.** It is told who led during the five seconds before. That is read from the simulator's own records, so no run changes its course, and on that commit the same run passes.

**Is it as strict?** It allows at its first look only what it allowed at every other.

**Review.** An independent review, by reading, accepted it. No limit, seed or workload has changed, and a healthy replica must still lead within `HANDOVER`.
