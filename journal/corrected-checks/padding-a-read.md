# A read that was padded with an unknown field

`streams_that_last_keep_nothing_of_their_largest_messages`, in `crates/cli/tests/cluster/hostile.rs`, needs a valid read of 4 MB. It padded one with
a protobuf field that does not exist, and [such a request is now rejected](../honoured-or-rejected.md).

The padding is now a first value for one read's `store`, which the second value replaces. The request has the same size and the same fifteen reads, and the
assertions and their limits are unchanged. The server now also copies the padding, where it used to skip it.

**An independent check** read the change and found it as strict. The request differs by a few bytes of framing, and the answer not at all.
