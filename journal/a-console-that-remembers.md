# A console that remembers

**Problem.** The console drew only what the open page had polled, so a reload erased an incident, and one that nobody had watched left nothing.

| option | verdict |
|---|---|
| The browser's storage | It outlasts a reload, but whoever is paged opens the page afterwards. |
| Every coordinator surveys once a second | Twelve would ask 162 nodes each, for nobody. |
| Only the catalog's leader does | Its history would go with it, in the very incidents that matter. |
| **Every coordinator surveys seldom, and at full pace while a console is open** | Chosen. It rests 0.1 s for each node, from 5 to 20 s. At Brambleway's size that is less in all than one open console. |

Counters and histograms are cumulative, so a long rest blurs rates and loses none. It can miss a group that was briefly without a leader, so a term that has risen is a finding too.
The findings moved from the page into the coordinator, so that they are worded once. A coordinator keeps at most 1,000 samples, with five names for each finding, and forgets them when it restarts.
