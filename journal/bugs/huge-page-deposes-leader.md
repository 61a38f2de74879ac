# A shard never finished a takeover whose commits each took seconds to arrive

**How it showed.** On links of 10 Mbit/s, a shard that restarted with three unlogged commits of 3 MB had not served after 45 s, and was in its thirtieth term.

**Cause.** There were three. A commit is never split, so one page fills a link for over two seconds.

1. The pongs behind it were late, so a follower seemed to reach more, and the leader handed over. Its successor began again.
2. After 400 ms the leader asked another replica for the same page, and in the end its own followers. Their copies then held up the answers to its heartbeats.
3. A replayed commit went to the followers in pieces of 1 MiB. Each held up heartbeats for 0.8 s, so they elected another leader.

**Fix.** A page says how large the next will be, and the leader gives that one as long as it needs at 8 Mbit/s before it turns to another replica. Meanwhile what the leader reaches, and how soon, is not held against it. Its disk still is, and so is a page that it has to ask for again. Nor does it hand back to the preferred leader.
A follower asks for a large entry in pieces that begin at 64 KiB, and doubles them only while that adds under 50 ms to their round trip.

**Tests.** `takeover::a_leader_keeps_its_shard_while_commits_of_megabytes_cross_slow_links`, and `testing/defects/huge-page-deposes-leader.py` by hand.

**Cost.** If a replica dies just after it was asked for a page, the takeover loses 0.9 s for a usual full page where it lost 0.4, and 3.4 s for a commit of 3 MB. An entry of over 1 MiB takes three or four more round trips. Two messages have new fields.

**What is left.** Below 8 Mbit/s a page is still taken for lost. A leader that is also cut off from the coordinators gets its pages through a follower, and a huge one can then still cost it its term.

**Attempts that failed.** Having followers fetch a page from only one replica, which is kept. Not asking the followers for two seconds after a direct answer. Each left the other causes.

**Checked.** An independent check read the change, ran nothing against it, and found nothing.
