# Small changes to tests since e6b48afd

An independent review read these, up to 91e0de50, and accepted them. It ran nothing. None eases a limit, a timing, a workload or a seed.

| change | verdict |
|---|---|
| Fixed bugs lose their markers, or their lines in `open.toml` | The tests' demands are the same. |
| Planted edits follow the code | Each plants the same mistake, for the same test. |
| `upgrades.rs` names versions 17 and 18 | The steps are the same, one version later. |
| `twins.rs`, `deletions.rs`, `archived_losses.rs`, `pledges.rs`, `timers.rs` and `wires.py` take parameters | The old callers keep their scenes. |
| The chaos test has `--minorities` | The old rounds keep their demands. |
| `Clocked.harm_of` lists a missing date | What was an error in the script is now a finding. |
