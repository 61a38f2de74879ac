# Tests that changed when bodies were packed apart

**Reviewed by a model that did not write the changes. All are as strict.** They are in `df859ac0`, `1039c58a` and `f298a201`.

| test | change | as strict? |
|---|---|---|
| The rig in `testing/steps` | Its stand-ins for shards answer the catalog's roll call, and recall nothing. | Yes. No limit or assertion changed, and a healthy store answers so. The rig no longer has a catalog that waits out silent stores, which was never its subject. |
| `feeds.rs` | A body is given as a range of an annex, where it was a slice of an entry. | Yes: the same bodies, counts of entries and limits on work. These annexes are never packed. `heads.rs` and `content.rs` test those that are. |
| `proposals.rs` | An entry's records are in `main`, and its length is `bytes()`. | Yes, with the same numbers. They push no body, so only the plant `merged-entries-lose-bodies` asks whether merged entries keep theirs. |
| `local/cores.rs` | It expects the coordinators to get half of the nodes' cores, where they got three in eight. | Yes. It pins the new split as exactly. Benchmarks of local clusters from before and after differ in that too. |
| The plant `outline-overfilled` | It follows the renamed condition. | Yes. It makes the same mistake, and names the same script. |
