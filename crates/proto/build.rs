//! Generates the gRPC code. `protox` does the parsing, so no system `protoc` is needed.

use std::{env, error::Error, fs, path::Path};

use prost::Message;
use prost_build::{Service, ServiceGenerator};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let descriptors = protox::compile(["ledgerline/v1/ledgerline.proto"], ["../../proto"])?;
    let out_dir = env::var("OUT_DIR")?;
    fs::write(Path::new(&out_dir).join("descriptors.bin"), descriptors.encode_to_vec())?;
    let end = |codec| tonic_prost_build::configure().build_transport(false).codec_path(codec);
    let client = end("crate::codec::Codec").build_server(false).service_generator();
    let server = end("crate::codec::ServerCodec").build_client(false).service_generator();
    prost_build::Config::new()
        .prost_path("crate::inline")
        .boxed(".ledgerline.v1.Outcome.at")
        .extern_path(".ledgerline.v1.Call", "crate::Call")
        .extern_path(".ledgerline.v1.ChangePage", "crate::change::ChangePage")
        .extern_path(".ledgerline.v1.ItemPage", "crate::page::ItemPage")
        .extern_path(".ledgerline.v1.TimerSet", "crate::timer::TimerSet")
        .service_generator(Box::new(Ends([client, server])))
        .compile_fds(descriptors)?;
    Ok(())
}

/// A client and a server, which are generated apart because they decode by different rules.
struct Ends([Box<dyn ServiceGenerator>; 2]);

impl ServiceGenerator for Ends {
    fn generate(&mut self, service: Service, code: &mut String) {
        self.0.iter_mut().for_each(|end| end.generate(service.clone(), code));
    }

    fn finalize(&mut self, code: &mut String) {
        self.0.iter_mut().for_each(|end| end.finalize(code));
    }
}
