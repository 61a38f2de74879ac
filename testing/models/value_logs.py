"""One file that is a segment of the log and then the front of a run, under crashes and power cuts.

It models crates/storage/src/log/value_log.rs. The log must never write to a file that a run has,
even one that is set aside. A start must find the values, and must not take the run's keys for a
broken frame unless later frames are really lost.

Run it with `python3 testing/models/value_logs.py`. It fails unless just the sound design holds.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore


class File(NamedTuple):
    is_up: bool = True
    is_current: bool = True  # The next frame would go there.
    is_shared: bool = False  # As the log believes.
    is_flushing: bool = False
    has_log_name: bool = True
    has_left: bool = False  # A frame in a later file is sealed.
    run_name: str = "none"  # Or "unsynced", "synced" or "set aside".
    keys: str = "none"  # Or "unsynced" or "synced".
    record: str = "none"  # Of the checkpoint that names the run. Or "synced" or "sealed".
    is_harmed: bool = False  # Later files have been lost.
    broke: str = ""


def running(file: File, design: str) -> Iterator[tuple[str, File]]:
    is_free = file.record == "sealed" and file.has_log_name
    if (file.is_current or is_free) and not file.is_shared and file.run_name != "none":
        yield "write a frame", file._replace(broke="the log has written to a run")
    if file.is_current and not file.is_shared:
        is_shared = design != "reused-at-once"
        yield "close", file._replace(is_current=False, is_shared=is_shared, is_flushing=True)
    if not file.is_current:
        yield "seal a later frame", file._replace(has_left=True)
    if file.is_flushing and (file.has_left or design == "flush-does-not-wait"):
        yield from flushing(file, design)
    if file.record == "synced":
        yield "seal the record", file._replace(record="sealed")
    if file.is_shared and (is_free or (design == "unlinked-early" and file.keys == "synced")):
        yield "remove the log's name", file._replace(has_log_name=False)
    stopped = file._replace(is_up=False, is_flushing=False)
    yield "crash", stopped
    if file.run_name == "unsynced":
        yield "lose the link with the power", stopped._replace(run_name="none")
    if file.keys == "unsynced":
        yield "lose the keys with the power", stopped._replace(keys="none")


def flushing(file: File, design: str) -> Iterator[tuple[str, File]]:
    if file.run_name == "none":
        yield "link", file._replace(run_name="unsynced")
    elif file.keys != "synced":
        yield "write keys", file._replace(keys="synced" if file.keys == "unsynced" else "unsynced")
    elif file.run_name == "unsynced" and design != "link-not-synced":
        yield "sync the directory", file._replace(run_name="synced")
    else:
        yield "record", file._replace(record="synced", is_flushing=False, has_left=True)


def stopped(file: File, design: str) -> Iterator[tuple[str, File]]:
    if file.record == "synced":
        yield "lose the last write", file._replace(record="none")
    if file.has_log_name:
        yield "lose later files", file._replace(has_left=False, record="none", is_harmed=True)
    has_run = file.run_name != "none"
    broke = ""
    if not (has_run if file.record != "none" else file.has_log_name):
        broke = "the values are lost"
    elif not file.has_left and file.keys != "none" and not file.is_harmed:
        broke = "keys pass for a broken frame"
    is_shared = has_run and design != "start-counts-no-names"
    is_current = not file.has_left and (not is_shared or design == "start-goes-on-in-it")
    run_name = "set aside" if has_run and file.record == "none" else file.run_name
    started = file._replace(is_up=True, is_current=is_current, run_name=run_name, broke=broke)
    yield "start", started._replace(is_shared=is_shared and not is_current)


def model(design: str) -> str:
    def steps(file: File) -> Iterator[tuple[str, File]]:
        return (running if file.is_up else stopped)(file, design)

    return explore(File(), steps, lambda file: bool(file.broke))


UNSOUND = [
    "reused-at-once",
    "flush-does-not-wait",
    "link-not-synced",
    "unlinked-early",
    "start-counts-no-names",
    "start-goes-on-in-it",
]

if __name__ == "__main__":
    for design in ["as-built", *UNSOUND]:
        verdict = model(design)
        print(f"{design}: {verdict}")
        if verdict.startswith("holds") != (design == "as-built"):
            sys.exit("That is not the expected verdict.")
