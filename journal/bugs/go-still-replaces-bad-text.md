# Two more ways for Go to respell a document

**Found** by an independent check of the fixes to the clients.

**How it showed.** With `GOEXPERIMENT=jsonv2`, a name in Latin-1 still committed with U+FFFD. A type with its own `MarshalJSON` still had its HTML escaped.

**Cause.** [The fix](go-alters-or-refuses-documents.md) looked only for the escape of U+FFFD, which the newer encoder does not write. It also took our encoder for the only one.

**Fix.** It looks for the character too, and undoes the escapes of HTML.

**Tests.** A case of `TestADocumentIsSentNoLongerThanItWasRead`. Only the script builds with the experiment. The script is [`go-still-replaces-bad-text.py`](../../testing/defects/go-still-replaces-bad-text.py).
