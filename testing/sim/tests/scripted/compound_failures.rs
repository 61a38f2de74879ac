//! More goes wrong, at random moments and under load, while a cluster resumes by itself. `FAILURES=FIRST..END` picks the seeds.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use ledgerline_model::layout::{Change, OldDisks};
use ledgerline_model::{NodeId, Quorums};
use ledgerline_protocol::Request;
use ledgerline_sim::clients::{Clients, Everyday};
use ledgerline_sim::outages::Backup;
use ledgerline_sim::{Dice, Setup, Shape, ms, recovery};

use crate::Script;

pub fn for_each_seed(usual: Range<u64>, run: fn(u64) -> Result<()>) -> Result<()> {
    let seeds = match std::env::var("FAILURES") {
        Ok(text) => {
            let (first, end) = text.split_once("..").context("FAILURES is no range")?;
            first.parse()?..end.parse()?
        }
        Err(_) => usual,
    };
    let failed = seeds.filter_map(|seed| Some(format!("seed {seed}: {:#}", run(seed).err()?)));
    let failed = Vec::from_iter(failed);
    ensure!(failed.is_empty(), "{}", failed.join("\n"));
    Ok(())
}

struct Loaded {
    script: Script,
    clients: Clients,
    dice: Dice,
}

impl Loaded {
    fn new(setup: Setup, seed: u64, mut dice: Dice) -> Self {
        let mut script = Script::seeded(setup, seed);
        let clients = Clients::new(&mut script, Everyday::new, dice.fork());
        Self { script, clients, dice }
    }

    fn run(&mut self, span_ms: Range<u64>) {
        let now = self.script.now();
        let end = now + self.dice.span(ms(span_ms.start), ms(span_ms.end));
        self.clients.plan(now, end, &[]);
        self.clients.run_until(&mut self.script, end);
    }

    fn power_cycle(&mut self, nodes: &[NodeId]) {
        let mut up = nodes.to_vec();
        up.retain(|&it| self.script.cluster.host(it).is_up());
        up.iter().for_each(|&node| self.script.cluster.cut_power(node));
        up.iter().for_each(|&node| self.script.cluster.start(node));
    }

    /// With every node back, nobody may have to vouch.
    fn finish(mut self) -> Result<()> {
        self.script.start_all_but(&[]);
        self.run(3_000..4_000);
        recovery::serves_without(&mut self.script, &[]).context("with every node back")?;
        self.script.finish()
    }
}

/// One of the shard's disks, the newcomer's included, may go back or be emptied.
fn lose_two_and_more(seed: u64) -> Result<()> {
    let mut dice = Dice::new(seed).fork();
    let size = dice.pick(&[3, 3, 6]);
    let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
    let mut setup = Setup::steady(shape).with_spares(2, 0);
    setup.tuning.replace_after = ms(2_000);
    if dice.bool() {
        (setup.tuning.checkpoint_log_bytes, setup.tuning.catch_up_bytes) = (1, 1);
    }
    let topology = setup.topology.clone();
    let mut it = Loaded::new(setup, seed, dice);
    let (shard, mut members) = (topology.shards()[0].id, topology.shards()[0].members);
    it.dice.shuffle(&mut members);
    let [survivor, first, second] = members.three();
    it.run(200..400);
    let mut backups = Vec::from(members.three().map(|node| it.script.cluster.back_up_disk(node)));
    it.run(200..600);
    it.script.cluster.cut_power(first);
    it.run(1..100);
    it.script.cluster.cut_power(second);
    let deadline = it.script.now() + ms(5_000);
    while it.script.now() < deadline && !it.script.cluster.topology.group(shard).has_newcomer() {
        it.run(20..40);
    }
    let present = it.script.cluster.topology.group(shard).members;
    let newcomer = present.into_iter().find(|it| !members.contains(it)).unwrap_or(survivor);
    it.script.cluster.host(newcomer).disk_delay = ms(it.dice.pick(&[0, 20]));
    let (mut has_restarted, mut has_harmed) = (false, false);
    for _ in 0..it.dice.usize(1..=4) {
        let longest = it.dice.pick(&[30, 300, 2_500]);
        it.run(1..longest);
        let node = it.dice.pick(&[survivor, survivor, newcomer, first, second]);
        let fault = it.dice.usize(..6);
        has_restarted |= fault < 2;
        match fault {
            0 => it.power_cycle(&Vec::from_iter(topology.nodes())),
            1 => it.script.restart(topology.coordinators()),
            2 => it.power_cycle(&[node]),
            3 => it.script.cluster.start(it.dice.pick(&[first, second])),
            _ if backups.is_empty() => {}
            _ => {
                let place = members.iter().position(|&it| it == node);
                let backup = place.filter(|_| it.dice.percent(70)).map(|it| backups.remove(it));
                backups.clear();
                if it.script.cluster.topology.group(shard).members.contains(&node) {
                    has_harmed = true;
                    it.script.cluster.cut_power(node);
                    it.script.cluster.put_disk_back(node, backup.unwrap_or_default());
                    it.script.cluster.start(node);
                }
            }
        }
    }
    it.run(1..3_000);
    // So small a group then speaks for no founder, whether or not anybody has been moved.
    if size == 3 && has_restarted && has_harmed {
        it.script.start_all_but(&[]);
        return it.script.finish();
    }
    it.finish()
}

#[test]
fn a_shard_that_is_healed_from_its_last_replica_survives_further_failures() -> Result<()> {
    for_each_seed(0..3, lose_two_and_more)
}

/// Every sale makes a parcel. The limit may be changing as the power fails, and the power may fail again.
fn cut_power_twice(seed: u64) -> Result<()> {
    let mut dice = Dice::new(seed).fork();
    let quorums = Quorums::of(dice.pick(&[6, 12]));
    let size = quorums.majority() + quorums.spare();
    let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
    let limits = [(); 2].map(|()| dice.pick(&[1, 1, 2, quorums.minority()]));
    let mut setup = Setup::steady(shape).with_old_disks(limits[0] as u8);
    setup.tuning.parcel_bytes = 1;
    let topology = setup.topology.clone();
    let mut it = Loaded::new(setup, seed, dice);
    let mut nodes = topology.coordinators().to_vec();
    it.dice.shuffle(&mut nodes);
    it.run(100..300);
    let order = Change::OldDisks(OldDisks { old_disks: Some(limits[1] as u8) });
    it.script.cluster.ask(nodes[0], Request::Reshape(order.into()));
    let is_harmless = it.dice.bool();
    let old = if is_harmless { 0 } else { limits[0].min(limits[1]) };
    let backups: Vec<Backup> =
        nodes[..old].iter().map(|&node| it.script.cluster.back_up_disk(node)).collect();
    let longest = it.dice.pick(&[15, 500]);
    it.run(1..longest);

    let needed = quorums.needed_despite(limits[0].max(limits[1]));
    let mut dead = nodes[needed..].to_vec();
    let mut spared = nodes[old..][..it.dice.pick(&[0, 1, 2])].to_vec();
    for shard in topology.shards() {
        let mut members = shard.members;
        it.dice.shuffle(&mut members);
        dead.push(members[0]);
        spared.extend(it.dice.percent(30).then_some(members[1]));
    }
    let cut = topology.nodes().filter(|it| !spared.contains(it));
    cut.for_each(|node| it.script.cluster.cut_power(node));
    nodes.iter().zip(backups).for_each(|(&node, old)| it.script.cluster.put_disk_back(node, old));
    it.script.start_all_but(&dead);
    if it.dice.bool() {
        it.run(1..2_500);
        let again = Vec::from_iter(topology.nodes().filter(|_| it.dice.percent(70)));
        it.power_cycle(&again);
    }
    if is_harmless {
        recovery::serves_without(&mut it.script, &dead).context("without the dead")?;
    }
    it.run(500..2_500);
    it.finish()
}

#[test]
fn as_few_as_the_limit_allows_resume_amid_parcels_and_further_cuts() -> Result<()> {
    for_each_seed(0..4, cut_power_twice)
}
