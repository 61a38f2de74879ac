# Two filters stopped a coordinator's large answers

**Found** by an independent check of the stores' operations.

**How it showed.** After two `doc.scan`s whose `where` had a path and a name of 250 KB, a coordinator gave no answer of 64 KiB or more for over 20 s, and took no large commit. The scans themselves were answered after a second.

**Cause.** The check behind the warning about paths and operators counted its steps, but one step could walk the whole filter. It ran on the two threads for costly work, and went on after its read was answered.

**Fix.** A name is charged by its bytes, and a value by its size, at each use (`lookalike.rs`). The work looks at the time before each document (`doubts.rs`).
The same file had two smaller cases. Up to 1,000 filters were parsed one by one on an API thread, outside the second that warnings may take, and balances were matched with histories in quadratic time.

**Not chosen.** No warning for a filter of over a few KiB. A long `$in` is just the kind that needs one, and a small filter can be costly too.

**Looked at, and sound.** The shard's own filter, whose cost grows with the document alone, and the other work on those threads, which is linear in an answer's size.

**Cost.** A large filter over many documents may go without its warning.

**Tests.** `lookalike::tests::a_filter_is_charged_for_its_size_at_every_use`, and [the script](../../testing/defects/two-filters-stop-the-feed.py).
