# Faults against outside libraries, services and tools

**Fixed.** Each was reproduced on real processes of c05bddb9, beside a control that passed. Only the first could cost commits.

## Silent members were asked one at a time

The archiver gave each member of a group 6 s. With four of twelve frozen, sales went on and the archive stood still, so a disaster 15 s later lost them all.

| option | verdict |
|---|---|
| A shorter timeout | A stretch can have 4 MiB, so slow links would never finish. |
| Ask the next member every 250 ms, and keep the others open | On a slow link that fetches twelve copies. |
| Ask who is up before each request | A member that falls silent during one still costs 6 s. |
| **After 250 ms ask all where their logs end. If the lender does not say, ask one that does beside it** | Chosen. At most two copies travel, and the 250 ms grow fourfold whenever that was of no use. |

The change feed and backups use the same code. Three other places went through the coordinators in turn:

| place | with five silent in a row | now |
|---|---|---|
| The archiver's holds | 5 s | After one failure it asks all. |
| Commands, a client's first call and its feed | 3.75 s | After one is slow it asks all. |
| A shard whose next timer is far off, for the date | Up to 3 s late | It asks the next after 50 ms. |

To learn that *no* member has some log still takes each silent one's timeout.

## The rest

| fault | fix | test |
|---|---|---|
| Go, Java, Rust and the commands never got past a name's silent first address | The others are tried after 250 ms. Java connects to all, by gRPC's `round_robin`. | `test_a_names_silent_addresses_are_passed_over` |
| Over 20 calls that were cancelled before they began ended their connection | A higher limit alone would let a stranger's heads pile up. So reading pauses after 16 cancellations, until `h2` has handed them over. | `calls_that_are_cancelled_before_they_are_begun_leave_their_connection_open` |
| A split paged for a day | The catalog's leader lists the groups that should serve. Any coordinator's list would have paged from a stale layout. | `tests/test_alerts.py` |
| A cancelled `host remove` left removed nodes in the Helm chart | The file's lines follow from the layout, at each look and at any end. `status` names those that are missing. | `tests/test_packaging.py` |
| The chart gave coordinators too little memory | It counts their groups. | The same |
| The systemd unit did not wait for the clock | `After=time-sync.target` | The same |
| A download that broke after 40 s ended a restore | It goes on from there, for as long as each try brings a byte. | `tests/test_archive_upkeep.py` |
| A bucket with Object Lock took no backup | Writes have a SHA-256. Variables of AWS's tools that would be ignored, such as `AWS_PROFILE`, are refused by name. | The same, and in `s3.rs` |
| A byte-order mark spoilt `AWS_CA_BUNDLE` | It is read as `--ca` is. | The same |
| TypeScript ignored `NODE_EXTRA_CA_CERTS` | It adds to the process's authorities, and no longer makes its own list. | `test_without_an_authority_a_client_trusts_what_its_process_does` |
| A slow scan's error said to leave out a `snapshot` that its caller never gave | The nodes' message names pins and `after`, so every client's does. A client cannot pin by itself, which needs the permission to read a whole store. | |
| The console listed timers' registrars as accounts | They share one row, which says what it is. | `tests/test_console.py` |

Kubernetes, a boot under systemd and Amazon's own S3 were not run.

## The reports' names

Each had a script, which now passes: `archive-waits-for-each-silent-coordinator`, `cancelled-calls-end-the-connection`, `cancelled-removal-blocks-drains`, `clients-stop-at-a-silent-address`, `late-reset-ends-a-restore`,
`locked-bucket-takes-no-backup`, `s3-misreads-a-bundle-with-a-mark`, `split-pages-for-a-day`, `typescript-ignores-extra-authorities` and `unit-starts-before-the-clock-is-set`.
So do `hottest-names-accounts-that-do-not-exist`, since the console labels registrars, and `slow-scan-blames-a-snapshot`, since the error now points to a pin or to `after`.
