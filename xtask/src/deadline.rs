//! Ends a command that hangs, with every process that it has started.

use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{env, fs, io, thread};

use rustix::process::{Pid, Signal, kill_process};

/// In seconds since 1970. Without it a command takes as long as it needs.
const VARIABLE: &str = "XTASK_DEADLINE";
const POLL: Duration = Duration::from_millis(20);

/// As [`Command::status`]. At the deadline it fails with a list of the processes that it has ended.
pub fn status(command: &mut Command) -> io::Result<ExitStatus> {
    let Ok(seconds) = env::var(VARIABLE) else { return command.status() };
    let seconds = seconds.parse().map_err(|it| io::Error::other(format!("{VARIABLE}: {it}")))?;
    wait(command.spawn()?, UNIX_EPOCH + Duration::from_secs(seconds))
}

fn wait(mut child: Child, deadline: SystemTime) -> io::Result<ExitStatus> {
    while SystemTime::now() < deadline {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        thread::sleep(POLL);
    }
    let mut report = String::from("the deadline has passed, and these were still running:");
    end(Pid::from_child(&child), 1, &mut report);
    child.wait()?;
    Err(io::Error::new(io::ErrorKind::TimedOut, report))
}

/// It goes by parentage, since tests give their clusters process groups of their own. Any of them may have just exited.
fn end(process: Pid, depth: usize, report: &mut String) {
    // A stopped process starts no more.
    _ = kill_process(process, Signal::STOP);
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    let words = read(format!("/proc/{process}/cmdline")).replace('\0', " ");
    *report += &format!("\n{}{process} {words:.200}", "  ".repeat(depth));
    for thread in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
        let children = read(format!("{}/children", thread.path().display()));
        for child in children.split(' ').filter_map(|it| Pid::from_raw(it.parse().ok()?)) {
            end(child, depth + 1, report);
        }
    }
    _ = kill_process(process, Signal::KILL);
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read};
    use std::process::Stdio;

    use super::*;

    #[test]
    fn a_command_that_hangs_is_named_and_ended_with_all_that_it_started() {
        let mut shell = Command::new("sh");
        shell.args(["-c", "setsid sh -c 'echo begun; sleep 3601; :' & wait"]);
        let mut child = shell.stdout(Stdio::piped()).spawn().unwrap();
        let mut output = BufReader::new(child.stdout.take().unwrap());
        output.read_line(&mut String::new()).unwrap();

        let error = wait(child, SystemTime::now()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        assert!(error.to_string().lines().nth(2).unwrap().contains("sleep 3601"), "{error}");
        // The pipe ends only once no process has it.
        assert_eq!(output.read_to_end(&mut Vec::new()).unwrap(), 0);
    }

    #[test]
    fn one_that_ends_in_time_keeps_its_status() {
        let child = Command::new("sh").args(["-c", "exit 7"]).spawn().unwrap();
        let status = wait(child, SystemTime::now() + Duration::from_secs(3600)).unwrap();
        assert_eq!(status.code(), Some(7));
    }
}
