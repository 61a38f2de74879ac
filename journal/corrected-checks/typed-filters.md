# The scripts' filters name types

A script chose the messages to hold back by searching their debug text, as in `text.contains("Stage(")`. Once a message is renamed, such
a filter matches nothing. A script notices if it holds nothing at all, but not if one half of an `||` has gone dead.

Two changes were made to the filters. No assertion, limit, timing or seed changed.

| change | evidence that it is as strict |
|---|---|
| When the types were renamed, `"Stage("` became `"Prepare("` and `"Place(1)"` became `"FeedOffset(1)"`. | All 1,580 clusters of the 481 scripts ended with the same fingerprint as before. So did 224 seeds of each of the six stories. |
| Filters on messages between coordinators and shards became patterns, in `testing/sim/tests/scripted/sent.rs`. | All 1,603 clusters of what were by then 493 scripts ended with the same fingerprint as before. |

Equal fingerprints show that the same messages were held in those runs. They do not show it for runs with a planted bug.

Some texts matched more than they seemed to, and the patterns keep that:

| text | also matched | pattern |
|---|---|---|
| `Leads(` | `WhoLeads` | `is_about_who_leads` |
| `Finish` | A `Relay` of finishes | `carries_a_finish` |
| `Surveyed` | `SurveyedByLeader` and `SurveyedAlone` | `is_any_survey_answer` |
| `Resolve` | `ResolveAsAdmin` | `is_forwarded_resolve` |

About fifty filters still read text. One, in `five.rs`, picks every message whose first field is a certain group. The rest pick messages
within a group, such as `MsgAppend` and `Chunk`, or placement's signals, whose types are private to their crates.

**An independent check** compared each changed filter with its pattern, and found them as strict. It did not repeat the fingerprints. Across the moves and renames, it
compared the numbers, strings, attributes, equality tests and counts of assertions in all 56 changed files that have tests. Only names and paths differ.
