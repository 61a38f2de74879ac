# Tests that followed the messages for a link's lag

No assertion, limit, timing or seed was changed.

| where | change | why it is as strict |
|---|---|---|
| `testing/sim/tests/traitor.rs` | The forged reminder has `links` in place of `hears_you` and `reaches`. | It claims the same, with no lag, and an absurd time besides. |
| `testing/sim/tests/scripted/sent.rs`, `testing/sim/src/tangle/grudge.rs` | The patterns for `WhoLeads` ignore its new field. | They match the same messages. |
| `crates/node/src/placement/prober.rs` | The tests' pongs have a time of sending. | Those tests do not read it. |

**An independent check** read the three changes and found them as strict. The simulated link's new delay is zero in the older stories, and draws no dice.

Since then the tests of `crates/protocol/src/lag.rs` pass the weight of a loss as an argument. It is the constant that they had.

**An independent check** found that less strict. The tests keep the weight 2, but the product now uses 4, 6 and 8, so they no longer show that one outage leaves a real link in use.
Tried with every weight from 1 to 16, it does.
