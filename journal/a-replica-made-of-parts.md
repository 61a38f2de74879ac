# A replica made of parts

**Problem.** At `d786d35b`, 16 files of `crates/replica` imported each other. Most held a struct with open fields and an `impl Replica` block, so any rule
could change any state. A rule about old disks or a full disk could be tested only in a simulated cluster.

## Options

| option | verdict |
|---|---|
| Move only the types that messages carry | Not built. It should end the cycle of imports, but would leave every field open to every method. |
| A trait or a mutable context, through which a part calls back | Not built. It is the same cycle under another name, and each test needs a fake replica. |
| Parts that are told facts and return verdicts, under one folder that acts on those | Chosen. |

| job | types | what they return |
|---|---|---|
| Disk space | `DiskSpace`, `Ballast`, `Rewriting`, and the view `Budget` | Answers, a `Change`, the entries to move |
| Catching up | `Archiving`, `Gap`, `Download`, `Uploads`, `Replacing`, `Checks`, `Assembly` | The next request, and jobs |
| Rollbacks | `Detector`, `Standing`, `Quarantine`, and the view `OwnLog` | A `Finding`, an `AfterRound`, jobs |

## One verdict was not always enough

The plan was one call for each piece of evidence. In two places the old code acted halfway through, and what followed saw the result.

- New marks may supersede a suspect. It begins a new life and greets its peers before the marks are judged. So `merge_marks` and `judge_marks` are two calls.
- An entry that breaks the chain of checksums takes the replica out of use, and only then enters its history, where it does not count as served. So `judge_entry` comes before `add_to_outline`.

## Is it the same replica?

A fingerprint hashes every message with its time. They were equal before and after in 379 runs, of all 14 stories and with three, five and twelve coordinators.
They were also compared for each of the 1,792 clusters that the 620 scripted tests make, by a temporary `Drop` that printed them: equal too.

All 102 planted mistakes in this crate still apply and compile. That an edit applies shows little: `|| !self.is_in_use` still matched once that field had become a method, and would have left its brackets behind.

## What is left

`Replica` still has 48 fields and 291 methods, from 51 and 337. Leading, syncing, checkpoints and refounding keep their state in the files of `src/replica` that use it.
Those files import `Replica` from their parent, which imports their types.

Other crates have cycles that pass through a re-export, and so show only once each name is followed to its definition.

| crate | files | why |
|---|---|---|
| `model` | 2 | The types are recursive: a timer is an operation, and holds operations. |
| `storage` | 4 and 2 | A `Fault` can hold a `Miss`, which holds runs. Bookmarks nest. |
| `participant` | 3 | `Stop` stands beside `Store`. |
| `peer` | 2 | The batched shop and its workers. |

Moving small shared types into files of their own ended the others, of 15 files in `model` and 10 in `protocol`.
