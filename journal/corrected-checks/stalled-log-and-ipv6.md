# Two tests that relied on a bug

| test | what was wrong | what it does now |
|---|---|---|
| `stuck::a_node_whose_core_thread_is_stuck_is_unhealthy_and_can_be_terminated` | It stopped the core thread with a full log pipe, which [no longer stops it](../bugs/ordinary-surroundings.md). | The pipe is still full, and `strace` holds the core thread in a system call. It demands the same: 200 while idle, 503 when stuck, an end on SIGTERM while still stuck, and a failing status. |
| `only_a_loopback_address_is_listened_on_as_it_is` | It demanded `0.0.0.0` for a host that is given by name, which was the bug. | It demands `[::]` where the kernel has IPv6. A new test connects in both families. |

**An independent check** read both and found them as strict, with the same waits. Where the first cannot use `strace` it is skipped, which fails in CI.
The second fails when a name is given `0.0.0.0` again.
