# Two planted mistakes in timers had become harmless

With `timer-by-latest-clock` or `timer-readings-run-on` planted, their tests passed, because no timer was early. [The stopwatch](../bugs/majority-of-wrong-clocks.md) covers for the first.
For the second, a node forgets its readings when its monotonic clock leaps.

Each now removes that defence too. The tests are unchanged.

Nobody else has reviewed it yet.
