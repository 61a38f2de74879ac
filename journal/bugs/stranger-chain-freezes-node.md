# One handshake from a stranger froze a node for 13 seconds

**How it showed.** A made-up certificate chain of 60 KB, sent to a peer port, stopped the core thread.

**Cause.** The search for a path to the authority tries the intermediates in every order, and parses each again at every step.

**Fix.** A chain is measured first: two intermediates and 12 KiB at most, so five paths. The same holds for whoever answers at a peer's address, and in the Rust client.
A handshake may also have only 24 KiB, because records that yield no plain text were counted against no share of the turn.

**Test.** `a_long_chain_is_refused_unread_from_either_end_and_a_short_one_is_accepted`, and `a_handshake_in_crumbs_is_cut_off_long_before_the_library_would`.

**Cost.** An operator with over two intermediates must put the upper ones in the authority's file. A node says so when it starts.

**Tried and dropped.** Refusing every intermediate, which would break `init --authority` for most organisations.

**Checked.** An independent check read every path that runs before a caller is authenticated, on both ports, apart from the libraries' insides. Its handshakes of 20 to 23 KiB, in one-byte records or with thousands of extensions, cost the core thread 1.2 ms at most, against 0.7 ms for a plain one. It found nothing.
