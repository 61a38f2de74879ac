# An archiver that was behind never caught up on a slow link

**Found by** an independent check of the operator's tools. Another found the second backup in the table.

**How it showed.** With 36 MB waiting in six decision groups, an archiver kept a link of 16 Mbit/s full and archived nothing.

**Cause.** It read 4 MB of every group at once, and gave each answer six seconds in all. They shared the link, so all timed out together.

**Fix.** A call fails only when its connection has been silent for that long. Any answer counts for all on the connection, since a short one queues behind a long one. The script's backlog now takes 23 s, where the link allows 18.

| other fixed times | now |
|---|---|
| One second for a short call, handshake included, so a distant secure cluster was never reached | It adds four times the slowest recent round trip, and asks the other coordinators with the longer time. |
| A node closes a connection that has collected no whole answer in 30 s | It sends these in parts of 64 KiB, and each counts. |
| Five seconds for the layout, after which the archiver went on with its old one | It is fetched like the rest, and a failure is a setback. |
| A backup gave up after a minute without a whole segment or piece. At 3 Mbit/s to S3, every second one did, as it checked eight pieces at once. | Bytes that arrive, and a large segment that is being written, put that off until the next setback. |
| A loan of a checkpoint lapses after a minute, which a slow place can take to store one piece | It is renewed every 20 s meanwhile. |
| A hedge asked a second replica for the same megabytes, because the first was slow to say where its log ends | Not while bytes come from the first. It had carried 63 MB for 36. |

Reading fewer groups at once was dropped: groups that are down would take the places of those that have commits to save.

**Tests.** `distant_backups` and `a_long_download_is_no_stall_until_something_fails` in `crates/cli`, and the scripts [for the archiver](../../testing/defects/archiver-never-catches-up-on-a-slow-link.py) and [for the second backup](../../testing/defects/second-backup-gives-up-on-a-slow-link.py).

**Cost.** For ten seconds after a slow answer, a node that falls silent is noticed up to four seconds later.
