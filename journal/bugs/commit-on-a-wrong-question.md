# A transaction commits on the empty page of a mistaken read

**What you would see.** A `where` with a path or an operator finds nothing, as do the entries of a misspelt account. A transaction that acts on "there is none" commits.

**What to do.** Heed the warning. The Rust client does not log it, so read it from the response, or from `Interactive::warnings`.

**Open.** A right program can send the same bytes, so [to reject them broke such programs](wrong-question-finds-nothing.md). A fix needs a way for the caller to say what it means.

**Expected to fail:** `tests/test_misreads.py::test_no_transaction_commits_on_the_empty_page_of_a_mistake`.
