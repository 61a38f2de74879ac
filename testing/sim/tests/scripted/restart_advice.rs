//! What operators are told of a replica that answers them, and is of no use to its group.

use ledgerline_model::{NodeId, overview::Health};
use ledgerline_sim::{clients::ops, ms};
use ledgerline_storage::Lane;

use crate::{C0, SEATS, Script};

impl Script {
    /// Whether the seats are said to serve, and which of their nodes could be restarted.
    fn advice(&mut self) -> (bool, Vec<NodeId>) {
        let topology = self.cluster.topology.clone();
        let statuses = Vec::from_iter(topology.nodes().filter_map(|it| self.cluster.status(it)));
        let health = Health::new(&topology, statuses.iter());
        let spared = SEATS.into_iter().filter(|&it| health.can_restart(&[it]));
        (health.serves(topology.group(self.group_of(SEATS[0]))), spared.collect())
    }

    fn write_and_wait(&mut self) {
        self.begin(C0, vec![ops::put("block", "1", "")]);
        self.run_for(ms(4_000));
    }
}

#[test]
fn only_a_replica_whose_disk_hangs_can_be_restarted_until_that_ends() {
    for sick in SEATS {
        let mut script = Script::new();
        script.write_and_wait();
        assert_eq!(script.advice(), (true, SEATS.into()));
        script.cluster.stall(sick, &[Lane::Log]);
        script.write_and_wait();
        assert_eq!(script.advice(), (true, vec![sick]));
        script.cluster.stall(sick, &[]);
        script.run_for(ms(4_000));
        assert_eq!(script.advice(), (true, SEATS.into()));
    }
}

#[test]
fn only_a_replica_that_is_cut_off_can_be_restarted_even_if_it_lacks_nothing() {
    let mut script = Script::new();
    script.write_and_wait();
    script.cut(&SEATS[..2], &SEATS[2..]);
    script.run_for(ms(3_000));
    assert_eq!(script.advice(), (true, vec![SEATS[2]]));
}

#[test]
fn a_group_with_one_replica_down_and_one_hung_disk_is_not_said_to_serve() {
    for sick in &SEATS[..2] {
        let mut script = Script::new();
        script.cluster.crash(SEATS[2]);
        script.write_and_wait();
        assert_eq!(script.advice(), (true, vec![SEATS[2]]));
        script.cluster.stall(*sick, &[Lane::Log]);
        script.write_and_wait();
        assert_eq!(script.advice(), (false, Vec::new()));
    }
}
