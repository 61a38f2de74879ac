# Rust's builders dropped a first condition

**Found** by reading, in an independent check of the clients.

**How it showed.** `put(..).if_equals("held for ann").if_present()` reads as if both must hold. Only the second was sent, so it took a seat that was held for Bob. A second `matching` likewise replaced a scan's first filter.

**Cause.** An operation has one condition, and each method overwrote it. Go and Java refuse a second, and Python and TypeScript cannot express one.

**Fix.** A second one panics at the caller's line, before anything is sent.

**Not chosen.** A separate type for an operation that has a condition. That would not compile, which is better, but nor would a right program that adds a condition in one branch only.

**Tests.** Two in `crates/client/src/builders.rs`.
