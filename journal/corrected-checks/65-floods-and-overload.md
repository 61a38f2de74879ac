# Floods and overload

| change | why | as strict? |
|---|---|---|
| `a_stream_that_is_over_its_share_is_turned_away_without_being_decoded` runs on a paused clock | It failed twice in two runs on a busy machine. Once decoding its flood takes 750 ms, the node rightly counts as crowded and turns away part of the flood, whose reply then comes first. | The same calls and demands. Only the full queue can now turn the last call away. |
| `nor_does_a_flood_on_thousands_of_streams_fill_a_gateway` opens 32,000 streams, not 16,000 | [It is no longer expected to fail](../bugs/many-streams-fill-a-gateway.md). | Stricter. |
| The recorder's expected failure for [resend-waits-out-a-flood](../bugs/resend-waits-out-a-flood.md) is gone | It showed the bug only in some runs. | Two tests in the simulator show it every time. |
