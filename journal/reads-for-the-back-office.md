# Reads for the back office

A trial of a marketplace's daily jobs needed three workarounds. Minutes after midnight the snapshot for closing the day was gone.
Nothing listed the failed timers. Each relay for a seat map followed the whole store.

## A balance before a timestamp

| option | cost | verdict |
|---|---|---|
| A running balance in each entry | None to read | Impossible as entries are written. Additions commute, and reach a shard out of timestamp order. |
| Keep a balance's versions for longer | A version for each transfer, on the hottest keys | That is a pin, which must be taken beforehand. |
| Checkpoints of each account, written by the shard | A new kind of row, which restores, splits and the replicas' digests must agree on | Not built. It bounds the work, so it is the next step if a day ever has billions of entries for one account. |
| Add up from the opening | Grows with the account's age | The history checker does this, so that the two methods check each other. |
| **Take the later entries off the present balance** | Grows with the entries since | Chosen. It needs no new data, so it works for every account that any build has stored. |

An idle account costs one lookup, since a balance's version is the timestamp of its last entry.
The shard sums in slices, as it scans. After 16 MiB in one request it answers with how far it has come, and not with an error,
so a batch of a thousand accounts does not fail for one that is hot.

That progress is a statement about entries, which never change: "the answer is this, less the entries from here through there".
So it needs no snapshot, and does not expire. A cursor that was bound to the first request's snapshot would have had a minute.
It is false in a restored cluster that lacks some of those entries, so it carries a hash of the cluster's name, the account and the timestamp.
The hash catches mistakes. It is no secret, since a caller who forges progress deceives only itself.

The time of an account's opening is not stored. An account that was opened later therefore gives 0, and not null.

## Timers

A partition's timers are an ordinary page of hidden rows. For a whole store, the shard's schedule looked like the obvious index, but a failed timer has left it.
An index of failed timers would have missed those that earlier builds stored. So the scan walks the store, as an export does.
That walk leaps over the rest of a partition after 64 unwanted rows, which would have skipped the timers behind 64 pledges. It now leaps to them.

## The feed of a prefix

The filter is at the coordinator, beside that for stores, so it needs no cluster version. A page examines at most 2 MiB of commits whether or not any passes, and its cursor moves on.

## Measured

`testing/drills/back_office.py 20000 1000000`, with a release build without LTO. The cluster and the client shared four cores of a machine
whose load average was over 200, so trust only large ratios. Each cell has the best and the worst of three runs, in milliseconds.

| job | 20,000 entries and seats | 1,000,000 |
|---|--:|--:|
| Past balance, HTTP | 6–11 | 509–618 |
| Past balance, Python | 9–11 | 565–613 |
| The same by paging through the entries, Python | 239–271 | 3,001–3,579 at 200,000 |
| 1,000 idle accounts, Python | 9–14 | 20–43 |
| Feed of a prefix, HTTP | 42–84 | 331–871 |
| Feed of a prefix, Python | 44–79 | 493–739 |
| Feed of the whole store, HTTP | 76–133 | 5,827–9,574 |
| The one failed timer of a store, HTTP | 8–15 | 1,546–3,191 |
| The same, Python | 10–16 | 695–815 |
| All 1,001 or 50,001 timers, Python | 13–18 | 1,637–4,149 |
| One partition's timers, Python | 2–6 | 7–9 |

The search for a store's failed timers grew worst. A page looked at only `limit` + 1,024 of the partitions in memory, and listed them all afresh each time.
It now looks at 11,024, whatever its limit. By itself that took the search at 1,000,000 to 685–777 ms over HTTP, and to 552–653 ms in Python.
The table has the figures from before. A second such cluster had 1,570–1,720 and 1,513–1,639, so the gain is about twofold, and within the noise for Python.

## What went wrong

The feed's routes asked for the permission to read a whole store before the handler saw the prefix. The conformance suite caught that.

The simulator's clients first mixed filtered scans of timers into their other reads, and 6 or more seeds of the story `carts` failed.
The history learns of a timer's failure only from a read that shows it. So it took a timer that had failed unseen, and was cancelled later, for pending.
Each such request now lists the whole partition too. The checker still cannot judge its `stale`, so the conformance suite tests that, and the scan within a transaction.
Those seeds then passed at first only because a wrapper of the workload dropped the new reads. A probe that was not reached showed that.
