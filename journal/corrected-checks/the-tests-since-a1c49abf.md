# The tests since `a1c49abf`

An independent check read these changes, which have no page of their own. It wrote none of them.

| commit | change | verdict |
|---|---|---|
| `44f078fe` | `testing/saved` waits for the spares too before `bootstrap`. | As strict. It only sets the scene. |
| `ddad6a4c` | The upgrade tests name each version one higher. | As strict. |
| `53acb166` | `trail-not-synced` follows its code. The story `archive` also compares the members' trails, and reads the feed again. | Stricter. But that comparison reads a file at a time, so it did not notice [a file that could not be found from its middle](../backfilling-the-trail.md). A unit test now does. |
| `6464245c` | A simulated reader keeps the layout of a coordinator that has been removed. | As strict. The harness had failed, and not the nodes. Coordinators are drawn from the same list. |
| `6464245c` | The unit test of a damaged file opens the trail again first. | As strict. The read had been answered from memory, and never met the file. |
| `1d84259c` | Planted bugs have scaffolds, and four change a constant where it is used. | As strict. No scaffold changes behaviour, and each catcher must still pass with its mistake off. |
| `084bd049` | The test of an archive that is ahead of its cluster hides the restore's mark while it forms the second history. | As strict. Its demands are unchanged, and `bootstrap` now rightly refuses the old way there. |
| `4c6b7db3` | The client's tests of steering tell reads from commits. | As strict, with the same expectations. |
| `959e6ba9` | The drills fail when they miss a limit that they used only to print. | Stricter. |
| `db17a330` | The drills repeat `bootstrap`, and `status` after a full stop, for 30 s, in place of a fixed pause. | As strict for what they judge, which begins later. They would no longer notice a first `bootstrap` that fails for no reason. |
