//! The thread that opens the replicas which a running node is given, and passes on or deletes those that it has given up.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, sync::Weak, thread};

use anyhow::Result;
use ledgerline_model::GroupId;
use ledgerline_node::{Chore, Replica, Visited};

use super::Settings;
use crate::disk::DataDir;

pub enum Report {
    Opened(GroupId, Box<Option<Replica>>),
    Visited(Visited),
}

pub struct Steward {
    chores: Sender<Chore>,
    reports: Receiver<Result<Report>>,
    awaited: usize,
}

impl Steward {
    /// The directory must still be dropped when the node stops, so that its keeper has a last look.
    pub fn start(data: Weak<DataDir>, settings: Settings) -> io::Result<Self> {
        let ((chores, queue), (report, reports)) = (channel(), channel());
        thread::Builder::new().name("steward".into()).spawn(move || {
            for chore in queue {
                let Some(data) = data.upgrade() else { return };
                match chore {
                    Chore::Open(vacancy) => {
                        let (group, tuning) = (vacancy.group, settings.tuning(&vacancy.topology));
                        let disk = data.mount(&vacancy.topology, group);
                        let opened = disk.and_then(|it| Ok(vacancy.open(it, tuning)?));
                        // The node may have stopped meanwhile.
                        let _ = report.send(opened.map(|it| Report::Opened(group, it.into())));
                    }
                    Chore::Visit(visit) => {
                        let disk = data.mount(&visit.topology, visit.group);
                        let _ =
                            report.send(disk.and_then(|it| Ok(Report::Visited(visit.run(&it)?))));
                    }
                    Chore::Tidy(groups) => groups.iter().for_each(|it| data.remove_if_released(it)),
                }
            }
        })?;
        Ok(Self { chores, reports, awaited: 0 })
    }

    pub fn submit(&mut self, chore: Chore) {
        self.awaited += usize::from(!matches!(chore, Chore::Tidy(_)));
        self.chores.send(chore).expect("a panic ends the process");
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited > 0
    }

    pub fn poll(&mut self) -> Option<Result<Report>> {
        self.is_awaited().then(|| self.reports.try_recv().ok())?.inspect(|_| self.awaited -= 1)
    }
}
