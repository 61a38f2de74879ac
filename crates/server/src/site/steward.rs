//! The thread that opens the replicas which a running node is given, and deletes those that it has given up.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, sync::Weak, thread};

use anyhow::Result;
use ledgerline_model::GroupId;
use ledgerline_node::{Chore, Replica};

use super::Settings;
use crate::disk::DataDir;

pub type Opened = (GroupId, Result<Option<Replica>>);

pub struct Steward {
    chores: Sender<Chore>,
    opened: Receiver<Opened>,
    opening: usize,
}

impl Steward {
    /// The directory must still be dropped when the node stops, so that its keeper has a last look.
    pub fn start(data: Weak<DataDir>, settings: Settings) -> io::Result<Self> {
        let ((chores, queue), (report, opened)) = (channel(), channel());
        thread::Builder::new().name("steward".into()).spawn(move || {
            for chore in queue {
                let Some(data) = data.upgrade() else { return };
                match chore {
                    Chore::Open(vacancy) => {
                        let (group, tuning) = (vacancy.group, settings.tuning(&vacancy.topology));
                        let disk = data.mount(&vacancy.topology, group);
                        // The node may have stopped meanwhile.
                        let _ =
                            report.send((group, disk.and_then(|it| Ok(vacancy.open(it, tuning)?))));
                    }
                    Chore::Tidy(groups) => groups.iter().for_each(|it| data.remove_if_released(it)),
                }
            }
        })?;
        Ok(Self { chores, opened, opening: 0 })
    }

    pub fn submit(&mut self, chore: Chore) {
        self.opening += usize::from(matches!(chore, Chore::Open(_)));
        self.chores.send(chore).expect("a panic ends the process");
    }

    pub fn is_opening(&self) -> bool {
        self.opening > 0
    }

    pub fn poll(&mut self) -> Option<Opened> {
        self.is_opening().then(|| self.opened.try_recv().ok())?.inspect(|_| self.opening -= 1)
    }
}
