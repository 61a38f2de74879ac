# Two scripts that could not pass

| script | what was wrong | now |
|---|---|---|
| `four-of-five-stuck` | Its control, in which the fifth never returns, has the bug too. So it always ended in `ERROR`. | The control brings all five back. The old control is a second case, with the same five seconds. |
| `going-back-to-the-copies-serves-nothing` | It follows the changelog, but had that page's steps built in. | It empties the runtime directory only if the changelog says to. |

Nobody else has reviewed these changes yet.
