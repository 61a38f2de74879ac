//! Telling a person what a command is doing. Unlike `println!`, these do not panic when nobody reads,
//! as in `ledgerline init ... | head -1`, so the command still finishes its work.
//!
//! What a command exists to print, such as a new token, is written with `writeln!` and its error returned.

/// Writes a line to standard output, if it can.
#[macro_export]
macro_rules! say {
    ($($format:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stdout(), $($format)*);
    }};
}

/// Writes a line to standard error, if it can.
#[macro_export]
macro_rules! note {
    ($($format:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($format)*);
    }};
}
