# An export as of now resumed at an old snapshot

**Found** on `76122f10` by an independent check of the clients and the mirror.

**How it showed.** `export seats --snapshot OLD --to FILE` is interrupted. A plain `export seats --to FILE` then writes the store as of OLD, and exits with 0. The file lacks sales that were confirmed before either command began. Only an opaque timestamp on standard error tells.

The same command also resumes after its 15 minutes, if any application holds an older pin. With one, an export that was killed and run again 18 minutes later lacked the sale made meanwhile. Without, it began again. That was run once, and is too slow for the script. By reading, a nightly job can so deliver yesterday's store.

**Promise.** BACK-11: "the same command resumes it within 15 minutes of an interruption". The default of `--snapshot` is now.

**Cause.** In `crates/cli/src/export.rs`, `is_the_same` takes any note if no `--snapshot` is given, and the note says neither whether its snapshot was asked for nor how old it is. The 15 minutes rest on the renewal of the expired pin being refused, but `Pins::obey` takes any snapshot from the oldest pin on.

**Fix.** The note says whether its snapshot was the present. A command without `--snapshot` takes only such a note, and only if it was written in the last 15 minutes.

**Cost.** An export that an earlier build left unfinished begins again, unless `--snapshot` names its instant.

**Test.** `test_an_export_as_of_now_begins_again_if_the_interrupted_one`. The script is [`export-resumes-at-an-old-snapshot.py`](../../testing/defects/export-resumes-at-an-old-snapshot.py).
