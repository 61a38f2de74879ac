# Fewer waits in a row

With groups of twelve, a winner at the peak waited 45 ms at the median, and the leader's histograms explained 29 of them.
`decide` took 16 ms where a sync took 3. So the first change was four more histograms: `wave`, `entry`, `replicate` and `tally`.

## How it was measured

The real peak could not rank these changes. The machine was compiling all the while, at a load of 150 to 230, and medians
went from 68 to 875 ms with the disk's syncs. Switching eight changes on and off every 400 ms within one run, in a
factorial design, still left ±14% on each effect. **No gain below has been shown on real processes.**

The figures are from the simulator, which has queues for disks and threads, but none for cores:

```sh
cargo run --profile sim -p ledgerline-sim --example waits -- 50000 4000
```

That is 50,000 checkouts and 5,000 reads a second, on twelve coordinators with four busy groups, and 48 shards. A hop takes
0.3 ms. A *quick* disk's sync takes about 2.3 ms on average (`4000`), and a *slow* one's 6 (`10000`). Each figure is one
simulated second of one seed. Times are mean/p99 in ms. [The patch](fewer-waits-in-a-row.patch) has the three changes that lost.

| | wave | validate, with that | timestamp | entry | replicate | tally |
|---|--:|--:|--:|--:|--:|--:|
| Quick disks, before | 2.7 | 3.5 | 1.8 | 0.1 | 5.1 | 5.5 |
| Slow disks, with only the tally as before | 2.7 | 3.8 | 1.5 | 3.9 | 16.9 | 19.1 |

**Why `decide` was five syncs.** It is under four of the *mean* sync, which a long tail puts well above the median. A frame and its seal are
two. Once those take longer than a tick, an entry finds its followers still writing, and seven disks must finish: 2.9 in all. The
leader also closes no entry before it has synced the last, nor a fourth while three are under way, which adds 0.7. The tally was the same
story, with 3.2. So the disk's syncs are two thirds of the wait, or more, and fewer bytes help more than anything here.

## What each change gains by itself

| change | before | after | costs |
|---|---|---|---|
| Endorsements | 87,800 messages a second for timestamps; timestamp 1.8; read 2.6 | 31,700; 1.5; 2.3 | Three kinds of message |
| Aborts share a round | 76,000 messages a second within decision groups | 55,200 | Up to half a tick for an abort's keys. At this load nothing: 5.5 both ways |
| No round after the leader's own sync | 55,500 of those | 43,800 | 0.1 ms in `replicate` |
| Tallies at idle shards, slow disks | Tally 19.1/37 | 15.7/27 | 23% more syncs in shards |
| The same, quick disks | 5.5/11 | 5.3/9 | 2% more |

The first three halve what coordinators send each other, and each message is a wake-up as a rule.
The third was measured without the two spare followers that it now demands.

### Endorsements

An even catalog's leader withheld each range until a round of confirmation was back: four hops and 36 messages. Now it passes the range to seven
followers, who answer the asker: three hops and 16. `crates/protocol/src/endorsement.rs` has the rules, and `testing/models/endorsements.py` their model.

- **The first design fell back on the round after 8 ms.** A resumed leader could then get one range through each way. One repair has the round name its
  range. It was simpler to have no second way: a late request goes the same way, to all followers. The model keeps that fault as `withheld-when-late`.
- **Order among ranges is not enough.** The first life's range may come after the second has logged a fence or a closing that it lacks. So a follower also refuses
  a range from a shorter log than its own. At first that compared lengths only, and relied on the first life's entry coming before its range. [A test showed](runs/breaking-rounds-and-threads.md) that a follower
  endorses the range even then. So a range now brings the checksums of the leader's unreplicated entries.
- **An upgrade has both ways for a moment.** So a leader that has used the round endorses nothing before one last round.
- **Six followers would do.** The seventh takes turns, and costs 18% more messages. It saved only 0.1 ms here, where no follower is slow for long. It is there for the one that is.
- A test of five paused followers showed that an idle node did not wake for a late batch, so the 8 ms were up to 25. It does now.

## What lost

| option | result |
|---|---|
| Send each tally to two idle shards | Quick disks: 5.5 to 4.7, for 58% more syncs in shards. Slow disks: nothing. On one shared disk that is a bad trade. |
| Eight entries under way, not three | Slow disks: 27.2 to 26.5 from arrival to outcome. Quick disks were tried only with the next row. |
| And no wait for the leader's own sync | 25.1, and nothing on quick disks. Alone, nothing. That wait also bounds how far a leader with a stalled disk runs ahead, so it stays. Try again where leaders' disks have tails of their own. |
| A store without data, for tallies | Not built. Every layout would need one, and an idle regular is as empty between two batches. |

## Losers

Nothing was found that shortens a loser's path alone. All of this is argued, and none was built.

- Their p99 is about the median of the 2% who read, hear `conflict`, pause for 10 ms, read again and are refused. As a rule neither read meets an intent. So it
  is two bare reads, two commits and the pause, and 50 ms needs a commit of about 16.
- **A refusal cannot skip the catalog,** since a resumed shard leader's reason may be false. On a busy node it would then only wait for the same entry.
- **A read could pass an intent that is known to commit above it.** But that news would go with the next wave, and the decision with the wave after.
- **A blocked branch could queue instead of restarting its attempt.** That needs a timeout against deadlock. It saves time only if the winner finishes before the restart, and the
  median restarted branch still queued for 15 ms.
