# One member that never rebooted speaks for a restored group

**Open. Found by** an independent check of suspected losses, on 372662da.

**How it shows.** If most of a decision group is put back on old disks beside a member that never rebooted, it calls a paid order aborted while that order's shard is away.

**Cause.** A group gives up on silent shards as soon as any one member says that it is in use.

**Tried.** Demanding a majority's word ended the wrong answer. It is not in this build, because scripted tests of full disks and of slow links then failed, and the second was not traced.

**Test.** `testing/defects/restored-group-calls-a-sale-aborted.py`, which is expected to fail.
