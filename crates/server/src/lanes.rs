//! The threads that run disk jobs: one for each replica and lane, started when first needed.
//!
//! The channels need no bound of their own, because a replica bounds the jobs that it has out.

use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};

use ledgerline_model::GroupId;
use ledgerline_storage::{Job, Lane, yielding};

use crate::disk::{self, Urgency};
use crate::{os, sleep::Bell};

/// A job, and since when it has been waited for.
type Submitted<T> = (Job<T>, Instant);
type Queue<T> = (Sender<Submitted<T>>, Urgency);

pub struct Lanes<T> {
    queues: BTreeMap<(GroupId, Lane), Queue<T>>,
    report: Sender<(GroupId, T, Duration)>,
    finished: Receiver<(GroupId, T, Duration)>,
    bell: Arc<Bell>,
}

impl<T: Send + 'static> Lanes<T> {
    pub fn new(bell: Arc<Bell>) -> Self {
        let (report, finished) = channel();
        Self { queues: BTreeMap::new(), report, finished, bell }
    }

    pub fn submit(&mut self, group: GroupId, job: Job<T>) -> io::Result<()> {
        let lane = job.lane;
        let (queue, urgency) = match self.queues.entry((group, lane)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (queue, jobs) = channel();
                let (report, bell) = (self.report.clone(), self.bell.clone());
                let thread =
                    thread::Builder::new().name(format!("{lane:?}-{group}").to_lowercase());
                let urgency = Urgency::default();
                let shared = urgency.clone();
                thread.spawn(move || work(group, jobs, &shared, report, &bell))?;
                entry.insert((queue, urgency))
            }
        };
        if job.is_urgent {
            urgency.raise();
        }
        queue
            .send((job, Instant::now()))
            .map_err(|_| io::Error::other("a disk thread has panicked"))
    }

    /// Ends the group's threads. None may have a job left, or a later job of its lane could overtake that.
    pub fn close(&mut self, group: GroupId) {
        self.queues.retain(|&(it, _), _| it != group);
    }

    pub fn finished(&self) -> impl Iterator<Item = (GroupId, T, Duration)> {
        self.finished.try_iter()
    }
}

fn work<T: Send + 'static>(
    group: GroupId,
    jobs: Receiver<Submitted<T>>,
    urgency: &Urgency,
    report: Sender<(GroupId, T, Duration)>,
    bell: &Bell,
) {
    for (job, submitted) in jobs {
        let done = run(job, urgency);
        if report.send((group, done, submitted.elapsed())).is_err() {
            return;
        }
        bell.ring();
    }
}

fn run<T: Send + 'static>(job: Job<T>, urgency: &Urgency) -> T {
    if job.is_urgent {
        urgency.lower();
        return job.run();
    }
    let (report, done) = channel();
    let job = job.map(move |result| drop(report.send(result)));
    BACKGROUND.with(|queue| drop(queue.send((job, urgency.clone()))));
    done.recv().expect("a disk job has panicked")
}

thread_local! {
    /// A lane's second thread, because one that has lowered its priority may not raise it again.
    static BACKGROUND: Sender<(Job<()>, Urgency)> = {
        let (queue, jobs) = channel::<(Job<()>, Urgency)>();
        thread::spawn(|| {
            os::lower_thread_priority();
            os::set_time_slice(yielding::SLICE);
            yielding::enable_on_this_thread();
            for (job, urgency) in jobs {
                urgency.heed();
                disk::stand_back_as(job.lane, job.is_deferrable);
                job.run();
            }
        });
        queue
    };
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;

    #[test]
    fn only_a_job_that_is_not_urgent_runs_at_a_lower_priority() {
        let niceness = || getpriority_process(None).unwrap();
        let run_as = |is_urgent| {
            let mut job = Job::new(Lane::Checkpoint, niceness);
            job.is_urgent = is_urgent;
            run(job, &Urgency::default())
        };
        let own = niceness();
        assert!(run_as(false) >= os::BACKGROUND_NICENESS);
        assert_eq!([run_as(true), niceness()], [own; 2]);
    }

    #[test]
    fn a_job_stops_standing_back_once_an_urgent_one_waits_behind_it() {
        let mut lanes = Lanes::new(crate::sleep::Sleeper::new().unwrap().bell());
        let ((began, has_begun), (go_on, may_go_on)) = (channel(), channel());
        let rests = || !disk::rest_after(Duration::from_secs(1)).is_zero();
        let replaced = move || {
            began.send(rests()).unwrap();
            may_go_on.recv().map(|()| rests()).unwrap()
        };
        lanes.submit(GroupId(1), Job::new(Lane::Checkpoint, replaced)).unwrap();
        assert!(has_begun.recv().unwrap());
        for is_urgent in [true, false] {
            let mut job = Job::new(Lane::Checkpoint, rests);
            job.is_urgent = is_urgent;
            lanes.submit(GroupId(1), job).unwrap();
        }
        go_on.send(()).unwrap();
        let rested = Vec::from_iter(lanes.finished.iter().take(3).map(|it| it.1));
        assert_eq!(rested, [false, false, true]);
    }
}
