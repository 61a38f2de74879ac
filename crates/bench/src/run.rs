//! One run, from loading to the report.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::audit::{self, Audit, Record};
use crate::crew::Crew;
use crate::findings::{Findings, Rule};
use crate::generator::{Generator, LaneLog, MAX_LANES};
use crate::meter::{Machine, Meter, Usage};
use crate::probe::probe_ms;
use crate::progress::Progress;
use crate::record::{Clock, Request};
use crate::report::{AuditPass, Measured, Report, Waits};
use crate::spool::Spool;
use crate::watch::Watch;
use crate::{Bench, Part, Servers, Target, Venue, load};

/// From agreeing to start until the first arrival: time for every lane to connect.
const LEAD: Duration = Duration::from_secs(1);
/// From the last request until unanswered ids are resolved.
const SETTLE: Duration = Duration::from_secs(5);
const METER_INTERVAL: Duration = Duration::from_secs(1);

/// What one part brings to the report.
#[derive(Serialize, Deserialize)]
struct Contribution {
    machine: Machine,
    /// By phase.
    usage: Vec<Usage>,
}

impl Bench {
    /// Loads, drives and audits. A failed audit is in the report; an error means that there was
    /// no run to report on.
    pub fn run<T: Target>(&self, address: &T::Address, servers: &dyn Servers) -> Result<Report> {
        let workload = &self.workload;
        let venue = Venue {
            conditions_first: workload.conditions_first,
            run: self.run.clone(),
            places: workload.places(),
            block_seats: workload.block_seats,
            row_seats: workload.is_preloaded().then_some(workload.row_seats),
            order_bytes: workload.order_bytes,
            seed: workload.seed as u64,
        };
        let crew = Crew::<T> { address, venue: &venue, part: self.part };
        let plans = self.gather(servers, "workload", serde_json::to_string(workload)?)?;
        ensure!(plans.iter().all(|plan| *plan == plans[0]), "the parts have different workloads");

        let began = Instant::now();
        load::load(&crew, workload).and_then(|()| servers.loaded()).context("loading")?;
        let mut measured = Measured { load: began.elapsed(), ..Measured::default() };
        let probe_before_ms = probe_ms();

        let proposal = Clock::unix_now() + LEAD * self.part.count.min(2);
        let starts = self.gather(servers, "start", proposal.as_millis() as u64)?;
        let start = starts.into_iter().max().expect("there is a part");
        let clock = Clock::starting_at(start, xxh3_64(self.run.as_bytes()) as u32);
        let findings = Arc::new(Findings::default());
        let generator = Generator::new(workload, &venue, self.part, clock, findings.clone());
        let is_over = AtomicBool::new(false);
        let (driven, looks) = thread::scope(|scope| {
            let looks = scope.spawn(|| servers.watch(&clock, &|| is_over.load(Relaxed)));
            let driven = self.drive::<T>(address, servers, generator, clock, &mut measured);
            is_over.store(true, Relaxed);
            (driven, looks.join().expect("a panic ends the process"))
        });
        let (lanes, mine) = driven?;
        measured.probe_ms = [probe_before_ms, probe_ms()];
        let (requests, waits): (_, Vec<_>) =
            lanes.into_iter().map(|lane| ((lane.answered, lane.unanswered), lane.waits)).unzip();
        measured.watch = Watch::new(looks.context("watching the servers")?);
        measured.watch.audit(&findings);
        measured.disk_bytes = servers.disk_bytes();

        if let Err(error) =
            self.audit(&crew, servers, requests, clock, &findings, &mut measured.audits)
        {
            findings.add(Rule::Readable, error);
        }
        let exchange = |stretch, mine| self.exchange(servers, &format!("waits-{stretch}"), mine);
        measured.waits = Waits::by_phase(workload, &waits, exchange)?;
        measured.usage = vec![Usage::default(); workload.phases.len()];
        for (part, found) in self.gather(servers, "report", (mine, findings.take()))? {
            measured.machines.push(part.machine);
            iter::zip(&mut measured.usage, &part.usage).for_each(|(all, one)| all.add_part(one));
            findings.merge(found);
        }
        Ok(Report::new(self, servers.describe(), measured, findings.take()))
    }

    /// Runs the phases, with the meters and the faults beside them, and lets the system settle.
    fn drive<T: Target>(
        &self,
        address: &T::Address,
        servers: &dyn Servers,
        generator: Arc<Generator>,
        clock: Clock,
        measured: &mut Measured,
    ) -> Result<(Vec<LaneLog>, Contribution)> {
        let length = self.workload.length();
        let progress = Progress::new("running", length.as_secs().max(1));
        let (lanes, usage, statuses, faults) = thread::scope(|scope| {
            let usage = scope.spawn(|| self.meter(servers, &generator, clock, &progress));
            let statuses = scope.spawn(|| {
                let ends = self.workload.schedule().map(|(_, _, end)| end);
                let status_at = |time| {
                    clock.wait_until(time);
                    servers.status()
                };
                iter::once(Duration::ZERO).chain(ends).map(status_at).collect()
            });
            let faults = scope.spawn(|| {
                let notes = std::cell::RefCell::new(Vec::new());
                let note = |what| {
                    progress.note(&format!("at {:.1} s: {what}", clock.now().as_secs_f64()));
                    notes.borrow_mut().push((clock.now(), what));
                };
                servers.disturb(&clock, length, &note).map(|()| notes.into_inner())
            });
            let lanes = generator.run::<T>(address, servers);
            let never = "a panic ends the process";
            (
                lanes,
                usage.join().expect(never),
                statuses.join().expect(never),
                faults.join().expect(never),
            )
        });
        drop(progress);
        (measured.statuses, measured.faults) = (statuses, faults.context("injecting faults")?);

        let lanes = lanes?;
        let _progress = Progress::new("letting the system settle", 1);
        lanes.iter().for_each(|lane| clock.wait_until(lane.last_sent + SETTLE));
        Ok((lanes, Contribution { machine: Machine::this(), usage }))
    }

    /// Returns each phase's usage, and keeps the progress bar up to date meanwhile.
    fn meter(
        &self,
        servers: &dyn Servers,
        generator: &Generator,
        clock: Clock,
        progress: &Progress,
    ) -> Vec<Usage> {
        let mut meter = Meter::default();
        clock.wait_until(Duration::ZERO);
        meter.read(servers.processes());
        meter.take();
        let (tally, mut earlier) = (&generator.tally, 0);
        let phases = self.workload.schedule().map(|(_, mut time, end)| {
            while time < end {
                let step = METER_INTERVAL.min(end - time);
                time += step;
                clock.wait_until(time);
                meter.read(servers.processes());
                let [bought, refused, gave_up] = [&tally.bought, &tally.refused, &tally.gave_up]
                    .map(|n: &AtomicU64| n.load(Relaxed));
                let rate =
                    (bought - std::mem::replace(&mut earlier, bought)) as f64 / step.as_secs_f64();
                progress.advance(step.as_secs());
                progress.show(format!("{rate:.0} bought/s; {refused} refused, {gave_up} gave up"));
            }
            meter.take()
        });
        phases.collect()
    }

    /// `requests` has each lane's answered and unanswered ones.
    fn audit<T: Target>(
        &self,
        crew: &Crew<T>,
        servers: &dyn Servers,
        requests: Vec<(Spool<Request>, Spool<Request>)>,
        clock: Clock,
        findings: &Findings,
        passes: &mut Vec<AuditPass>,
    ) -> Result<()> {
        let (answered, unanswered): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
        // A part that fails here must still meet the others, or they would wait for it.
        let resolved = audit::resolve(crew, &unanswered, clock).context("resolving");
        let mine = answered.iter().chain(&unanswered).map(Spool::len).sum::<u64>();
        let counts = self.gather(servers, "resolved", resolved.is_ok().then_some(mine))?;
        let mut logs = answered.into_iter().chain([resolved?]);
        let mut ids = counts.into_iter().sum::<Option<u64>>().context("another part failed")?;

        let mut record = Record::with_room_for(ids);
        let progress = Progress::new("filing the record", 1);
        logs.try_for_each(|log| record.add(log))?;
        drop(progress);
        for pass in 0..2 {
            let began = Instant::now();
            let audit = Audit { crew, workload: &self.workload, record: &record, clock, findings };
            let unsold = audit
                .compare(|bucket, mine| self.exchange(servers, &format!("buyers-{bucket}"), mine));
            // No part may buy a seat while another still compares.
            self.gather(servers, "compared", ())?;
            let (unsold, lane) = (unsold?, self.part.lane(MAX_LANES + pass));
            record.add(audit::buy_unsold(crew, &unsold, lane, clock, findings)?)?;
            let (unsold_seats_tried, seconds) = (unsold.len(), began.elapsed().as_secs_f64());
            passes.push(AuditPass { after_restart: pass > 0, ids, unsold_seats_tried, seconds });

            if pass > 0 || self.part != Part::WHOLE {
                break;
            }
            let _progress = Progress::new("killing and restarting every node", 1);
            if !servers.crash_and_restart().context("restarting")? {
                break;
            }
            ids = record.len();
        }
        Ok(())
    }

    /// Every part's items, together.
    fn exchange<V: Serialize + DeserializeOwned>(
        &self,
        servers: &dyn Servers,
        topic: &str,
        mine: Vec<V>,
    ) -> Result<Vec<V>> {
        Ok(self.gather(servers, topic, mine)?.into_iter().concat())
    }

    /// Every part's value, in order. This is also a barrier.
    fn gather<V: Serialize + DeserializeOwned>(
        &self,
        servers: &dyn Servers,
        topic: &str,
        mine: V,
    ) -> Result<Vec<V>> {
        if self.part == Part::WHOLE {
            return Ok(vec![mine]);
        }
        let _progress = Progress::new(&format!("meeting the other parts: {topic}"), 1);
        let message = postcard::to_stdvec(&mine)?;
        drop(mine);
        let messages =
            servers.gather(self.part, topic, &message).context("meeting the other parts")?;
        messages.into_iter().map(|message| Ok(postcard::from_bytes(&message)?)).collect()
    }
}
