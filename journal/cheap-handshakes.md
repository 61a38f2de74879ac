# Cheap handshakes

**Problem.** TLS was to cost under a tenth of the CPU. On a busy machine, plain and secure runs varied
more among themselves (3.8 to 6.7 cores for one load) than from each other, so they said nothing. A
profile did: `peak.toml` at 0.3 of its rate on `medium`, with both audits and the restart between them,
spent 8.7% of its samples in TLS and token code. Over 5% was big-number arithmetic, which only a
handshake does.

**Wrong guess.** That the libraries default to P-256 and X25519. Both `rcgen` and `rustls` put P-384
first, for which `ring` has no fast code. It mattered beyond the profile: the core thread does the peer
port's handshakes, and any stranger can ask for one.

**Chosen.** P-256 certificates, and no P-384 key exchange. The same profile then had 3.7% in that code
(one run each; it counts symbols, so not the copies and allocations that TLS adds). The peer port also
accepts only 16 connections in 10 ms, and the stream reads its socket once for a whole turn rather
than letting `rustls` read 4 KiB at a time.
