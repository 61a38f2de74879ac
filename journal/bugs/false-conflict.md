# `conflict` for a page that was the same at every timestamp

One commit added a row, and a later one deleted another. The shard heard of the second first, and compared a scan with that state, which never existed.

It has the cause, the fix and the cost of [conflict-before-finish](conflict-before-finish.md). Its test is
`conflicts::nor_is_a_page_whose_shard_has_heard_of_two_commits_out_of_order`.

**Checked.** An independent check tried it: see that page.

An independent check ran its script once more, unchanged, after the fix, and it passed.
