# A stalled log, a forgetful firewall and IPv6 each stopped sales

All three came from trying other systems' public bug reports on this one. Each has a script of its name in `testing/defects`.

**`stalled-log-stops-sales`.** The core thread wrote its own log lines, so a full pipe froze it. Now a thread of `tracing-appender` writes them from a bounded queue (`crates/cli/src/node/logging.rs`).
That alone was not enough. A panic's report, the last error of a refused start and the library's own complaint at shutdown also write directly, and each would have kept a dead node's process alive. So every way out has a deadline.
The cost is that a node which is killed loses the lines that were still queued. Test: `stuck::a_node_whose_log_is_stalled_serves_and_ends_as_usual`.

**`firewall-forgets-idle-links`.** Followers say nothing to each other, so a firewall forgot the very connections that an election needs, and each was found dead by a timeout of 2 s.
Every connection now has TCP keepalive after 3 s. The listeners pass it on to what they accept, which covers clients in any language. Messages of our own would have woken the core thread for each.
Between nodes the 2 s limit on unacknowledged data applies to probes too, so one lost probe closes an idle connection, and it is dialled again when it is needed.
An independent check dropped 2% of the packets between twelve nodes for two minutes, once idle and once with sales. That closed 94 and 82 connections, and none on `f7c2f21`.
The other end sees a reset and takes its peer for gone, but no term changed. Only a leader's going starts an election, and its links carry a heartbeat every 50 ms.
Tests: `an_accepted_connection_is_never_silent_for_long` and `a_dialled_connection_is_never_silent_for_long`.

**`ipv6-names-never-form`.** A host that was given by name listened on `0.0.0.0`. It now listens on `[::]` for both families, whatever the system's default, unless the kernel has no IPv6.
Looking the name up to choose a family was rejected, since it may resolve differently on other hosts. Test: `a_host_that_is_given_by_name_is_reached_in_every_family_that_the_machine_has`.
