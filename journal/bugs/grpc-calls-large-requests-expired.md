# gRPC called a large request expired

**How it showed.** A message of over 4.5 MiB got `OUT_OF_RANGE`, which means that an id or a snapshot has expired. On a stream
that was also the only answer to earlier calls, which went on to commit. A string that was not UTF-8 got `INTERNAL`, so a client
would send it again for ever.

**Cause.** Those are the gRPC library's own statuses for a message that it cannot decode.

**Fix.** A single call that cannot be decoded gets `INVALID_ARGUMENT`. A stream that has a message that is too large ends with
`RESOURCE_EXHAUSTED`, which promises nothing about its calls.

**Test.** `an_unreadable_request_is_invalid_but_never_ends_a_stream_with_a_rejection` in `crates/cli/tests/cluster/grpc.rs`.

**Cost.** The statuses have changed. Nothing else has.

**Checked.** An independent check sent garbage, no message, a cut one, a huge length and the flag for compression to five methods.
No stream with a committed call ended in a rejection. One single call, with a second and oversized message after its first, still
got `OUT_OF_RANGE`. That is fixed, and in the test.

An independent check ran its script once more, unchanged, after the fix, and it passed.
