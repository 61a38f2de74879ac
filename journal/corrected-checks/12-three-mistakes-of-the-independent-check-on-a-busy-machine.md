# Three mistakes of the independent check on a busy machine

A run on `ef3fc05` failed the five seconds twice. The check pauses whole shards to copy their disks, and counted that as connected, which had
not mattered until a copy took 6 s. It now marks an outage for just that span. And a lock that was 41 ms old was dated 8.6 s back, to a
send of its id that had been answered 503, though complete lists of locks lacked it in between. Such a send no longer dates a lock once the id has been sent again.
On `deac78f`, the last reading of all data met the new limit of 4 MiB from one shard. It now asks for three pages at a time, instead of a hundred.

An independent review agreed with all three, from the code. The two records were judged again and had no violation, but no suite has been run afresh since.
