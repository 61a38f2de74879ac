# Each revoked token grows an archive for good

**What you would see.** An archive's `layouts/` grows with revocations, by up to 86 KB for each, and `prune` frees none of it.

**What to do.** Begin a new archive if that matters.

**Open.** A revocation makes a new layout. An archive [keeps two copies of each that it meets](../runs/breaking-the-catalogs-roll-call.md), and `prune` does not look at them.

**Expected to fail:** `tests/test_archive_upkeep.py::test_pruning_frees_what_revoked_tokens_have_added`.
