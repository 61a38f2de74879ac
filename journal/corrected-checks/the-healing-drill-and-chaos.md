# The healing drill and chaos, from `f7c2f21` to `d786d35b`

An independent check read every change to `testing/drills/heal.py` and `testing/chaos`. **Both are as strict as they were.** One change loosened chaos, and a later one undid that.

| commit | where | change | verdict |
|---|---|---|---|
| `5b14d7a9` | The drill | It is new. | Nothing was replaced. |
| `afb1ab9e`, `5be5e627` | The drill | Formatting. | The syntax trees are equal, but for the docstring. |
| `a68a0566` | The drill | `start` takes options, for the drill of upgrades. | The healing drill passes none. |
| `09949bc4` | Chaos | Copies of a disk left out the record of the runtime directory. | **Looser**, as [its page](one-runtime-directory.md) says. |
| `36ad9293` | Chaos | Copies are whole again. Only flipped bytes leave the record out. | Every flip hits a replica's file, as it did before there was a record. |
| `54580917`, `501279bb` | Chaos | Matches pass over the answers of timers and of scans of stores. | Chaos sends neither read. |
| `77310499` | Chaos | `PATIENCE` moves to another file. | It is still 120 s, and the bound is still 5 s. |

The two tests that run chaos in CI are unchanged. The history's checker, which chaos uses, [leaves out two new fields](dated-entries.md) of an entry.

## What they do not check

- Chaos has learned no new feature. It sends no timer, and does no split, backup or export.
- The drill fails only on the audit, on a buyer who gives up, on a failed command, or if healing takes over 120 s, where 33 s is usual. It prints latencies, and does not judge them.
- The drill takes `sound` for healed, and compares no digests. The audit reads through leaders, so a wrong copy on a follower would pass.
- With `--made-by`, it does not look at how the earlier build's benchmark ended.
