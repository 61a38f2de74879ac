# One store's word stopped every read

**Fixed**, and never released. It came with [the catalog's roll call](forgotten-witness-outlasts-a-vouch.md#the-catalog), whose author pointed it out.

**How it showed.** One decision group was down. A store node answered a new leader of the catalog with a false term, and nothing more was read or committed in any store.
The guarantees say that new ids can avoid such a group. And since a store can [halt a decision group](lying-store-halts-decisions.md), it needed no other fault.

**Cause.** A contradicted leader waited for every decision group without end, whoever had contradicted it.

**Fix** (`catalog/opening.rs`). It waits so only on the word of a coordinator, or of two stores. On less it waits 250 ms, takes the answers that it has, and moves beyond the term that was named.

| option | verdict |
|---|---|
| Ignore one store | Not built. It may be the only one that has the later sales, and reads would miss them. |
| Coordinators sign their terms | Not built. A shard that has restarted knows a term only from its commits' timestamps. |
| Wait a moment, and move beyond the term | **Built.** If the word is true, reads are still above that store's commits. |

**Cost.** If the one store is right and no decision group answers, the catalog goes on without the fences that it has forgotten, as every catalog did before the roll call.

**Wrong guess.** The first script failed with the fix too. Its liars were three node numbers which, beside eight coordinators, belong to two stores.

**Tests.** `old_catalog::and_stops_no_read_or_sale_though_a_decision_group_is_down`, `nor_if_only_one_store_is_left_to_say_so`, and the planted bug `one-store-holds-up-the-catalog`.
