# New commits delayed the outcomes of a backlog

**How it showed.** Two of 2,667 fresh runs of the simulator's `rush` story missed the five seconds: seeds 361106149765 and 5361106150316. Each had over 3,500 ids in doubt,
on the slowest machines. Their last outcomes took 6.1 and 5.9 s, and on `714682b` 6.2 and 6.6 s.

**Cause.** A decision leader went on beginning new commits, each of which costs it several times what a `resolve` does. [Gateways favour resolves](../forwarding.md), but that did not leave them enough of the leader's time.

**Fix.** A leader already kept room for `resolve`. Now, while a sixteenth of its room is taken by ids that it is cancelling, commits may take only a 128th. The two seeds take 3.8 and 4.6 s.

**Test.** Both seeds are in `testing/sim/tests/regressions.txt`.

**Cost.** With the default room, while 3,750 cancellations are under way in a group, only 469 of its commits can be. The rest wait briefly or get 503, and are sent again. [Those that are stuck no longer count](resolve-flood.md).
The margin is still thin, since no leader can decide more ids in five seconds than it has time for.

**Attempts that failed.** Halving what a gateway forwards gave 5.2 and 5.5 s, and giving commits one place in 64 there gave 5.6 and 5.9 s. Turning every commit away meanwhile
gave 3.7 and 4.4 s, but would let a flood of `resolve` calls stop all sales.

**Checked.** 5,333 fresh runs of `rush` passed. An independent check read the change and found no way to a wrong count or a wrong answer, and under a flood of `resolve` calls on real processes sales stayed at 16,100 a second, though outcomes still took 9.9 s and it did not confirm that the new limit was reached. By reading only, it found that the 469 places are a cap and not a reserve: commits that wait for a busy key or an absent shard can take them all, and 52,500 pending cancellations still leave none.

A later independent check sent 12,000 resolves and 2,000 commits of the same ids at once, four times, froze the followers for a moment, and twice killed the leader. No id had two outcomes, the store agreed with each, and 1,000 commits succeeded straight afterwards. It did not time the outcomes, or confirm that the limit was reached.

**The margin is still thin.** Seed 5361106150316 failed again at `7a2703d3`, and passes on later code with about half a second to spare. Nothing was changed for it until it [failed a third time](refusals-delay-outcomes.md).
Its decision leader's disk stalls at the healing, and the successor begins 0.9 s later. That one's thread is then 95% busy for 3.5 s, and cancels about 1,050 ids a second on a machine that is 128 times too slow.
Five in six of the requests that it is sent end in a cancellation, so there is little left to shed. It would take a cheaper cancellation, such as many ids in one request and one record, which was not built.
