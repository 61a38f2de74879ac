# Clients misread a `ca.crt` with a byte-order mark

**Found** on `372662da` by an independent check of public bug reports and outside documentation.

**How it showed.** Go skipped the file's first certificate, and Java refused the file. The new conformance case showed that Rust failed too.

**Cause.** Their PEM parsers want `-----BEGIN` at the start of a line.

**Fix.** All three drop UTF-8's mark wherever it is, since such files are often joined.

**Cost.** None.

**Tests.** `test_an_authority_that_was_saved_with_a_byte_order_mark_is_trusted`, in all five languages. The script is [`clients-misread-an-authority-with-a-mark.py`](../../testing/defects/clients-misread-an-authority-with-a-mark.py).
