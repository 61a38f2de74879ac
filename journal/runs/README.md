# Past runs

Each page records runs as they went, failures included, with the commit and the machine. None describes today's build:
[the benchmarks](../../docs/benchmarks.md) and [testing](../../docs/testing.md) do.

- [The fault tests, up to `06bf9c3`](fault-tests.md)
- [The independent check, up to `8b13f67`](independent-check.md)
- [Benchmarks on one machine and on 54, up to `06bf9c3`](benchmarks.md)
- [The first version on 3 to 54 machines, with faults, and an estimate for a thousand nodes](many-machines.md)
- [A virtual machine that is resumed during sales](resumed-under-qemu.md)
- [An attempt to break the fixes made since f7c2f21](breaking-the-fixes.md)
- [Every test and every script, on `2ffd258`](everything-together.md)
- [The check of the promises, after `f7c2f21`](promises-after-the-release.md)
- [Reading the changes to the commit path and the layout](reading-the-commit-path.md)
