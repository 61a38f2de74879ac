# A vouch for the catalog was forgotten

**Found** by reading, with [an earlier fix](vouch-needs-no-flag.md).

**How it showed.** A vouch for the catalog that reported success was void if its leader failed at that moment.

**Cause.** The word is kept in memory and travels with later messages, but the operator was answered at once.

**Fix.** The answer waits until a majority has heard the word, which costs a round trip. Otherwise the vouch times out.

**Tests.** `old_majorities::a_vouch_for_the_catalog_that_was_confirmed_outlasts_its_leader` and `a_vouch_for_the_catalog_is_confirmed_only_once_a_majority_has_heard_it`.
