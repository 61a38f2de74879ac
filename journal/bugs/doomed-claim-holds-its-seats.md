# A claim that waited for another shard kept its seats

**Found** by an independent check of the stores' operations.

**How it showed.** While a shard of the orders was down, each claim that needed it kept its seats from everybody for 3 s. Other buyers got worse seats, or `busy`. A claim that queued for a key in another shard did the same for 2 s.

**Cause.** A branch for a silent shard goes first and alone, so that the attempt holds nothing meanwhile. But a claim's pick goes before even that, and its mark stayed until the attempt ended.

**Fix.** The attempt *yields* its seats: at once if that shard is silent, and otherwise when its queue has stood still for 200 ms. It keeps its place there, so a refusal still has its true reason. If the branch gets its vote, the attempt begins again with a new pick.

| option | why not |
|---|---|
| Send no pick while a shard is overdue | Only an answer ends that, and the other branch may depend on the seats. A sold-out block would also go unreported. |
| Yield whenever the shard is overdue | An overloaded shard is overdue too, and each claim would then be sent to it twice. |
| Let marks expire sooner | Under load, claims would be given the same seats. A stream of doomed ones would still hold them. |
| Begin again at a standstill, as an attempt that holds keys does | The next attempt would pick first again. It would end as `unavailable`, not `busy`. |

**Cost.** Such a claim still marks its seats for one round trip. One that goes through after all takes a second attempt.

**Tests.** `claims::a_claim_that_waits_for_a_silent_shard_keeps_no_seats_and_picks_again_once_that_is_back`, the one after it, and [the script](../../testing/defects/doomed-claim-holds-its-seats.py).
