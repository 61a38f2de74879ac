//! The processes of the system under test.

use std::time::Duration;

use anyhow::{Result, bail};
use ledgerline_model::overview::ClusterStatus;

use crate::{Part, meter::Process, record::Clock, watch::Look};

/// What a run can see of the system's servers, and do to them. Everything is optional.
pub trait Servers: Sync {
    /// For the report's heading.
    fn describe(&self) -> String;

    /// Called between loading and the first phase. Its time counts as loading.
    fn loaded(&self) -> Result<()> {
        Ok(())
    }

    /// Called on each of the generator's threads, to keep it out of the servers' way.
    fn place_lane(&self) -> Result<()> {
        Ok(())
    }

    /// Those that run on this machine now. Asked every second.
    fn processes(&self) -> Vec<Process> {
        Vec::new()
    }

    fn disk_bytes(&self) -> Option<u64> {
        None
    }

    /// Ledgerline's own figures. Asked between phases.
    fn status(&self) -> Option<ClusterStatus> {
        None
    }

    /// Looks at locks and elections again and again, until the load has ended and settled.
    fn watch(&self, _clock: &Clock, _is_over: &dyn Fn() -> bool) -> Result<Vec<Look>> {
        Ok(Vec::new())
    }

    /// Injects faults while the load runs, telling `note` of each, and then undoes them all.
    fn disturb(&self, _clock: &Clock, _until: Duration, _note: &dyn Fn(String)) -> Result<()> {
        Ok(())
    }

    /// Kills every server, starts them again, and waits. False if they are not ours to kill.
    fn crash_and_restart(&self) -> Result<bool> {
        Ok(false)
    }

    /// Publishes this part's message on a topic, and waits for every other part's.
    fn gather(&self, _part: Part, _topic: &str, _message: &[u8]) -> Result<Vec<Vec<u8>>> {
        bail!("this system cannot be driven by a generator in several parts")
    }
}
