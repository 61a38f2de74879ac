# Python and TypeScript misread a joined `ca.crt`

**Found** by an independent check of the fixes to the clients. `372662da` has it too.

**How it showed.** Two files with byte-order marks were joined, and the first ended in an empty line. Both clients skipped the second authority.

**Cause.** OpenSSL passes over a mark only at the start of a file, or directly after a certificate. [The first fix](clients-misread-an-authority-with-a-mark.md) took those two clients for sound.

**Fix.** They drop every mark, as the other three do.

**Tests.** The conformance case now has a mark after an empty line too. The script is [`python-misreads-a-joined-authority.py`](../../testing/defects/python-misreads-a-joined-authority.py).
