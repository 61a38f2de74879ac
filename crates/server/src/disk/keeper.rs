//! Puts a running node's witnesses back, if something removes or replaces them. The end of a login
//! can empty the runtime directory, and the node's next restart would then count as a reboot.

use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::{mem, time::Duration};

use anyhow::Result;

use super::{runtime_directory::RuntimeDirectory, witness::Witness};

/// A process that is killed this soon after the loss still starts as after a reboot, which is safe.
const PERIOD: Duration = Duration::from_millis(250);

/// A thread of its own, so that no sync of the log waits for it. It looks once more when it is dropped.
pub struct WitnessKeeper {
    witnesses: Arc<Mutex<Vec<Arc<Witness>>>>,
    stop: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl WitnessKeeper {
    pub fn start(directory: RuntimeDirectory, witnesses: Vec<Arc<Witness>>) -> Result<Self> {
        directory.remove_former_witnesses()?;
        witnesses.iter().try_for_each(|witness| witness.erase_if_of_another_boot())?;
        let witnesses = Arc::new(Mutex::new(witnesses));
        let (kept, mut is_failing) = (witnesses.clone(), false);
        let mut look = move || {
            let witnesses = kept.lock().expect("a panic stops the node").clone();
            let restored = witnesses.iter().try_for_each(|witness| witness.restore());
            let result = restored.and_then(|()| Ok(directory.record()?));
            if let (false, Err(error)) = (mem::replace(&mut is_failing, result.is_err()), result) {
                tracing::warn!(
                    "cannot keep the witnesses, or the record of their place: {error:#}"
                );
            }
        };
        look();
        let (stop, stopped) = mpsc::channel();
        let thread = thread::Builder::new().name("witnesses".into()).spawn(move || {
            while stopped.recv_timeout(PERIOD) == Err(mpsc::RecvTimeoutError::Timeout) {
                look();
            }
            look();
        })?;
        Ok(Self { witnesses, stop, thread: Some(thread) })
    }

    pub fn add(&self, witness: Arc<Witness>) -> Result<()> {
        witness.erase_if_of_another_boot()?;
        self.witnesses.lock().expect("a panic stops the node").push(witness);
        Ok(())
    }

    /// Its file stays as it is, as at a restart.
    pub fn forget(&self, witness: &Arc<Witness>) {
        self.witnesses
            .lock()
            .expect("a panic stops the node")
            .retain(|it| !Arc::ptr_eq(it, witness));
    }
}

impl Drop for WitnessKeeper {
    fn drop(&mut self) {
        let _ = self.stop.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
