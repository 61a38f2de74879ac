//! How a coordinator shares a turn among its queues.
//!
//! Handling a message takes constant or logarithmic time. Anything longer is put in a queue, and
//! each queue is worked on for one [`Budget::slice`] at the end of the turn. If that leaves some of
//! it, the node asks for another turn at once, and answers its peers in between.

use ledgerline_protocol::Tuning;
use ledgerline_protocol::work::{self, Allowance, Work};

/// What a coordinator's steps are charged, in nanoseconds. They are estimates: the steps of a commit
/// with one branch add up to about 7 µs, and `testing/steps` measures 3 to 5 without its messages' encoding.
pub mod cost {
    use super::Work;

    /// Looking at one entry of a queue, a map or a heap.
    pub const VISIT: Work = 100;
    pub const MESSAGE: Work = 400;
    /// Taking a request on, or beginning, deciding or ending an attempt.
    pub const STEP: Work = 800;
    /// Taking on, or applying, one id of many that are cancelled together, apart from the table's work. `cargo bench
    /// -p ledgerline-steps --bench doubts` compares the meter with the time that they take.
    pub const CANCELLATION: Work = 350;
    /// Binding a claim, apart from its bytes.
    pub const BINDING: Work = 2_000;
}

pub struct Budget {
    turn_work: Work,
    slice_work: Work,
    /// What handling the turn's messages took.
    intake: Work,
    /// The meter's reading when the turn began.
    began: Work,
    /// `None` until the turn's first round. A node that has messages for itself has further rounds.
    allowance: Option<Allowance>,
    is_first_round: bool,
    has_run_out: bool,
}

impl Budget {
    /// For one turn.
    pub fn new(&Tuning { turn_work, slice_work, .. }: &Tuning) -> Self {
        let (began, allowance) = (work::spent(), None);
        Self {
            turn_work,
            slice_work,
            intake: 0,
            began,
            allowance,
            is_first_round: true,
            has_run_out: false,
        }
    }

    pub fn begin_round(&mut self) {
        self.is_first_round = self.allowance.is_none();
        self.intake = 0;
        if self.is_first_round {
            self.allowance = Some(Allowance::of(self.turn_work));
            self.intake = work::spent() - self.began;
        }
    }

    /// What handling this turn's messages took, or nothing after its first round. They are what fills the queues, so whatever empties
    /// those must keep pace. Otherwise a flood would have the node take requests in and answer none.
    pub fn intake(&self) -> Work {
        self.intake
    }

    /// What is left of the turn. Once in each turn, every queue gets a little however much the
    /// queues before it have taken, so none starves.
    pub fn slice(&self) -> Allowance {
        let rest = self.allowance.expect("a round has begun");
        if self.is_first_round { rest.at_least(self.slice_work.max(self.intake / 2)) } else { rest }
    }

    /// Whether one more entry of a queue may be taken. That look is charged for.
    pub fn allows(&mut self, slice: Allowance) -> bool {
        let is_spent = slice.is_spent();
        self.has_run_out |= is_spent;
        work::charge(cost::VISIT);
        !is_spent
    }

    /// Whether some queue may have been left with work that is due.
    pub fn has_run_out(&self) -> bool {
        self.has_run_out
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn endless_queue(budget: &mut Budget) -> u64 {
        let slice = budget.slice();
        (0..).take_while(|_| budget.allows(slice)).count() as u64
    }

    #[test]
    fn every_queue_gets_a_slice_but_only_once_in_a_turn() {
        let tuning = Tuning::default();
        let mut budget = Budget::new(&tuning);
        budget.begin_round();
        assert!(!budget.has_run_out());
        assert_eq!(endless_queue(&mut budget), tuning.turn_work / cost::VISIT);
        assert_eq!(endless_queue(&mut budget), tuning.slice_work / cost::VISIT);
        budget.begin_round();
        assert_eq!(endless_queue(&mut budget), 0);
        assert!(budget.has_run_out());
    }

    #[test]
    fn the_slices_keep_up_with_a_flood_of_messages() {
        let tuning = Tuning::default();
        let mut budget = Budget::new(&tuning);
        work::charge(4 * tuning.turn_work);
        budget.begin_round();
        assert_eq!(endless_queue(&mut budget), 2 * tuning.turn_work / cost::VISIT);
    }
}
