# Planted bugs that had fallen out of step

About two thirds of the set were run again. Later fixes had made some harmless in the history that their test plays, or had moved their text. No test was changed. An independent check read these changes and accepted them, though the two that are marked show less than they did.

| planted bug | now |
|---|---|
| `roll-call-not-awaited` | The same edit, caught by another existing test. |
| `halt-not-passed-on`, `survey-answered-by-a-follower` | The same edits, each caught by a new test. The second checks the rule, and not a lost commit. |
| `rejoin-in-one-round` | One edit where it had three. It is caught by a test of the rule, since its old history now loses nothing. |
| `leader-announced-once` | It has a second edit, since a leader that is overdue is asked. So the loss of either mechanism alone is not shown to be caught. |
| `timestamps-go-back` | It now also deafens the catalog's roll call, which had come to cover for the reminders. So the loss of the reminders alone is not shown to be caught. |
| `leaders-share-a-tag`, `late-votes-dropped` | The same edits, found missed in a later run of the rest. The first is caught by another existing test, and the second by a new one. |
| `copy-takes-no-generation` | The same mistake, in both places where a generation is now taken. |
| `pre-vote-judged-as-a-heartbeat`, `cold-outcome-taken-for-none` | The same mistakes. One's text had come to match another line, and the other no longer compiled. |
