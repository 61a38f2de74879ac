# Exports that failed on a full disk used up the pins

**Found by** an independent check of the operator's tools.

**How it showed.** After 64 tries on a full disk, every export and pin of that application was refused for 15 minutes.

**Cause.** A failed export keeps its pin so that it can be resumed, and did so even if it had failed to note the pin's name.

**Fix.** It keeps only a pin that its note names.

**Tests.** `an_export_that_cannot_note_its_pin_releases_it` in `crates/cli`, and [the script](../../testing/defects/failed-exports-use-up-the-pins.py).

**Cost.** None.
