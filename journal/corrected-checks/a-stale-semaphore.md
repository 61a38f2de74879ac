# The `faketime` command met a stale semaphore

`test_a_saved_cluster_opens_whole[d786d35b-grown]` once failed before it had started a node: `faketime: sem_open: File exists`.
The library names a semaphore after its process, and a killed node leaves that behind. The command refuses to run when its own id has been used so, while the library goes on without one.

That test and two in `test_certificates.py` now load the library themselves. Their clocks and assertions are unchanged.

**Review.** An independent check read the change, and found it as strict. With such a semaphore planted, the command refused to run, and the library alone shifted the date.
One of the certificates' tests now has the library's version for threads, as the others had. Both wait for lines that only a shifted clock causes.

The last use of the command, in `test_new_ids_follow_a_clock_that_is_put_right`, later failed in the same way. It only asked for the library's path, and now names that path itself. Another model read that change, and found it as strict.
