//! Finding PostgreSQL, and running one private server of it on loopback.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::{fs::chown, process::CommandExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_model::TxnId;
use rustix::process::{Pid, Signal, geteuid, kill_process};

const SETTINGS: &str = include_str!("postgresql.conf");
const USER: &str = "peer";
/// PostgreSQL refuses to run as root, so root runs it as `nobody`.
const NOBODY: u32 = 65_534;

#[derive(Clone)]
pub struct Installation {
    programs: PathBuf,
    pub version: String,
}

impl Installation {
    /// Looks on the `PATH`, and then for the newest where Debian keeps them.
    pub fn find() -> Result<Self> {
        let debian = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let newest = debian.map(|version| version.path().join("bin")).max();
        let path = env::var_os("PATH").unwrap_or_default();
        let mut places = env::split_paths(&path).chain(newest);
        let programs = places.find(|place| place.join("initdb").is_file()).context(
            "PostgreSQL is not installed. Install version 15 or later (on Debian, `apt-get \
             install postgresql`), or put the directory that holds `initdb` on the PATH",
        )?;
        let output = Command::new(programs.join("postgres")).arg("--version").output()?;
        let text = String::from_utf8(output.stdout)?;
        let number = text.split_whitespace().nth(2).context("`postgres` has no version")?;
        Ok(Self { version: format!("PostgreSQL {number}"), programs })
    }

    fn command(&self, program: &str, dir: &Path) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.current_dir(dir).stdin(Stdio::null());
        if geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }
}

pub struct Server {
    installation: Installation,
    dir: PathBuf,
    port: u16,
    /// Other users of this machine can reach the port too.
    password: String,
    postmaster: Option<Child>,
}

impl Server {
    /// Makes a new database in `dir`, and does not start it.
    pub fn create(
        installation: &Installation,
        dir: PathBuf,
        buffers_mib: u64,
        segment_bytes: u64,
    ) -> Result<Self> {
        let password = TxnId::generate().to_string();
        fs::create_dir(&dir)?;
        fs::set_permissions(&dir, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
        fs::write(dir.join("password"), &password)?;
        hand_over(&dir)?;
        hand_over(&dir.join("password"))?;
        let mut initdb = installation.command("initdb", &dir);
        initdb.args(["--pgdata=data", "--no-locale", "--no-sync", "--username", USER]);
        initdb.arg(format!("--wal-segsize={}", segment_bytes >> 20));
        let output = initdb.args(["--auth=scram-sha-256", "--pwfile=password"]).output();
        let output = output.with_context(|| format!("running initdb in {}", dir.display()))?;
        ensure!(output.status.success(), "initdb: {}", String::from_utf8_lossy(&output.stderr));

        let settings = format!("{SETTINGS}\nshared_buffers = {buffers_mib}MB\n");
        fs::write(dir.join("data/postgresql.conf"), settings)?;
        Ok(Self { installation: installation.clone(), dir, port: 0, password, postmaster: None })
    }

    /// A copy of a server that is not running.
    pub fn copy(&self, dir: PathBuf) -> Result<Self> {
        let copied = Command::new("cp").arg("-a").args([&self.dir, &dir]).status()?;
        ensure!(copied.success(), "copying {} failed", self.dir.display());
        let (installation, password) = (self.installation.clone(), self.password.clone());
        Ok(Self { installation, dir, port: 0, password, postmaster: None })
    }

    pub fn name(&self) -> String {
        self.dir.file_name().unwrap_or_default().to_string_lossy().into()
    }

    /// From its next start, these override the earlier ones.
    pub fn add_settings(&self, settings: &str) -> Result<()> {
        let mut file = File::options().append(true).open(self.dir.join("data/postgresql.conf"))?;
        Ok(writeln!(file, "{settings}")?)
    }

    /// A file of the server's own, in its data directory.
    pub fn create_file(&self, name: &str) -> Result<File> {
        let path = self.dir.join("data").join(name);
        let file = File::create_new(&path)?;
        hand_over(&path).map(|()| file)
    }

    /// Starts it as a standby of the server that it was copied from, which must be running.
    pub fn follow(&mut self, Self { port, password, .. }: &Self) -> Result<()> {
        self.create_file("standby.signal")?;
        self.add_settings(&format!(
            "primary_conninfo = 'host=127.0.0.1 port={port} user={USER} password={password}'"
        ))?;
        self.start()
    }

    /// Returns once it has recovered and accepts connections.
    pub fn start(&mut self) -> Result<()> {
        // A socket that is bound and does not listen keeps the port from others, and not from the server.
        let held = tokio::net::TcpSocket::new_v4()?;
        held.set_reuseaddr(true)?;
        held.bind(([127, 0, 0, 1], 0).into())?;
        self.port = held.local_addr()?.port();
        let log = self.dir.join("log");
        let mut postgres = self.installation.command("postgres", &self.dir);
        postgres.args(["-D", "data", "-p", &self.port.to_string()]).stderr(File::create(&log)?);
        let postmaster = self.postmaster.insert(postgres.spawn()?);
        // The file's last line is the server's state.
        let state = || fs::read_to_string(self.dir.join("data/postmaster.pid")).unwrap_or_default();
        while !state().trim_end().ends_with("ready") {
            if postmaster.try_wait()?.is_some() {
                self.postmaster = None;
                bail!("PostgreSQL did not start:\n{}", fs::read_to_string(log)?);
            }
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// Ends every process at once, with no checkpoint: the next start is a crash recovery.
    pub fn crash(&mut self) {
        if let Some(mut postmaster) = self.postmaster.take() {
            let _ = kill_process(Pid::from_child(&postmaster), Signal::QUIT);
            let _ = postmaster.wait();
        }
    }

    pub fn address(&self) -> tokio_postgres::Config {
        let mut config = tokio_postgres::Config::new();
        config.host("127.0.0.1").port(self.port).dbname("postgres");
        config.user(USER).password(&self.password);
        config
    }

    /// The postmaster and its children.
    pub fn pids(&self) -> Vec<u32> {
        let Some(pid) = self.postmaster.as_ref().map(Child::id) else { return Vec::new() };
        let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
        let children = children.unwrap_or_default();
        children.split_whitespace().flat_map(str::parse).chain([pid]).collect()
    }
}

fn hand_over(path: &Path) -> Result<()> {
    let owner = geteuid().is_root().then_some(NOBODY);
    Ok(chown(path, owner, owner)?)
}

impl Drop for Server {
    fn drop(&mut self) {
        self.crash();
    }
}
