# A test of silence never sent its commit

`silence_is_unknown_and_gives_the_id_that_the_server_made` used a node that had no date. So no commit was sent, and the id that it demanded was [the made-up one](../bugs/undated-answer-has-a-false-id.md).

**The change.** Its node has a date, takes the commit and stays silent. The request and the assertions are the same.

**Is it as strict?** It now reaches the case that it names. `a_node_that_has_no_date_makes_no_id` has the other.

**An independent check,** by a model that read the code and ran nothing, found the old test wrong and the new one as strict. The old node never had a date, so the 504 and its id came from `ids::undated`, which was the bug. With a date, the id is drawn and the call times out, under the same request, timeout and assertions. The case without a date now demands 503 and no id.

As before, the test only parses the id. It does not look in the node's inbox for a commit with that id.
