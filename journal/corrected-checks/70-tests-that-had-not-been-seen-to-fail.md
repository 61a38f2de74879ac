# Tests that had not been seen to fail

The planted bugs run only the simulator, so these mistakes were made by hand. Each test failed with its mistake, and passes without.

| test | the mistake |
|---|---|
| `a_connection_that_stops_in_the_middle_of_a_frame_holds_little` | Frames of 128 KiB again. Each connection held 102 KiB. |
| `a_smaller_budget_allows_fewer_connections_but_never_too_few_for_ordinary_pools` | 16,384 connections whatever the budget. |
| `a_connection_pauses_only_after_a_small_write_while_its_calls_are_turned_away` | A connection never pauses. And, apart from that, every connection does. |
| `lone_calls_that_are_stuck_keep_out_no_others` | All lone calls share one window. |
`a_node_refuses_the_directory_of_a_group_that_only_another_cluster_has` tries one more wrong directory. Its other demands are unchanged.
