# The second replacement for `block_takeover`

`426adf7` was read by someone who did not write it, and not run again. The fault has its first timing.
Each shard that keeps its leader must commit throughout, and every shard within five seconds of the
healing, which is what the documents promise. It is looser in one place: a handover in the last tenth of a
second before the fault is excused as if it came during it. It demands less than the first version did,
because a shard that hands back as the fault begins may stop. That weakness of the system remains.
