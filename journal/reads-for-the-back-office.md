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

