# The model of old disks, in place of the model of five

An independent check compared `old-disks.rs` with `rejoin-of-five.rs` and with the code. The old model had to go, since it models the former rule. The new one has the same safety checks, and is stricter in its faults and sizes. It is **less strict in four points**, as it then stood:

- No exhaustive case of five has rival candidates. The check ran three (0.6, 6.5 and 20.6 million states), and they hold. The random walks are no substitute: they miss the removal of hearsay.
- The switches for hearsay, a restart as news, the spent vote, the floor, two answers and lowering the floor are gone. Put back by hand, each is still found. Whether a lost replica may lower its floor is undecided: 30,000 walks hold, and the exhaustive run was stopped.
- Progress is demanded only with all members present, no longer with any four. That follows the decided trade-off.
- An old disk no longer comes back with a vote from an earlier term, or in a later term than the disk that it replaces.

It **matches the code but for one undisclosed point**: with generations it asks in three rounds, and the code in two. Changed to the code's order, the two cases of a replaced machine that were rerun still hold.

The adapted planted bugs `floor-kept-from-a-suspect`, `floor-never-lowered` and `rejoin-on-two-answers` plant the same mistakes, and their tests were seen to catch them, as was `news-lost-in-a-restart`. `lost-replica-answers` is a blunter mistake than before, and three scripted tests catch it; its 1,000 seeds were not run. `rejoin-in-one-round` is **weaker**: it is caught only with all three edits, and no scripted test notices the loss of the same-life condition alone.
