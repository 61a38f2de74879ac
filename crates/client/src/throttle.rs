//! Spares an overloaded coordinator the work of turning calls away.
//!
//! Refusing a call costs it nearly as much as taking one. So while it is refusing, a client sends
//! only a little more than it has lately been getting answered, and ends the rest itself.

/// Calls sent for each that is answered. The surplus is how a recovery gets noticed.
const SURPLUS: f32 = 1.2;
/// Calls that may be sent in each sweep regardless.
const PROBES: f32 = 8.0;
/// It ends after this many sweeps without a refusal, here or there.
const SWEEPS: u32 = 10;

#[derive(Default)]
pub struct Throttle {
    sweeps_left: u32,
    /// Answers in this sweep, and in a usual one.
    answers: u32,
    usual: f32,
    allowance: f32,
}

impl Throttle {
    pub fn note_answer(&mut self) {
        self.answers += 1;
    }

    pub fn note_refusal(&mut self) {
        self.sweeps_left = SWEEPS;
    }

    pub fn admits(&mut self) -> bool {
        let admitted = self.sweeps_left == 0 || self.allowance >= 1.0;
        if admitted {
            self.allowance -= 1.0
        } else {
            self.note_refusal()
        }
        admitted
    }

    pub fn sweep(&mut self) {
        self.usual += (std::mem::take(&mut self.answers) as f32 - self.usual) / 4.0;
        self.allowance = self.usual * SURPLUS + PROBES;
        self.sweeps_left = self.sweeps_left.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_what_is_answered_and_lets_go_when_that_is_everything() {
        let mut throttle = Throttle::default();
        let mut sweep = |offered: usize, capacity: usize| {
            let sent = (0..offered).filter(|_| throttle.admits()).count();
            (0..sent.min(capacity)).for_each(|_| throttle.note_answer());
            (capacity..sent).for_each(|_| throttle.note_refusal());
            throttle.sweep();
            sent
        };
        let overloaded = (0..100).map(|_| sweep(5_000, 500)).last().unwrap();
        assert!((500..650).contains(&overloaded), "{overloaded}");
        assert_eq!((0..100).map(|_| sweep(5_000, 5_000)).last(), Some(5_000));
    }
}
