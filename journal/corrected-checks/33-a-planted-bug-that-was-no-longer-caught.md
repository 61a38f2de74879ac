# A planted bug that was no longer caught

Reading ahead had made the scan of `a_long_read_ends_though_its_first_blocks_are_evicted_before_its_last_are_read` so quick that it ended even with
`read-starts-again-after-a-miss` planted. That test stays as it is. The planted bug now names a second one, with a longer scan on a slower disk, which catches it.

An independent check read the change, and found that it only adds a test.
