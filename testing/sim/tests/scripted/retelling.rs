//! Tells other modules' stories again, under the same names, after a step that changes their clusters.

macro_rules! retell {
    (after $step:expr; $($module:ident::$story:ident,)*) => {$(
        #[test]
        fn $story() -> std::process::ExitCode {
            $step;
            std::process::Termination::report(crate::$module::$story())
        }
    )*};
}

pub(crate) use retell;
