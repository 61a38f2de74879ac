# Certificates failed without a word

**How it showed.** `testing/defects/own-authority-fails-in-silence.py`. A node whose certificate had expired logged nothing, and commands reported a timeout. Nodes accepted an expired authority that Python refused,
and Python 3.11 refused an intermediate one that nodes accepted.

**Cause.** A node checked its certificate once, and only as a client's. rustls takes a name and a key from an authority, and never its dates. The Rust client dropped the error of a stream that could not open.

**Fix.** The start checks the chain for both uses, and the dates of the authority that signed it. Another in the file may have expired, as during a change of authority. Each certificate's end is then watched, logged and exported.
The client keeps its last connection error until a coordinator answers a probe, and adds it to what it reports.

**Not done.** Running nodes and Rust clients go on trusting an authority that expires under them. Cutting them off would add an outage to the one that the alert is about.

**Tests.** `crates/security/src/issue/own_authority_tests.rs`, `crates/client/tests/unreachable.rs` and `tests/test_certificates.py`.
