# The waves' tests moved with the waves

The waves moved from the server's network layer to `crates/coordinator/src/shared/waves.rs`, and their three unit tests were rewritten
for the new type.

| was | is | difference |
|---|---|---|
| `a_wave_is_followed_by_a_rest_in_proportion_and_never_a_long_one` | `a_tick_is_in_proportion_to_its_wave_and_never_long` | The same sizes and instants, with the new constants. |
| `only_so_many_reads_go_ahead_of_each_wave` | `only_so_many_writes_go_ahead_of_each_wave` | It passes an urgent abort where it passed `Urgency::Soon`. |
| `an_urgent_abort_may_go_ahead_of_the_next_wave` | `only_an_urgent_abort_goes_ahead_of_the_next_wave` | The same three messages. It checks which one leaves, and not its label. |

The network's tests lost the argument `Urgency::Now`, and the test of `Walk` builds a `Numbered` in place of a `BTreeMap`, with the same
entries and expectations. No script of the simulator changed.

**An independent check** compared the old tests with the new, and found them as strict. The network's tests differ in nothing but that argument,
and three planted bugs only follow `Numbered`. The simulator never ran the waves while they were in the server, so every old limit now has to hold with them.
