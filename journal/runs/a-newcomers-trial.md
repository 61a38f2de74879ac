# A newcomer's trial, the first release's clients and every script, on `d786d35b`

An independent check ran these on a release build. Other work kept the machine's load between 25 and 90, on 32 cores.

## The trial

It had read only the README, the manual, the changelog and the clients' pages. It was given the binary, so it did not try `cargo install`. It started nodes from a shell, not from systemd, and used no S3.

| step | result |
|---|---|
| Install the Python and TypeScript clients | Both worked as written. |
| `init` six hosts on loopback in three zones, with TLS. Start 39 nodes, `bootstrap`, make tokens | The output was the manual's. |
| The TypeScript example, and the Python shop with its carts | Both printed what their pages show. |
| `host add`, `store add`, `shard split`, `backup` and `archive`, beside one buyer | All 867 sales committed. The slowest took 1.05 s. |
| `host remove`, `changes`, `changes --follow`, `export`, `archive verify` and `prune` | They worked. A token's feed had only the stores that it may read. |
| `restore --into` three hosts with fewer shards | The counter had all 867 sales, and an old token worked. |
| Delete 580 seats in 20 transactions during sales, and recover | **The recipe lost paid seats, in two ways.** |

### The recipe for a mass deletion

- **A paid cart lapsed in the restored cluster.** It was filled before the chosen instant, and paid after it. Its timer was overdue, and fired at the start. So the export lacked the seat, and
  the payment was refused when it was sent again from `undone.jsonl`. `restore` now stops such timers. A repeat with that fix kept the seat, and the payment committed.
  The line of a cart that really lapsed is refused if its timer has fired again already, which does no harm.
- **No export had one of the 580 seats.** It was sold after the first bad commit, and deleted by a later one. With its value from `undone.jsonl`, all 868 seats were back.
  The recipe also called the second restore optional, and did not say to stop selling the freed seats. It has been rewritten.

There is still no command that puts rows back. It took a script of ten lines.

### Smaller things

| what was missing or unclear | now |
|---|---|
| No page said which addresses an application is given, or that they begin with `https://`. | The installation says so. |
| The commands need the cluster file, even with `LEDGERLINE_URLS` set. | The page on security says so. |
| A restored cluster needs a new place for its archive, and its applications need a new `ca.crt`. `send` refuses a line of `undone.jsonl` as it stands. | The page on backups has all three. |
| `host add` without a zone complained of `spares[0].zone`. | It says to write `HOST@ZONE`. |
| `changes --after DATE` did not say how to get a date's timestamp. | It names the command. |
| A split without spares begins its error with a warning about other coordinators, and gives the reason last. | Unchanged: the warning is true. |
| `export` of an unknown store blames `reads[0].store`. | Unchanged. |

## `f7c2f21`'s clients

[The drill](../../testing/drills/earlier-clients.sh) passed, in three and a half minutes. That release's Rust client, Python shop and commands sold on a plain cluster and a secure one, before and after
a host and a store were added and a shard was split. Its benchmark passed its audit before the split. Its own 57 tests of the Python client, the shop and the documents passed.

Its `status` reports a split shard as down, and its commands refuse a cluster file that has spares. The changelog now says so.

## The scripts

All 110 of `testing/defects` ran once, three at a time. 104 passed, and none said `FAIL`. The seven that can pass by luck were not run ten times, and `generated-clients-fail` tried only Python's generator.
These six gave no verdict:

| script | why | on quiet cores |
|---|---|---|
| `jam-after-outage`, `late-generator-buys-nothing` | They looked for their workload in `testing/workloads`. Only that path has been changed. | Both passed. |
| `compaction-inflates-the-table` | Out of time | It passed. |
| `firewall-forgets-idle-links` | It gives no pass unless the whole machine's load is below its number of cores. | The same. Both changes of leader took 0.01 s. |
| `four-of-five-stuck`, a known issue | The bug stops its control too. | |
| `retries-outlast-the-surge`, a known issue | Its two cores could not carry the steady load. | |

## A trial at 775d98b5

An independent reader, a model that had not read the journal, judged this claim: "A newcomer can read prepare, decide and finish
without opening the code for load or recovery." It began at `docs/architecture.md`, followed one commit, and compiled nothing.

**The claim held.** The reader opened no file for load or recovery. It did have to read past calls into them.

| opened | why |
|---|---|
| the decision leader's `mod.rs`, `requests.rs`, `prepare.rs`, `attempt.rs` | prepare |
| the shard leader's `mod.rs` and `prepare.rs`, `evaluation.rs`, the top of `draft.rs`, the stores' `kv.rs` | the vote |
| `decide.rs`, `stamping.rs`, `persist.rs`, `applying.rs`, `outcomes.rs` | the decision and its log |
| both `finish.rs`, the gateway's `mod.rs`, `batch.rs`, `collect.rs` | the answer and the finish |
| `effect.rs`, `holders.rs`, which the page does not list | what a vote holds, where keys are freed, and how decisions queue |
| the glossary | our words |

The steps, in the reader's words:

- **Prepare.** The id's decision leader answers from a known outcome, or sends each shard its branch and orders timestamps. A shard evaluates
  the branch in memory, locks its keys, and votes with a hash of its writes and a timestamp that the commit must exceed.
- **Decide.** With every vote, the leader takes such a timestamp, checks that no voter has been fenced, and logs the outcome with the branches.
  It is committed once a majority has synced that.
- **Finish.** On applying the record, the leader tells the shards and answers the client, without waiting for them. Each shard applies
  commits in its feed's order, frees the keys, and logs the rows later. A survey then lets the feed drop them.

What confused it:

- Every commit passes through `load.enqueue` and `load.dequeue`, and the second returns a `deadline` that may be an overload error.
  The reader took the comments' word that they usually pass everything on.
- Most of `try_to_commit` is rare cases: reopening, timers, fences, tokens and full feeds.
- The gateway's `mod.rs` mixes the path with load, and `persist.rs` mixes it with old disks. For those two steps the claim would not hold.
- `note_reply` returns `None` for a vote, so the usual case is the last wildcard of `handle_vote`. A failure can be `Progress::Voted`.
- *Tick*, *frame*, *timer* and *probe* each mean two things. A shard's `issued` is a timestamp that it has seen, not one that it issued.

What was untrue, and is mended:

- `load` "can only delay a commit or turn it away". It can also have one aborted as busy, and choose the first branch.
- "A contended branch goes first". One whose shard is away goes before it.
- "Every branch has replied", twice. A spared branch is never sent.
- A finish frees keys "at once". A commit that is early in its feed waits.
- The page had aborts begin only at a refusal or a timeout. The decision's last checks abort too.

## A trial at 83f9cd2c

An independent reader (a model) followed the README, `docs/` and the clients' READMEs, and read no source. `cargo install` and `pip install` worked, and so did the README's first transaction.
The cluster ran a ready build of aedfa938, which is the same code. It was secure, on six loopback hosts in three zones, and started without systemd. One seller tried about ten purchases, carts and refunds a second, and recorded each answer. `demo`, the tests and S3 were not tried.

| step | result |
|---|---|
| A cart of 2 s | Lapsed after 2.3 s, and its timer could no longer be cancelled. |
| Add a host and a store, split a shard, remove a host | As documented. In the whole trial the seller got 3,481 commits, 3,513 `condition_failed`, and nothing else. |
| `changes --follow`, throughout | 4,595 transactions, in order and each once, with all of the seller's commits. |
| `backup`, restored `--into` three other hosts with other numbers of shards | Seats and orders matched the seller's record, and the takings matched the seats. |
| Four commits deleted 623 seats, which stayed on sale for about 4 s more | The restores worked, but **the recipe was incomplete**. |

No sentence proved untrue. But the recipe, followed as written, left two kinds of damage that it did not mention:

- **Twelve seats had two paid orders**, having been sold again before their sale was stopped. Putting keys back refused those twelve, and the page did not say what that meant. Moving to the restored cluster aborted the second purchases, and the page spoke only of harmless aborts.
- **Eight carts kept their seats and money**, because their timers had failed on the deleted keys. So did seven in the restored cluster. The reader found no command that lists failed timers, so the recipe now restores from early enough that `undone.jsonl` names them.

Steps 5 and 6 are new. After them, both clusters had one seat for each live order, takings to match, and no stuck cart. No failed cart's seat had been sold again, so step 6's last clause was not tried.

The reader also had to guess five things, which the pages now say: that step 2 waits only for the carts that were open, that the restored cluster must be started before step 4, that spares get no restored directory,
how Python sets and cancels a timer, and that a move needs every sale stopped first. That last was inferred, since sales after the restore are not in `undone.jsonl`, and was not tried again.
