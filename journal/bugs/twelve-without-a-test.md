# Twelve bugs that have no test yet

**Open.** Each was reproduced on real processes of c05bddb9, beside a control that passed, by a script that is not in this repository. So none has a test in the project yet, and no fix has been tried.
The remedies follow from the causes, and were not run. Only the first can cost commits.

## archive-waits-for-each-silent-coordinator

The archiver asks a group's members for log one at a time, and gives each 6 s (`crates/follow/src/lenders.rs`). With four of twelve coordinators frozen, sales went on and the archive stood still, with nothing logged.
The cluster was destroyed 15 s later, and the archive lacked every sale since the freeze. Coordinators that refuse connections cost no such wait, so stop frozen ones if you can. A fix would ask the next member after a moment.

## late-reset-ends-a-restore

If a download from S3 breaks after over 40 s, the whole restore fails. The library counts its time for retries from the start of the request, and the restore has none of its own. Run it again, or copy the archive to a directory first.

## locked-bucket-takes-no-backup

A bucket with Object Lock and a default retention refuses writes that have no checksum, and `backup` sends none. That was seen with a server that imitates the rule. The library sends one if `AWS_CHECKSUM_ALGORITHM` is set.
It also ignores `AWS_PROFILE` without a word, so give keys and region in their own variables.

## s3-misreads-a-bundle-with-a-mark

If the file in `AWS_CA_BUNDLE` begins with a byte-order mark, it is said to have no certificate. A mark in the middle of joined files silently drops the certificate after it. Remove the marks.

## clients-stop-at-a-silent-address

If a name has several addresses and the first is silent, the Go and Java clients never try the others. They replace a connection after 3 s, before their libraries have given that address up, and begin with it again. List the coordinators one by one.

## cancelled-calls-end-the-connection

If over 20 gRPC calls on a connection are cancelled before the coordinator has accepted them, it closes the connection with `too_many_resets`. A pause of 0.15 s and short deadlines were enough.
The other commits there become unknown, and a feed ends. The limit is the default of `h2`. Resend under the same ids, and give impatient calls their own connection.

## typescript-ignores-extra-authorities

Under Node.js 20 the client does not trust an authority in `NODE_EXTRA_CA_CERTS`, so every call is unavailable. Its option `allowPartialTrustChain` makes Node build a store without those. Set `LEDGERLINE_CA`.

## slow-scan-blames-a-snapshot

A loop over Python's `client.scan` that does slow work for each row raises after 60 to 90 s, when the scan's snapshot expires. The error says to leave out a `snapshot` that the caller never gave. Use [a pin](../../docs/backup.md#export-and-pins), or resume with `after`.

## split-pages-for-a-day

After `shard split`, `LedgerlineGroupHasNoLeader` fires for the retired shard, by its rule for 24 hours. The rule remembers every group of the last day, and no metric says that one has retired. Silence it for that shard.

## cancelled-removal-blocks-drains

`host remove` notes removed nodes in the cluster file only once the whole host has gone. If it is cancelled halfway, the Helm chart still runs those that have, and they exit with 3.
By Kubernetes' rules their pod is then never ready, and the disruption budget blocks other evictions. Kubernetes itself was not run. Finish the removal.

## unit-starts-before-the-clock-is-set

The systemd unit is not ordered after `time-sync.target`, so nodes can start on [wrong clocks](majority-of-wrong-clocks.md). That comes from `systemd-analyze`, not from a boot. Add `After=time-sync.target` in a drop-in, and enable a service that waits, such as `chrony-wait`.

## hottest-names-accounts-that-do-not-exist

The console's "Hottest partitions" shows the partitions of timers' [registrars](../../docs/api.md#timers) as ledger accounts, with names such as `4052`. Ignore those rows.

## Two more, without a script

- Too many reads at once were told that a part of the cluster "is behind or away", though every node was up. Send fewer.
- By reading, the chart's 2,048 MiB give a coordinator with three replicas less than [the 832 for each](../../docs/operations.md#memory) below which it warns. Raise `memoryMib`.
