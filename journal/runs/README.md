# Past runs

Each page records runs as they went, failures included, with the commit and the machine. None describes today's build:
[the benchmarks](../../docs/benchmarks.md) and [testing](../../docs/testing.md) do.

- [The fault tests, up to `06bf9c3`](fault-tests.md)
