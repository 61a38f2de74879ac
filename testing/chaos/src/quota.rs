//! Holds a process to a twelfth of a core, as a container's CPU quota would, but without root.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, mem};

use rustix::process::{Pid, Signal, kill_process};

const SHARE: u32 = 12;
/// A process that has used its share is stopped until the next period, which is Linux's default.
const PERIOD: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(1);

/// It lasts until it is dropped, which must be before the process is reaped.
pub struct Quota(Option<(Sender<()>, JoinHandle<()>)>);

impl Quota {
    pub fn impose(pid: u32) -> Self {
        let (lift, lifted) = mpsc::channel();
        let signal = move |signal| {
            let pid = Pid::from_raw(pid as i32).expect("a child's id is positive");
            // If it has exited, the run finds that out for itself.
            let _ = kill_process(pid, signal);
        };
        let enforce = move || {
            let (mut allowed, mut period_ends) = (cpu_time(pid), Instant::now());
            let mut is_stopped = false;
            while lifted.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) {
                let used = cpu_time(pid);
                if period_ends <= Instant::now() {
                    // What it overdrew is paid back, and what it left is lost.
                    allowed = allowed.min(used) + PERIOD / SHARE;
                    period_ends += PERIOD;
                }
                let is_spent = used > allowed;
                if mem::replace(&mut is_stopped, is_spent) != is_spent {
                    signal(if is_spent { Signal::STOP } else { Signal::CONT });
                }
            }
            signal(Signal::CONT);
        };
        Self(Some((lift, thread::spawn(enforce))))
    }
}

impl Drop for Quota {
    fn drop(&mut self) {
        let (lift, enforcer) = self.0.take().expect("it is dropped once");
        drop(lift);
        enforcer.join().expect("it does not panic");
    }
}

/// Of all its threads. Only Linux says, so elsewhere a quota is never spent.
fn cpu_time(pid: u32) -> Duration {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let nanoseconds = threads.filter_map(|thread| {
        let statistics = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        statistics.split(' ').next()?.parse::<u64>().ok()
    });
    Duration::from_nanos(nanoseconds.sum())
}
