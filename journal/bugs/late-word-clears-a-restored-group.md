# A paused leader's word lets a restored shard be refounded

**Open. Found by** an independent check of suspected losses, on 372662da.

**How it shows.** If most of a decision group and of a shard are put back on old disks, and the shard's paused leader runs once more, a sold seat can be sold again.

**Cause.** A coordinator takes any claim to lead for proof that the shard has had a leader since the restarts, and dates it by its arrival.

**Tried.** [Demanding a majority's word](old-majorities.patch) ended the wrong answer. It is not in this build, because scripted tests of full disks and of slow links then failed, and the second was not traced.

**Test.** `testing/defects/late-word-clears-a-restored-group.py`, which is expected to fail.
