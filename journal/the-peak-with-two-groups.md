# What else the peak on one machine was tried for

**Problem.** With [two fixed groups](a-fixed-number-of-groups.md), the shortened peak on 32 cores has a median of 25 to 32 ms. The aim was 20, with a p99 of 50. **It is missed.**
Of the switches on this page only [reads through a spare](a-fixed-number-of-groups.md#reads-need-spares) were kept. [The audited runs](runs/one-machine-after-0.4.md) have the table of where the time goes.

## The trial

[A patch](the-peak-with-two-groups-switches.patch) to `ac48ea78` deals its switches anew for each second, as in [an earlier trial](tuning-the-peak.md#how-it-was-measured). Each number of groups had two runs and 82 seconds, with a million accounts.
The host took 2% of the cores at most, and **no run was audited**. Figures are changes in %, with a standard error of 1 to 2 for waits.

| change | two groups: median | p99 | disk requests | three: median | p99 | disk requests |
|---|--:|--:|--:|--:|--:|--:|
| Ticks of 8 ms, whatever the syncs take | +1 | +1 | −2 | +7 | +8 | −3 |
| Of 11 ms | | | | +4 | +3 | −12 |
| The groups' ticks begin together, every 8 ms | +5 | +3 | +2 | | | |
| They take turns, evenly spaced: every 8 ms for two, 11 for three | +1 | 0 | +4 | 0 | +2 | −8 |
| That, and the client sends to the group whose wave is next | −8 | −3 | +3 | −11 | −5 | −9 |
| The same with longer ticks: 11 and 14 ms | −5 | +2 | −8 | −15 | −10 | −21 |
| A turn's work is 0.4 ms, in place of 2 | +1 | 0 | +3 | +5 | +4 | +2 |
| Four couriers, in place of two | 0 | +1 | 0 | −2 | −1 | 0 |
| Two followers get bundles, in place of one | +2 | 0 | −5 | −2 | −1 | −4 |
| *No tally is awaited, which is unsafe and only a bound* | −25 | −12 | −13 | | | |

**Steering by the waves is the one idea that gained, and it was not kept.** It only brings three groups level with two, and takes 2 ms off two.
It needs a clock that clients share with the leaders to a millisecond, does nothing for an application's own ids, and would be one more mechanism for load.

**Wrong guesses.** We expected groups whose parcels reach the disk in turns to sync quicker, and shorter turns to let acknowledgments through sooner. Neither showed.

## What stands in the way

One run each with two groups, in ms. The steps are the leaders' medians, which are up to an eighth too high. Reads still went through the leaders.

| | until the wave | the parcel is on ten | the entry is on seven | the tally | one sync | a checkout |
|---|--:|--:|--:|--:|--:|--:|
| On the disk | 4.1 | 8.2 | 5.6 | 6.7 | 1.3 | 27.7 |
| In memory | 2.8 | 4.6 | 1.8 | 2.3 | 0.1 | 15.3 |

- **The shared disk is 12 ms of 28.** Three pairs of syncs come in a row, and each pair takes about 3.9 ms, since it waits for the tenth, the seventh or the second disk in one queue.
  The promises fix their order: see [the seals](sealed-frames.md) and [the tallies](tallies.md). Without any tally the median would be about 21.
- **The p99 is that of buyers who commit twice,** so [50 needs a commit of 16 ms](slow-spells-of-the-host.md#losers). Even in memory that run's losers had 63.
- **The leaders' threads have no hot spot.** In a profile with call graphs at 24,000 checkouts a second, the kernel had 23% of one, and no function over 2%. A build that is guided by profiles suits such code, and saved 10 to 14% of the CPU in a trial on release 0.1. It was not tried again.
- **The host.** With 14% of the cores stolen, the same build had a median of 220.
