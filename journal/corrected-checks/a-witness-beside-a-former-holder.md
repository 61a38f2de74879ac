# The faults gave an old disk its witness beside a former holder

`heal` 16022020180 never committed again on `8d7ad85c`. Node 2 went back to an old disk, with its witness. Node 1 had been replaced in the catalog, and had not heard of that. The two formed a second catalog, which issued a timestamp. The true members then rightly stopped.

**Why the faults were wrong.** They give a witness back only if the others can expose it, since [nothing else can](../bugs/unseen-snapshot.md). They asked only the present members.

**The change.** Each former holder that still has a log of the group must also have logged that the node went further. Otherwise the node gets its old disk without the witness. No check has changed.

**Is it as strict?** Only that one choice of fault is gone, and only after a move. The seed passes on the nodes of `8d7ad85c`.
`allowances::an_old_disk_gets_its_witness_unless_a_former_holder_would_believe_it` shows that the witness still comes back otherwise, and that the disk must be found out in both cases.

**Review**, by a model that wrote none of this, from the code. Every check is as strict as before. The faults are narrower, and a little more than they must be: a former holder that has heard of its replacement, but still has a log, also withholds the witness.
The nodes would still form that second catalog. It is a case of the open bug, and has no expected failure of its own.
