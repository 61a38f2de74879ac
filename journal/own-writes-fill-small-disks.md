# A group's own writes can fill small disks

**This is open.** An independent check overwrote orders on three disks of 250 MB, with only kills and absences. Of sixteen short runs, five ended badly:

- In three, one of them after a single fault, the replicas' own writes left no byte free, and the shard refused writes with `disk_full`. `status` said only that a replica was copying a table.
- In two, writes went on, but a replica never finished its copy, even without load. Once its log had grown to 222 MB.

Doubling the disks cured all five within three seconds, and nothing was lost. In one longer run a read failed too, so its data could not be audited. That did not recur.

**Cause.** Not established. Once a majority is full, it has [no room to merge](no-room-to-merge.md).

**Test.** [The script](../testing/defects/own-writes-fill-small-disks.py), which is expected to fail. It uses disks of 220 MB, can pass by luck, and failed in four runs of six.

**Tried.** [Two rounds of rules for who may use which space](garbage-fills-a-follower.md). *Argued, not built:* a flush or merge that finds the disk full removes its file and gives up, instead of waiting.
