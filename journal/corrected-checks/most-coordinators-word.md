# The Rust client goes by most coordinators' word

Since `dd75ff94` the client opens as many groups as most coordinators name, where it took the highest number. Its test in `crates/client/src/routes.rs` had said "the highest word counts".

**An independent check** found the new test as strict. Every old assertion is there with the same input and value, and only two messages changed. One more shows that two coordinators outvote one.
