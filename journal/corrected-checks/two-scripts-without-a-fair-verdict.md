# Two scripts that could not pass

| script | what was wrong | now |
|---|---|---|
| `four-of-five-stuck` | Its control, in which the fifth never returns, has the bug too. So it always ended in `ERROR`. | The control brings all five back. The old control is a second case, with the same five seconds. |
| `going-back-to-the-copies-serves-nothing` | It follows the changelog, but had that page's steps built in. | It empties the runtime directory only if the changelog says to. |

**An independent check** read both changes, and ran both scripts on the nodes of `4bd49201`. The old ones could not pass for the reasons given.
`four-of-five-stuck` is as strict: both old scenes keep their limit, and either now gives `FAIL`, as both did. Its new control took 0.2 s.
The other passes, and follows the changelog as its own text asked. While the changelog has that step, its case is the same as its control. So it shows that the documented way back works, and no change in the nodes.
