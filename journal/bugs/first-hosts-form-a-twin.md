# A rerun of the install script formed a second cluster

**What you would see.** If the first hosts are installed afresh from files that predate the first `bootstrap`, while the real cluster is down and within a week of `init`, `bootstrap` forms a second, empty cluster.

**What to do.** Keep `cluster.formed` with every copy of the cluster file, and take `bootstrap` out of install scripts after its first run.

**Found by** an independent check of suspected losses, on 372662da.

**How it showed.** The first three hosts were installed afresh with the first cluster file, while their successors ran. `bootstrap --if-new` formed an empty cluster with the same id and keys, which sold a paid seat again.
It did so even while one of those hosts was still a member, and was being called.

**Cause.** The command asked only the nodes of its own file. They refused the real cluster's calls, whose authorities they did not know, and only logged that.

**Fix.** There are three defences, since each has a gap.

| defence | covers | misses |
|---|---|---|
| `bootstrap` writes `cluster.formed` beside the file, also on finding a formed cluster, and forms nothing while that names this cluster. | A real cluster that is down | Files that were copied before the first `bootstrap`, or are read-only |
| A node with the first layout refuses to be told that it is new within 10 s of a call from an unknown node or authority. Coordinators keep calling the catalog's first holder after its removal, and the command waits 1.5 s for that. | Any copy of the files | A real cluster that is down, or cannot reach that address |
| `bootstrap` forms nothing from a file whose id is dated over a week ago, without `--never-formed`. | An install script that is run again later, with any copy of the files | The first week, an id that was written by hand, and a script that has the flag |

After a `rekey` it is the caller that refuses the certificate. An independent check of the fix formed a twin that way (`twin-forms-after-a-rekey.py`), so that counts as a call too.
One called node is enough: all must run, and the first member of each group is told before any second.

**Not chosen.** A secret that `init` makes and `bootstrap` uses up. An install script would keep its own copy, and an operator who follows the released manual would lack it.

**Cost.** `bootstrap` takes 1.5 s longer. A script that wipes a test cluster must remove the mark too, and one that reuses an old file needs the flag. A day would have been in the way of those who wait for their own authority to sign. A removed host's address gets a connection a second from each coordinator for good.
Whoever can reach a new node's peer port can put its first `bootstrap` off, though not touch a formed cluster. By argument that cannot be closed: after a `rekey`, the real cluster's call is one that the new node has no means to tell from a stranger's.

**Where it ends.** If all three gaps meet, every byte within reach is as on the first day, when the command must succeed, and the date could be that of a first `bootstrap`. `twins::nor_of_one_that_is_down_and_has_left_no_mark` is **expected to fail**.

**Tests.** `twins` among the cluster tests has each defence alone, with and without TLS. In the script the stale copy has the mark, so the first defence answers.
