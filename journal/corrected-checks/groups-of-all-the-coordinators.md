# Tests demanded groups of five by default

[The default has changed](../bugs/coordinator-majority-is-not-enough.md), since groups of five break the five seconds with twelve coordinators.

**The change.** In `crates/local/tests/plans.rs`, the best layout is sought among every size up to the number of coordinators, and twelve hosts must get twelve.
Two tests in `crates/local/src/layout.rs` keep their assertions: the one for five now asks for five, and the one for twelve takes the default.

**Is it as strict?** The seeds and the checks of each claim are the same, and the plan must match the best of more layouts. A model that wrote none of it read both, and found the old one wrong and the new one as strict.
