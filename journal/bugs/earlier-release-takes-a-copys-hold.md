# Some copies of an archive still share the original's hold

**Open.** If an archive and a copy of it each have an archiver, and one of those is away, the other can let the log go. The first archive then has a gap for good, with no alert.
It takes a copy at the same path on another machine, a clone of a whole file system, or a copy that release 0.4 made or has written to since.

**What to do.** Begin a second archive in an empty place.

**Found by** an independent attempt to break [the fix for copies](copied-archive-loses-its-log.md). In release 0.4 every copy shares the hold.

**Cause.** A copy is known by a note in `identity` of where that was last written. Release 0.4 writes the file again without the note, and the other cases look like the original.

**Left to try.** Keep the note in a file of its own, which 0.4 leaves alone. Asking the cluster whether somebody else moves the hold would cover all cases, while both archivers run.

**Test.** [The script](../../testing/defects/earlier-release-takes-a-copys-hold.py) needs release 0.4's program, so CI does not run it.
