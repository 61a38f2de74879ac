//! Clocks, and everything that differs between Linux and other systems.

use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs::File, os::unix::fs::FileExt};

use ledgerline_protocol::{Clock, Moment};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
pub use linux::*;
#[cfg(not(target_os = "linux"))]
pub use portable::*;

pub fn monotonic() -> Moment {
    Moment(read(ClockId::Monotonic).as_micros() as u64)
}

/// Of this thread. Unlike the other clocks, it costs a system call.
pub fn cpu_time() -> Duration {
    read(ClockId::ThreadCPUTime)
}

/// The CPU time of the whole process.
pub fn process_cpu_time() -> Duration {
    read(ClockId::ProcessCPUTime)
}

/// The scheduler's figures for the thread that opened them. Only Linux has any. The file is kept
/// open, because finding it costs several times as much as reading it.
pub struct Scheduler(Option<File>);

impl Scheduler {
    pub fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    /// For how long the thread has been ready to run and waiting for a core.
    pub fn run_queue_time(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let length = self.0.as_ref()?.read_at(&mut line, 0).ok()?;
        let nanos = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?;
        nanos.parse().ok().map(Duration::from_nanos)
    }
}

/// The time now, with the CPU times of `metered`.
pub fn clock(metered: Clock) -> Clock {
    // If the thread were stopped between the two clocks, the wall clock would seem to have jumped.
    let mut tries = 0..4;
    loop {
        let before = monotonic();
        let unix = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let now = monotonic();
        if now - before < Duration::from_millis(2) || tries.next().is_none() {
            return Clock { now, unix_ms: unix.as_millis() as u64, ..metered };
        }
    }
}

fn read(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// A terminal that closes sends SIGHUP, and so do tools that rotate logs. Neither means "stop".
#[allow(unsafe_code)]
pub fn ignore_hangups() {
    // SAFETY: no handler is installed, so no code of ours runs inside a signal.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}

/// Returns the limit that is now in force.
pub fn raise_open_file_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // macOS reports no maximum, yet refuses to go without one.
    let current = maximum.or(Some(10_240));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

#[cfg(target_os = "linux")]
mod linux {
    use std::os::fd::{AsRawFd, OwnedFd};
    use std::{fs, io, time::Duration};

    use ledgerline_protocol::Moment;
    use mio::{Interest, Registry, Token, unix::SourceFd};
    use rustix::fs::{
        Advice, FallocateFlags, OFlags, fadvise, fallocate, fcntl_getfl, fcntl_setfl,
    };
    use rustix::io::Errno;
    use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};

    /// What a read gives if the data is lost. Past the page cache, a bad sector is `ENODATA` and a failed
    /// integrity check `EILSEQ`. The last two are a file system's own bad checksum and bad structure.
    pub const UNREADABLE: &[Errno] =
        &[Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN];

    /// Ends a poll with microsecond precision, where the poll's own timeout rounds up to 1 ms.
    pub struct Alarm {
        timer: OwnedFd,
        set_for: Moment,
        /// Since it was set.
        polls: u32,
    }

    impl Alarm {
        /// Most of a replica's tick. Nobody waits for what is due so far ahead.
        const FAR: Duration = Duration::from_millis(20);
        /// A thread that has been woken so often since the last alarm will be woken again at about the time of
        /// the next. So a far one rings this much late, and is usually put off before then.
        const BUSY_POLLS: u32 = 5;
        const SLACK: Duration = Duration::from_millis(4);

        pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
            let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
            // Edge-triggered, so it never has to be read.
            registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
            Ok(Self { timer, set_for: Moment::default(), polls: 0 })
        }

        /// Returns the timeout for a poll that must end by `due`. An alarm already set for a little
        /// sooner is left alone: one needless turn is cheaper than a system call in every turn.
        pub fn set(&mut self, now: Moment, due: Moment) -> io::Result<Option<Duration>> {
            self.polls = self.polls.saturating_add(1);
            if self.set_for <= now || due < self.set_for || due - self.set_for >= Self::FAR {
                let is_lax =
                    std::mem::take(&mut self.polls) >= Self::BUSY_POLLS && due - now >= Self::FAR;
                let rings_at = if is_lax { due + Self::SLACK } else { due };
                let it_value = (rings_at - Moment(0)).try_into().map_err(io::Error::other)?;
                let once = Itimerspec { it_interval: Default::default(), it_value };
                time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
                self.set_for = due;
            }
            Ok(None)
        }
    }

    /// Of one on which nothing has been sent yet. It includes the time before it was accepted.
    #[allow(unsafe_code)]
    pub fn connection_age(socket: socket2::SockRef) -> Duration {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the struct has only integers, and the kernel writes at most `length` bytes of it.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (level, place) = (libc::IPPROTO_TCP, (&raw mut info).cast());
            libc::getsockopt(socket.as_raw_fd(), level, libc::TCP_INFO, place, &raw mut length);
            info
        };
        Duration::from_millis(info.tcpi_last_data_sent.into())
    }

    pub fn boot_id() -> io::Result<Vec<u8>> {
        fs::read("/proc/sys/kernel/random/boot_id")
    }

    /// Drops for good the two capabilities that the systemd unit grants for mapping the generation id,
    /// and returns whether it had either. Root keeps them, since it could take them back anyway.
    /// Each thread has its own, so this must come before any other thread starts.
    pub fn give_up_raw_access() -> io::Result<bool> {
        use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
        let raw = CapabilitySet::SYS_RAWIO | CapabilitySet::DAC_READ_SEARCH;
        let mut sets = capabilities(None)?;
        if rustix::process::geteuid().is_root() || !sets.permitted.intersects(raw) {
            return Ok(false);
        }
        for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
            set.remove(raw);
        }
        set_capabilities(None, sets)?;
        Ok(true)
    }

    /// A file system that cannot do it goes on buffering, which is as safe.
    pub fn bypass_page_cache(file: &fs::File) -> io::Result<()> {
        match fcntl_setfl(file, fcntl_getfl(file)? | OFlags::DIRECT) {
            Err(Errno::INVAL) => Ok(()),
            result => Ok(result?),
        }
    }

    pub fn use_page_cache(file: &fs::File) -> io::Result<()> {
        Ok(fcntl_setfl(file, fcntl_getfl(file)? - OFlags::DIRECT)?)
    }

    /// Takes room for the first so many bytes, and leaves the size as it is.
    pub fn allocate(file: &fs::File, bytes: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes)?)
    }

    /// Another handle, for reading past the page cache. It works for a file that has been removed, too.
    /// If there can be none, the file is dropped from the cache instead.
    pub fn reopen_uncached(file: &fs::File) -> Option<fs::File> {
        let again = fs::File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).ok();
        let direct = again.filter(|it| fcntl_setfl(it, OFlags::DIRECT).is_ok());
        if direct.is_none() {
            let _ = fadvise(file, 0, None, Advice::DontNeed);
        }
        direct
    }

    /// Through this handle. The system may otherwise give the device megabytes at once.
    pub fn read_nothing_ahead(file: &fs::File) {
        let _ = fadvise(file, 0, None, Advice::Random);
    }

    /// Reads as much as the page cache has. Since Linux 5.9 it also begins to read the rest.
    pub fn read_without_waiting(
        file: &fs::File,
        offset: u64,
        into: &mut [u8],
    ) -> io::Result<usize> {
        let flags = rustix::io::ReadWriteFlags::NOWAIT;
        Ok(rustix::io::preadv2(file, &mut [io::IoSliceMut::new(into)], offset, flags)?)
    }

    /// Whether the page cache has all of a range, for a file system that rejects [`read_without_waiting`].
    /// If not, this begins to read it.
    #[allow(unsafe_code)]
    pub fn is_cached(file: &fs::File, offset: u64, bytes: usize) -> io::Result<bool> {
        let page = rustix::param::page_size();
        let skipped = offset as usize % page;
        let (start, length) = (offset - skipped as u64, skipped + bytes);
        let mut pages = vec![0_u8; length.div_ceil(page)];
        // SAFETY: the mapping is never read, and is gone at the end. `pages` has a byte for each page of it.
        let found = unsafe {
            let (anywhere, file) = (std::ptr::null_mut(), file.as_raw_fd());
            let map =
                libc::mmap(anywhere, length, libc::PROT_READ, libc::MAP_SHARED, file, start as _);
            if map == libc::MAP_FAILED {
                return Err(io::Error::last_os_error());
            }
            let has_failed = libc::mincore(map, length, pages.as_mut_ptr()) != 0;
            let found = if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) };
            libc::munmap(map, length);
            found
        };
        let is_cached = found.map(|()| pages.iter().all(|flags| flags & 1 == 1))?;
        if !is_cached {
            let _ = fadvise(file, start, (length as u64).try_into().ok(), Advice::WillNeed);
        }
        Ok(is_cached)
    }

    /// What ends the files at this path, if their file system is not meant to last.
    pub fn end_of_file_system(path: &std::path::Path) -> Option<&'static str> {
        const RAMFS: u32 = 0x8584_58f6;
        const TMPFS: u32 = libc::TMPFS_MAGIC as u32;
        const OVERLAYFS: u32 = libc::OVERLAYFS_SUPER_MAGIC as u32;
        match rustix::fs::statfs(path).ok()?.f_type as u32 {
            RAMFS | TMPFS => Some("the machine reboots"),
            OVERLAYFS => Some("its container is replaced"),
            _ => None,
        }
    }

    /// Sends a range to the device and waits for it, without making it durable. An error is
    /// reported here *instead of* by the next sync.
    #[allow(unsafe_code)]
    pub fn write_back(file: &fs::File, offset: u64, bytes: u64) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
        if unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, bytes as _, flags) } == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        if error.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(error) }
    }

    pub fn punch_below(file: &fs::File, offset: u64) -> io::Result<()> {
        Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, offset)?)
    }

    /// It tries to beyond the end of the file, where that changes nothing.
    pub fn can_punch_holes(file: &fs::File) -> bool {
        let Ok(metadata) = file.metadata() else { return true };
        let beyond = (metadata.len() + 1).next_multiple_of(1 << 20);
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let tried = fallocate(file, flags, beyond, 1 << 20).map_err(io::Error::from);
        !tried.is_err_and(|error| error.kind() == io::ErrorKind::Unsupported)
    }

    /// Whether the file is known to be open nowhere else, in any process. Only then is a write lease granted.
    #[allow(unsafe_code)]
    pub fn is_only_handle(file: &fs::File) -> bool {
        const F_SETSIG: libc::c_int = 10;
        // SAFETY: these commands take no pointers, and `file` keeps the descriptor open.
        let set =
            |command, to: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, to) == 0 };
        // An open during the lease sends a signal. The usual one would end the process, and this one is ignored.
        set(F_SETSIG, libc::SIGURG)
            && set(libc::F_SETLEASE, libc::F_WRLCK)
            && set(libc::F_SETLEASE, libc::F_UNLCK)
    }

    pub const BACKGROUND_NICENESS: i32 = 15;

    pub fn lower_thread_priority() {
        // On Linux this applies to the calling thread. Failing costs only latency.
        let _ = rustix::process::setpriority_process(None, BACKGROUND_NICENESS);
    }

    /// Of the calling thread. Linux before 6.12 ignores it. Failing costs only latency.
    #[allow(unsafe_code)]
    pub fn set_time_slice(slice: Duration) {
        let Ok(sched_nice) = rustix::process::getpriority_process(None) else { return };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: 0,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice,
            sched_priority: 0,
            sched_runtime: slice.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the call only reads `attributes`, whose size it is told.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }

    pub fn limit_unacknowledged(socket: socket2::SockRef, timeout: Duration) -> io::Result<()> {
        socket.set_tcp_user_timeout(Some(timeout))
    }
}

/// Correct everywhere, but without Linux's fine control over latency.
#[cfg(not(target_os = "linux"))]
mod portable {
    use std::{fs, io, process::Command, time::Duration};

    use ledgerline_protocol::Moment;
    use mio::{Registry, Token};

    pub const UNREADABLE: &[rustix::io::Errno] = &[rustix::io::Errno::IO];

    /// A kqueue's own timeout is precise enough.
    pub struct Alarm;

    impl Alarm {
        pub fn new(_: &Registry, _: Token) -> io::Result<Self> {
            Ok(Self)
        }

        pub fn set(&mut self, now: Moment, due: Moment) -> io::Result<Option<Duration>> {
            Ok(Some(due - now))
        }
    }

    pub fn boot_id() -> io::Result<Vec<u8>> {
        let id = Command::new("/usr/sbin/sysctl").args(["-n", "kern.bootsessionuuid"]).output()?;
        if id.stdout.is_empty() { Err(io::Error::other("no boot id")) } else { Ok(id.stdout) }
    }

    pub fn give_up_raw_access() -> io::Result<bool> {
        Ok(false)
    }

    pub fn bypass_page_cache(_: &fs::File) -> io::Result<()> {
        Ok(())
    }

    pub fn use_page_cache(_: &fs::File) -> io::Result<()> {
        Ok(())
    }

    pub fn allocate(_: &fs::File, _bytes: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn reopen_uncached(_: &fs::File) -> Option<fs::File> {
        None
    }

    pub fn read_nothing_ahead(_: &fs::File) {}

    pub fn read_without_waiting(_: &fs::File, _offset: u64, _: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn is_cached(_: &fs::File, _offset: u64, _bytes: usize) -> io::Result<bool> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn end_of_file_system(_: &std::path::Path) -> Option<&'static str> {
        None
    }

    pub fn write_back(_: &fs::File, _offset: u64, _bytes: u64) -> io::Result<()> {
        Ok(())
    }

    pub fn punch_below(_: &fs::File, _offset: u64) -> io::Result<()> {
        Ok(())
    }

    pub fn can_punch_holes(_: &fs::File) -> bool {
        false
    }

    pub fn is_only_handle(_: &fs::File) -> bool {
        false
    }

    pub fn lower_thread_priority() {}

    pub fn set_time_slice(_: Duration) {}

    pub fn connection_age(_: socket2::SockRef) -> Duration {
        Duration::ZERO
    }

    pub fn limit_unacknowledged(_: socket2::SockRef, _: Duration) -> io::Result<()> {
        Ok(())
    }
}
