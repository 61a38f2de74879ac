# Two planted mistakes in timers had become harmless

With `timer-by-latest-clock` or `timer-readings-run-on` planted, their tests passed, because no timer was early. [The stopwatch](../bugs/majority-of-wrong-clocks.md) covers for the first.
For the second, a node forgets its readings when its monotonic clock leaps.

Each now removes that defence too. The tests are unchanged.

**Review.** An independent review, by reading, accepted it. The mistakes and their tests are the same. Neither edit shows that the loss of the later defence alone would be caught.
