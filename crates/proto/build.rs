//! Generates the gRPC code. `protox` does the parsing, so no system `protoc` is needed.

use std::{env, error::Error, fs, path::Path};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let descriptors = protox::compile(["ledgerline/v1/ledgerline.proto"], ["../../proto"])?;
    let out_dir = env::var("OUT_DIR")?;
    fs::write(Path::new(&out_dir).join("descriptors.bin"), descriptors.encode_to_vec())?;
    let mut messages = tonic_prost_build::Config::new();
    messages.prost_path("crate::inline");
    tonic_prost_build::configure()
        .build_transport(false)
        .codec_path("crate::codec::Codec")
        .extern_path(".ledgerline.v1.Call", "crate::Call")
        .extern_path(".ledgerline.v1.ItemPage", "crate::page::ItemPage")
        .compile_fds_with_config(descriptors, messages)?;
    Ok(())
}
