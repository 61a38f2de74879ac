# Every test and every script, on `2ffd258`

An independent check ran these on 24 of a machine's 32 cores, beside builds and simulators. The load was between 120 and 430, so the times say little about CI's.

## The parts of CI

| part | result | time |
|---|---|---|
| Building the tests, with the dependencies built | | 207 s |
| `cargo xtask setup` | | 27 s |
| `cargo xtask lint`, at the lowest priority | Passed | 1,528 s |
| `cargo xtask test`: Rust | 1,179 passed | 775 s |
| Python, twice | 118 passed each time | 384 s and 359 s |
| Conformance | 196 passed, and 10 do not apply to their client | 237 s |

The gate's seeds and `cargo xtask known-issues` were not run. The Python runs had the two tests that were added below.

## The scripts

All 110 ran unchanged on a release build, five at a time. `firewall-forgets-idle-links` and `log-is-never-scrubbed` ran on the eight other cores, which were quiet.
99 passed at once, among them the 18 that were open on `f7c2f21`. `generated-clients-fail` tried only Python's generator. These did not, and a second run served to find the cause.

| script | busy cores | `f7c2f21`, busy cores | quiet cores |
|---|---|---|---|
| `stalled-handshakes-delay-newcomers` | FAIL: 1.19 s in one case of six | | PASS |
| `long-commits-starve` | FAIL: 29 `busy` | FAIL: 8 `busy` | PASS |
| `garbage-fills-a-follower` | FAIL: 80 entries behind | Out of time | PASS |
| `compaction-inflates-the-table` | Out of time | Out of time | PASS |
| `merge-holds-the-deleted-table` | Out of time | Its merges did not end | PASS |
| `late-generator-buys-nothing` | Its control failed | The same | PASS |
| `jam-after-outage` | Out of time | Out of time | **No verdict**: its control failed on both builds |
| `huge-page-deposes-leader` | Its port was taken. Then PASS | | |
| `shard-waits-for-unrelated-group`, a known issue | FAIL | | |
| `four-of-five-stuck`, a known issue | Its control failed | The same | |
| `retries-outlast-the-surge`, a known issue | Its control failed | | |

## Does each fix have a test that fails without it?

A test ran against `f7c2f21`, or with its fix taken out of the source. Several fixes were taken out together.

| bug | without the fix | tests that failed |
|---|---|---|
| `init-puts-majority-in-one-zone` | `f7c2f21` | `init_puts_no_majority_in_one_of_three_zones` |
| The two slow links, `restarted-coordinator-is-never-ready`, `no-date-no-new-ids` | Taken out | Each one's script in `lasting.rs` |
| `rejoining-follower-stops-twelve` | Taken out | **None**, since the later rule about brief lives hides it. Added: `a_rejoining_follower_does_not_cost_twelve_a_round_trip_for_each_member` |
| `firewall-forgets-idle-links` | Taken out | Both `..._is_never_silent_for_long` |
| `stalled-log-stops-sales` | `f7c2f21` | `a_node_whose_log_is_stalled_serves_and_ends_as_usual` |
| `deleted-witness-goes-unnoticed` | `f7c2f21` | All four of `removed_files.rs` |
| `async-client-floods-itself` | Taken out | `test_a_client_that_is_short_of_cpu_keeps_to_its_window`, and the next |
| Stalled handshakes | `f7c2f21` | `strangers_that_stop_within_a_handshake_do_not_hold_up_a_newcomer` |
| `generated-clients-fail` | `f7c2f21` | `test_generated_client.py` |
| `ipv6-names-never-form` | Taken out | Two in `listen.rs` |
| `own-authority-fails-in-silence` | Both | Two in `own_authority_tests.rs`, and two in `test_certificates.py`. Added: an expiry under a running node |
| `overlayfs-blocks-the-leader` | Taken out | **None**, since nothing checked that a read asks `mincore`. [Two were added](../bugs/assumed-file-systems.md) |
| `proxy-defaults-fail` | `f7c2f21`, and each of three settings taken out | `test_proxies.py`. Added: the 403 of a cluster without TLS |
| `refusals-that-mislead` | Taken out | `a_body_in_another_encoding_is_called_that` |
| A refused token in `status`, and a changed layout in `rekey` | `f7c2f21` | `test_status.py` and `rekey.rs` |

Each added test was seen to fail too. A lost keepalive probe closes an idle link, but [caused no election](../bugs/ordinary-surroundings.md).
