# A vouch for the catalog is forgotten

**This is open.** [A fix](old-majorities.patch) exists, but is part of a change with which two other scripted tests failed.

**Found** by reading, with [an earlier fix](vouch-needs-no-flag.md).

**How it shows.** A vouch for the catalog that reported success is void if its leader fails at that moment.

**Cause.** The word is kept in memory and travels with later messages, but the operator is answered at once.

**Expected to fail:** `open::vouches::a_vouch_for_the_catalog_that_was_confirmed_outlasts_its_leader`.
