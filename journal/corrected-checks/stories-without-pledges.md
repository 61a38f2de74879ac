# Stories that are told without pledges

**Reviewed by a model that did not write the change: as strict.** The eleven stories' bodies are untouched, and the network only takes defences away.
The demand about bytes of log is now made of simulated nodes, with the same buyers, and of each replica where it was of their sum. The review read the change, and did not run the thirteen planted bugs again.

Thirteen planted bugs are caught only by `unpledged.rs`, which told eleven stories again at cluster version 15. [No build runs that version now](../the-oldest-version-that-runs.md).
The same stories, with the same assertions, limits and seeds, now run at the newest version, while the simulated network does this:

| message | what becomes of it |
|---|---|
| Votes and refusals with a pledge | They arrive without it, so no notary holds any, as after a restart. |
| A notary's answer | It arrives without the newest commit of that node's logs. |
| A leader's request to clear its last pledge, and a tally | Lost, and answered at once. |
| `Ignored` and `Greeting` | Lost. |
| `NoCommitAfter` | It becomes a plain abort. |

All other rules of versions 16 and 17 are now in force in them. The evidence that they are as strict is that all thirteen bugs are still caught.

`untallied.rs` already ran at the newest version, and its stories have not changed.

`on_sale::refused_buyers_cost_no_store_a_write_and_after_three_the_other_stores_no_message` ran real processes at version 16. Its twin with tallies remains, with the same demands on messages and refusals.
The demand that no store logs a byte has moved to the simulator, where tallies can be kept from the shards: `untallied::refused_buyers_cost_no_store_a_byte_of_log_but_for_the_tallies`. It has the same 203 buyers, and looks at every replica.
