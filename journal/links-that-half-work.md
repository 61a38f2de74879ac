# Links that half work

**Problem.** A cut link was survived, and a slow one was not. With 2 s each way between a decision leader and a shard's leader, every commit
to that shard was aborted, and no leader moved. Three parts look for cuts: the placement's prober, the coordinators' detours, and the directory,
which has reads relayed. Each took any answer as a sign of life, however late. The prober did time its pings, but left the slowest leader out of its mean.

**How we knew the kind.** The simulator healed every fault within seconds. A new story, `chronic`, never does. With only the
[timestamps](bugs/slow-link-gets-no-timestamps.md) and [the group of twelve](bugs/rejoining-follower-stops-twelve.md) mended, it failed 25 of its first 271 runs:
22 for slow links of all three sorts, and three for [a follower that kept restarting](bugs/brief-lives-stop-a-group.md).

**Decision.** All three parts keep one measure of a link, its *lag* (`crates/protocol/src/lag.rs`): a moving mean of the wait for an answer, in which a lost
question waits until a later one is answered. A link is given up for a way whose lag is under half of its own, and 250 ms less again.

| link | what is done |
|---|---|
| between two coordinators | Messages take a detour. |
| from a gateway to a shard's leader | Reads are relayed. |
| from a decision leader to a shard's leader | The decision leader hands over. |

## Options

The first four were argued, not built.

1. *Drop answers that are later than some limit.* Where every link is that slow, everybody would seem cut off from everybody. And it does not see a link that flaps.
2. *Count the slowest leader in the mean.* Among fifty shards it would be lost, and among two it [once moved the wrong leaders](one-placement-policy.md#what-the-drafts-got-wrong).
3. *Count the rounds without an answer.* A node that was paused would be held against the leader alone, since followers begin to measure only afterwards.
4. *Relay every read that is sent again.* It needs no measure, but a shard would run a costly read twice.
5. *Compare lags.* Chosen. One stall counts once, and for a second at most, so it cannot make a link poor.

## What the drafts got wrong

- **The policy threw its evidence away.** It starts again when a leader has caught up with what a follower reached at first, and a leader with a poor link
  has no gaps, so it had always caught up. Four of 2,701 runs showed that, all with flapping links.
- **Reads went back to the slow link** at its first answer, until the mean had risen. The directory now counts one late answer in full.
- **Leaders moved for a link between coordinators.** A link that turns slow all at once is silent for one round trip, and the catalog's or a decision group's leader left
  after a second of that. It need not: a follower that reaches more is itself a detour. Such a link now has 2.4 s in which to answer.
- **A loss counted for too little.** It was priced at a repeat after 400 ms, but a branch's later repeats are 800 ms apart, and five losses abort its sale.
  One of 2,701 fresh runs kept a link that was down for 43% of the time. The prober now finds a link poor after two losses in about ten pings.
- **Losses between coordinators could hide.** One of the next 2,701 runs kept such a link. The first guess was the same weight, and raising it changed nothing.
  Both ends lost the same rounds, so each echo came late, and its sender's time of holding it excused that. A hold of over a round now counts as a loss.

## What remains

A round trip of under 250 ms moves nothing, so a commit that crosses such a link several times can take a second. A link that loses under about one message
in ten is kept too, and each loss costs a repeat. The story has one fault at a time, and a light load.
