//! Which hypervisor, if any, tells a node that its machine was resumed from a snapshot.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use ledgerline_server::{HypervisorWatch, MappedId};

#[derive(clap::Args)]
pub struct GenerationIdArgs {
    /// Where to read the id that a hypervisor changes when it resumes a snapshot: `auto`, `none`, or
    /// for tests a file, whose first 16 bytes are to be changed in place
    #[arg(long, env = "LEDGERLINE_GENERATION_ID", value_name = "SOURCE", default_value = "auto")]
    generation_id: PathBuf,
    /// Refuse to start unless a generation id can be read
    #[arg(long, env = "LEDGERLINE_REQUIRE_GENERATION_ID", value_parser = BoolishValueParser::new())]
    require_generation_id: bool,
}

impl GenerationIdArgs {
    /// Also returns why an id that the machine has cannot be read. Logging has not begun yet.
    pub fn watch(&self) -> Result<(HypervisorWatch, Option<anyhow::Error>)> {
        let mut unreadable = None;
        let found = match self.generation_id.to_str() {
            Some("none") => None,
            Some("auto") if self.require_generation_id => {
                MappedId::find().context("--require-generation-id")?
            }
            Some("auto") => MappedId::find().unwrap_or_else(|error| {
                unreadable = Some(error);
                None
            }),
            _ => Some(MappedId::of_file(&self.generation_id).context("--generation-id")?),
        };
        ensure!(
            found.is_some() || !self.require_generation_id,
            "--require-generation-id: `--generation-id {}` finds none on this machine. It takes \
             /dev/vmclock0 with a generation counter, or QEMU's vmgenid device and the kernel \
             module qemu_fw_cfg",
            self.generation_id.display()
        );
        Ok((found.map(|it| HypervisorWatch::start(Arc::new(it))).unwrap_or_default(), unreadable))
    }
}
