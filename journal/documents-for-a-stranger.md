# Documents for a stranger

**Problem.** The README read like a lab notebook, and the guarantees had 3,000 words that never said what to do on "unknown".

**Decision.** The README is a product page with one table of results. The guarantees have the promises, one row for each answer, and one line for each
known shortfall. Recovery procedures and test records have pages of their own. `cargo xtask lint` fails on a broken link, or on a cited commit that is not on main.

**The trial.** An independent reader was given only the README and `docs/`. They said correctly what is promised, what to do on each answer, how fast it
is and how to replace a machine. But they had to infer two of the answers, and stumbled in 20 places. The four that could have cost money were all in the table of answers:

- It equated 200 with "committed", though `resolve` answers 200 for an abort too.
- It did not say that ids belong to an application.
- "Fix the request" after a 422 invited a new id, and so a second payment.
- It had one row for the two kinds of 410.

All 20 were put right. We had guessed that the recovery page would be the weak one, and it had the most stumbles, but none of them was dangerous.

## A second trial: installing, growing and restoring

On `04af4c3d`, the pages were followed on one machine, with loopback addresses for hosts and without systemd. Their editor ran it, so it is not independent.
A secure cluster of six hosts in three zones sold 4,948 seats from one Python client. Meanwhile it was backed up, gained two hosts and a store, split and merged a shard,
gave up a host, and healed after another was killed. No sale failed or took over 0.2 s. Its archive was restored into three hosts with other numbers of shards, and the three exports were equal.
A cluster that `f7c2f21` had made was upgraded, split, given new keys, and brought back from a power cut without one of its three hosts.

| what the pages said | what happened |
|---|---|
| A removed node "stops for good". | It exits with 0 at every start, so the unit's `Restart=always` would start it each second. The page now says to disable the units. |
| Without `--at`, "everything is restored". | The last commit was listed as undone, since the archiver had been stopped just after it. |
| A body in another charset gets 415. | It gets 400 unless its bytes are valid UTF-8. |
| The example token is enough for a checkout. | It is, but the README's first transaction needs `overdraft:payments` too. |
| To replace a machine, `host add --coordinators 1`. To get spares after an upgrade, plain `host add`. | The first gives no spares, as its help says. The second also gave each host a second coordinator. |
| `/v1/status` has three members. | It has `layout` too, and each node's host and zone. |

We had taken Rust 1.93 for the least version, because the allocator needs it. Four locked dependencies need 1.95.

## Cutting the manual by a quarter

At `710a353a`, `docs/` had 41,500 words, and it now has 31,000. Little of the excess was history. Most of it repeated what the program says by itself, or gave thresholds that no user can act on.

| what went | where it is |
|---|---|
| The causes of 22 waits, and the flag for each risk of a vouch | `status` and `vouch` print them. |
| Options, and the bodies of operators' calls | `--help` and `/openapi.json`. We had guessed that the latter also described the answers of `/v1/status` and `/v1/locks`. It does not, so those stayed. |
| Ticks and parcels, set-aside files, the parts of the memory budget, and clocks that are not heard | The coordinator's and the storage crate's pages, and [the page on dates](dates.md#when-too-few-clocks-are-heard): about 700 words in all. |
| The pointers to code for the rarer failures | Those modules' own comments |

**The check.** A script listed each sentence of `c05bddb9`'s manual whose words no present sentence mostly has, and the editor read that list. The first cut had dropped over a dozen promises and conditions, such as that no minority of clocks can keep an id for ever. They were put back.
A secure cluster of six loopback hosts was then installed, grown, split, archived and restored by the pages' commands. One example named the wrong nodes. Neither check was independent.

**Release numbers.** Every release so far called itself 0.1.0. The manual now calls them 0.1 to 0.4, and only the changelog maps those to commits.
