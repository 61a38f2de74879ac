//! Takes the program out of the Rust client's README, so that what is tested is what is shown.

use std::{env, fs, io, path::Path};

const README: &str = "../../../crates/client/README.md";

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed={README}");
    let readme = fs::read_to_string(README)?;
    let program = readme.split("```").find_map(|it| it.strip_prefix("rust")).expect("it has one");
    fs::write(Path::new(&env::var_os("OUT_DIR").expect("cargo sets it")).join("readme.rs"), program)
}
