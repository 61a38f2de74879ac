# Simulating the whole cluster

**Problem.** The failures that matter need two or three faults inside a window of a millisecond.
Real processes meet few such windows in an hour, and cannot go back to one.

**Checking without a search.** A general checker looks for a serial order, which is exponential.
Here every commit has a timestamp, so the history claims an order, and the checkers only hold it to
that claim: replay it in a sequential model, and compare every read and refusal. An id that expires
before anyone hears its outcome would leave a gap in that order. Peeking into the nodes would fill
it, but would trust what is being tested. Such transactions instead write a *receipt* key, whose
version is their timestamp.

**Planted mistakes.** Cargo features or `cfg` switches would put 31 bugs in the production source,
one wrong flag away from a release. Patch files break on every reformatting. So a mistake is a
replacement of text that ignores white space, made in a scratch copy, and a quick test says when one
no longer applies.

**Probes** hang on `debug_assertions` and not on a feature, because Cargo unifies features across a
workspace build and would have switched them on in the real binary.

**Cost.** 30,000 seeds took 160 seconds on 32 shared cores: 0.13 CPU-seconds each, for about 11
simulated seconds and 2,200 requests.

**Wrong guesses.** We expected the first bugs in two-phase commit and escrow. Random seeds found no
wrong read, no broken bound and no lost commit there. Most of the 14 bugs were in who leads and who
lets go while a disk is slow or a link is half cut, and five of those took more than 10,000 seeds
to meet. We also expected random seeds to catch every planted mistake cheaply. Accepting a stage
request in a later term first failed at seed 861, so narrow races got scripts instead.
