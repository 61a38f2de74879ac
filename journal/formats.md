# Keeping what a release stored

**The problem.** Until f7c2f21, each build refused every other build's files. That commit is released, so its directories must open whole in every later build.
No test could have noticed a break: each wrote and read with one build. Worse, a replica that cannot read its files is rebuilt from its peers, which hides a broken decoder until all three have it.

## Saved clusters

| option | verdict |
|---|---|
| Build the release in CI, and have it write fresh directories | It needs a second build and the repository's history, and each run would test other bytes. |
| Golden bytes for each type | Quick, but only as complete as our list of types. Used for the fingerprint and the hashes alone. |
| Commit whole clusters that the release wrote | Chosen: see [testing/saved](../testing/saved/README.md). |

- A server's sizes cannot be tuned, so layers and a copy take over 100 MB of rows. Repeated text packs `layers` into 1.6 MB. For `hollow` the rows had to defeat the node's LZ4 but not xz,
  so they repeat with a period above LZ4's 64 KiB window: 1.3 MB. In a small cluster, 256 KiB of about 310 are the ballast.
- We expected to need a longer retention or a false clock to keep the ids alive. Neither is needed, since the horizon advances only while a leader counts. To be sure of that today, and not in a year, the clusters were written with the clocks at 2015.
- The stores are killed 50 ms before the coordinators. With one kill for all, a decision on a minority of the disks could come out either way, and the expected rows with it.
- `set-aside` at first waited for a vouch, with the release too: an empty replica beside two rebooted ones may. It is therefore opened with its witnesses. That led to saving witnesses for other clusters too, which freezes their encoding.

## When the format is raised

An old build ignores trailing bytes, so it could misread a newer record in silence. The identity must therefore say 12 before any such record exists.

| option | verdict |
|---|---|
| At the first newer record | It allows going back for longer, but every writer of every new record must remember to ask, followers included. One that forgets is a silent fault. |
| Before reading anything | A build that cannot read the directory would also lock out the one that can. |
| At the start, once the log and the table's summaries have been read | Chosen. It is one call, and no later code needs to think of it. |

The new identity is written beside the old, synced and renamed. It keeps the owner and the salt, so frames and witnesses stay valid. The ballast gives the room for it on a full disk.
Rolling upgrades will need the raise to wait for an operator's word. This upgrade cannot roll anyway, since the protocol has changed.

## Changing what is stored

Postcard encodes by position. Append variants to an enum, and never reorder or remove a field or a variant. Never add a field to a stored struct: add a variant that has it.
A struct that ends its buffer, such as a shard's entry, can instead be followed by further records of a tagged enum, which old data simply lacks. The catalog's entries and checkpoints have such a tail, and so do those of a shard that is copying its parents.
An operation's meaning never changes, because feeds hold branches that a later build replays.

## Added within version 13

`a1c49abf` stores two things that `2e0bedf7` does not, under the same cluster version. We started the older build on each.

| what | what `2e0bedf7` does | verdict |
|---|---|---|
| The empty files `overruled` and `overruled-N`, put into a sound replica's directory | It ignores them and leaves them, and every sale is there. | Harmless. `N` comes from the directory's salt, so a note that outlives its directory counts for nothing. |
| The cluster file's line `restore` | It refuses the file. With the line deleted it refuses the directories, as another cluster's. The newer build then serves every sale. | A cluster that `a1c49abf` or a later build restored cannot be rolled back beyond that. It never ran there. |

Neither can be misread, so version 14 does nothing about them.
