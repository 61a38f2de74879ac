//! Reads a workload, with its changes from the command line. The report repeats them.

use std::path::Path;

use anyhow::{Context, Result};
use ledgerline_text_file as text_file;
use serde::Serialize;

use crate::Workload;

#[derive(Clone, Debug, PartialEq, Serialize, clap::Args)]
pub struct Overrides {
    /// Multiply the rates of buyers and of reads. A race keeps its size
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    pub rate_scale: f64,
    /// Multiply the rate of reads alone, on top of that
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    pub read_scale: f64,
    /// Multiply the length of every phase
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    pub time_scale: f64,
    /// Use this many accounts instead of the workload's
    #[arg(long, value_name = "N")]
    pub accounts: Option<u32>,
    /// Replace one of the workload's top-level keys, written as in the file: interactive_share=0.01
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
}

impl Default for Overrides {
    fn default() -> Self {
        Self { rate_scale: 1.0, read_scale: 1.0, time_scale: 1.0, accounts: None, set: Vec::new() }
    }
}

impl Workload {
    /// Returns the file's name too, as a title for the report.
    pub fn read(path: &Path, overrides: &Overrides) -> Result<(String, Self)> {
        let text = text_file::read(path).map_err(Into::into);
        let workload = text.and_then(|text| Self::parse(&text, overrides));
        let title = path.file_name().unwrap_or_default().display().to_string();
        Ok((title, workload.with_context(|| path.display().to_string())?))
    }

    pub fn parse(text: &str, overrides: &Overrides) -> Result<Self> {
        let workload = overrides.apply(toml::from_str(text)?)?;
        workload.check()?;
        Ok(workload)
    }
}

impl Overrides {
    fn apply(&self, workload: Workload) -> Result<Workload> {
        let mut workload = self.set.iter().try_fold(workload, |workload, setting| {
            with_setting(workload, setting).with_context(|| format!("--set {setting}"))
        })?;
        workload.accounts = self.accounts.unwrap_or(workload.accounts);
        for phase in &mut workload.phases {
            phase.seconds *= self.time_scale;
            phase.rate = phase.rate.scaled(self.rate_scale);
            phase.reads = phase.reads.scaled(self.rate_scale * self.read_scale);
        }
        Ok(workload)
    }

    /// A few words for each change.
    pub(crate) fn describe(&self) -> impl Iterator<Item = String> {
        let scales =
            [("rates", self.rate_scale), ("reads", self.read_scale), ("lengths", self.time_scale)];
        let scales = scales.into_iter().filter(|&(_, scale)| scale != 1.0);
        let scales = scales.map(|(what, scale)| format!("{what} x{scale}"));
        let accounts = self.accounts.map(|accounts| format!("{accounts} accounts"));
        scales.chain(accounts).chain(self.set.iter().cloned())
    }
}

fn with_setting(workload: Workload, setting: &str) -> Result<Workload> {
    let mut keys = toml::Table::try_from(workload)?;
    keys.extend(setting.parse::<toml::Table>()?);
    Ok(keys.try_into()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Rate;

    const LAST_TICKETS: &str = include_str!("../../../workloads/last-tickets.toml");

    fn setting(text: &str) -> Overrides {
        Overrides { set: vec![text.into()], ..Overrides::default() }
    }

    #[test]
    fn a_variant_differs_from_its_file_in_nothing_else() {
        let mut expected = Workload::parse(LAST_TICKETS, &Overrides::default()).unwrap();
        expected.interactive_share = 0.01;
        expected.phases.iter_mut().for_each(|phase| phase.reads = Rate::Steady(32_000.0));
        let overrides = Overrides { read_scale: 4.0, ..setting("interactive_share=0.01") };
        assert_eq!(Workload::parse(LAST_TICKETS, &overrides).unwrap(), expected);
    }

    #[test]
    fn a_setting_is_checked_as_the_file_is() {
        for bad in ["interactive_shares=0.01", "interactive_share=2", "interactive_share"] {
            let error = Workload::parse(LAST_TICKETS, &setting(bad)).unwrap_err();
            assert!(error.to_string().contains("interactive_share"), "{error}");
        }
    }
}
