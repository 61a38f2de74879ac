# Clients refused a `ca.crt` in UTF-16

**Found** by reading, after [the fix for UTF-8's mark](clients-misread-an-authority-with-a-mark.md).

**How it showed.** PowerShell's `>` saves UTF-16. The commands took such a `ca.crt`, and Python, Go, TypeScript and Java found no certificate in it.

**Cause.** They read the file as ASCII or UTF-8.

**Fix.** PEM is ASCII, so they drop every zero and every byte beyond ASCII. That covers both byte orders, marks, and files that were joined. The Rust client takes text, and reads no file.

**Cost.** None.

**Test.** `test_an_authority_that_was_saved_in_utf_16_is_trusted`.
