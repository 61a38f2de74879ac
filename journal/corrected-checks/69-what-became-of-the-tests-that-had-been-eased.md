# What became of the tests that had been eased

| eased | now |
|---|---|
| The client's round trip of 360 ms was removed | Back, and passes: `a_round_trip_of_360_ms_holds_no_calls_back_once_the_window_has_grown`. |
| Admission's overload test had 3 s for 1 | Back, and [passes](../bugs/overload-is-noticed-late.md). |
| The windows' fairness was loosened by 10% | Exact again. |
| Expiry could catch up more slowly | Both tests are as they first were. |
| `rush` avoided a coordinator behind a cut link | It draws any coordinator again, and its seed is among the regressions. |
| Three more excuses of the simulator | [Looked at again](52-three-excuses-of-the-simulator.md), and kept, with an independent check's agreement. The old checks were wrong. |
