# Tuning the peak, with parcels and value logs

**Problem.** Parcels, value logs and endorsements were each built on a crowded machine. Together, on a quiet one, the peak had a median of 38 ms and p99s of 137 for winners and 186 for losers.
The goal is 50 for both. **It is still missed.** One change was kept, and it takes about a tenth off the waits.

## How it was measured

[The patch](tuning-the-peak-switches.patch) to `53b7e7af` has a switch for each change, and `trial/run.py`, which deals their settings anew for each second of `peak.toml` on `brambleway`, with three million accounts.
A robust regression on the logarithms gives each switch's own effect, with a term for each run and one for stolen time. The machine had 32 cores, one virtual disk, and nothing else to do.

A second's p99 is the worse of the winners' and the losers'. The regression plays down the worst seconds, so **it says nothing about [slow spells](#what-stands-in-the-way)**. Nor does it see interactions, and a second inherits the queues of the last.
To save time, only one run of the sixteen was audited. That had the longer tick, and passed.

## The first trial: everything

Six runs, 245 seconds. Figures are changes in %, with a standard error of about 3 for waits, and a little more where there are three settings.

| change | median | p99 | coordinators' CPU | stores' CPU |
|---|--:|--:|--:|--:|
| Three open groups, not two | +9 | +10 | +8 | +10 |
| Four | +50 | +60 | +10 | +14 |
| Ticks of 0.65 times the length | 0 | +1 | +2 | +6 |
| **Of 1.4 times** | −9 | −8 | −1 | −3 |
| No stretching | −2 | −1 | +1 | +1 |
| Turns 0.3 ms apart | +4 | +4 | 0 | +1 |
| Helpers always, however scarce cores are | +4 | +2 | 0 | 0 |
| Lending whenever the thread is 40% busy | 0 | 0 | +1 | 0 |
| Time slices of 0.1 ms for the logs' threads, so that they preempt | +4 | +1 | +2 | +2 |
| The same for couriers and packing | +3 | +3 | 0 | 0 |
| Slices of 0.5 ms for core threads | +6 | +7 | 0 | +1 |
| Reads do not wait for the wave | +8 | +6 | 0 | +4 |
| A parcel waits neither for company nor for the leader's sync | −1 | +1 | 0 | +1 |
| An entry does not wait for the commits that wait for their parcel | +7 | 0 | 0 | +3 |
| Six entries under way, and no wait for the leader's sync | +1 | +2 | 0 | +1 |
| No round after the leader's sync of a parcel | −4 | −6 | 0 | 0 |
| No bundling | +3 | +1 | 0 | 0 |

**Wrong guess.** We blamed the two leaders' full threads, and steps that wait for the clock. But more leaders made every wait longer, and nothing gained from being hurried. Each group adds twelve logs
that write all the time, and with four groups in the mix a sync took 2.0 to 2.6 ms at the median, against 1.3 with two.

## The second: fewer syncs

Five runs with two groups, 145 seconds. The first row had a median of 37 and a p99 of 96. Standard errors are about 1.5. In every row a wave could be twice as large before it left early.

| clock | median | p99 | reads' p99 | coordinators' CPU | stores' CPU |
|---|--:|--:|--:|--:|--:|
| Ticks of 5.5 ms | | | | | |
| **8.25** | −11 | −9 | −6 | −4 | −8 |
| 11 | −6 | −5 | +7 | −9 | −13 |
| The wave waits until the last parcel is on ten, for 16 ms at most | −5 | −4 | 0 | −4 | −9 |
| *Pairing*: an entry leaves only with the next parcel, in its frame | −6 | −9 | −7 | −2 | 0 |
| Pairing, with ticks of 7.7; of 9.9 | −7; −4 | −8; −5 | −6; −2 | −7; −13 | −7; −10 |
| Pairing, and the wave waits | −7 | −7 | −10 | −9 | −10 |
| *In any row:* a network thread for the leaders | +2 | +3 | +3 | +1 | +1 |
| No round after a parcel's sync | 0 | 0 | 0 | −1 | +1 |

So the first trial's gain from that round did not hold. Pairing is the runner-up, and the better one where CPU is short. It lost because it is a second clock for entries, and was no quicker.

## Decision

**A tick whose wave has a parcel lasts six of the leader's syncs, and at most half as long again as it would have.** Its wave may then be twice as large.
A parcel and an entry are four syncs in a row with their seals, and in a shorter tick each probably finds the members still writing the other. The six is fitted to this one disk.

A fixed longer tick would only add to the waits where disks are quick, as it [did on 54 machines](pacing-by-distance-and-cores.md#the-runs) before parcels. By this rule nothing changes if a sync takes under 0.9 ms at the peak,
nor for a group of fewer than twelve, nor for a wave under 16 KiB. **It has not run on separate machines.** There it could add up to 1.4 ms to the mean wait for a wave.

| third trial: medians of the seconds' median and p99, in ms | 29 seconds | 47 seconds, two groups fixed |
|---|---|---|
| Before | 35.5, 90 | 33.2, 85 |
| The rule, with waves of the old size | 36.3, 97 | 29.4, 79 |
| **The rule** | 30.4, 84 | 30.1, 82 |

By the regression the last row gains 15% and 6% at the median, and 10% and 2% at the p99. A leader's 2,500 messages gather in about 7 ms, which is why the size matters. In the trial it was doubled for every wave.

Two whole runs had the middle row's settings. One of 18 s had a median of 31 and p99s of 70 and 97. One of 30 s had a slow spell, and 31, 146 and 188. None had the last row's throughout.

## What stands in the way

- **Slow spells set a whole run's p99.** Two of seven runs of 30 s had one, of a second or two, and every longer run had one or more. The median then rises to 80 to 370 ms, and one spell lasted 28 s.
  The disk's write requests fall from 36,000 a second to about 21,000, while bytes stay near 480 MB/s and the stores' CPU does not move. Neither reads nor discards began with them.
  The run writes about 500 MB/s, which is all that this disk sustains, so it is probably the host's. That is not shown. If so, only fewer bytes help.
- **Without a spell, winners' p99 was 56 to 65 and losers' 89 to 98,** in the second trial's five runs. A parcel took 10 ms, an entry 7 and a tally 8, one after another, and each is two syncs of 1.3 to 2.3 and some wake-ups.
  A seal is written only once the core thread has seen its frame's sync. The log's thread could write it at once, which would save two wake-ups in each of the three. That was not tried.
- **Losers need a commit of about 16 ms** ([why](fewer-waits-in-a-row.md#losers)), and it takes 30. No setting comes near that. One of the three steps has to go.
- **A third group opened** in one of the four runs that left the count free, and that was the run with the long spell. Which caused which is not known. Two leaders are 0.85 busy, so the rule for opening was left alone.
