# The Go client altered documents, or could not write them back

**Found** on `372662da` by an independent check of the clients.

**How it showed.** A name in Latin-1 committed with U+FFFD in it, and a condition on another name then held. A document of 120 KB of HTML was rejected as too large.

**Cause.** `json.Marshal` replaces bytes that are not UTF-8, and writes six bytes for each `<`, `>` and `&`.

**Fix.** One function encodes every body, patch, filter and condition. It escapes no HTML, and undoes the escapes of U+2028 and U+2029. If the result has the escape of U+FFFD, it searches the value for a bad string, and refuses that.
To refuse the escape itself was simpler, but would also have refused a good `json.RawMessage`.

**Cost.** Two more scans of each document's text. It was not timed.

**Tests.** `TestADocumentIsSentNoLongerThanItWasRead` and three cases of `TestABadOpIsRejectedBeforeItIsSent`, which fail without the fix. The script is [`go-alters-or-refuses-documents.py`](../../testing/defects/go-alters-or-refuses-documents.py).
