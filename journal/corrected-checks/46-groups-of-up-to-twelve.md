# Groups of up to twelve

| change | why | as strict? |
|---|---|---|
| The test of a group's sizes expects three, or five to twelve | [Those are now allowed](../bugs/coordinator-majority-is-not-enough.md). | It checks the majority and the minority of each, and that no other size is accepted. |
| The tests of layouts name the shape `groups=4,...` where they named `brambleway`, and one expects "5" for "five" in a message | `brambleway` now has the groups that `init` gives. | The layouts and the demands are the same. |
| The expected failure for a majority of the coordinators has "with groups of five" in its name | It passes with groups of twelve, in a test of its own. | Its body is the same. |

An independent check read this, and found it as strict as before.
