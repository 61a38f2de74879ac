//! Histories written by hand, to show that a checker can fail.

use ledgerline_model::{Answer, Outcome, Read, ReadRequest, ReadResponse, Timestamp, Transaction};
use ledgerline_protocol::Response;

use crate::{Ask, History, Time};

/// One client, which waits for each answer before it makes the next call.
#[derive(Default)]
pub struct Script {
    pub history: History,
}

impl Script {
    pub fn call(&mut self, ask: Ask, response: Response) {
        let call = self.history.sent(ask, None, Time::ZERO);
        self.history.answered(call, response, Time::ZERO);
    }

    pub fn send(&mut self, transaction: Transaction, outcome: Outcome) {
        let ask = self.history.add(transaction);
        self.call(ask, Response::Decided(outcome));
    }

    pub fn read(&mut self, snapshot: u64, answers: impl IntoIterator<Item = (Read, Answer)>) {
        let (reads, results) = answers.into_iter().unzip();
        let response = ReadResponse::new(Timestamp(snapshot), results, false);
        self.call(Ask::Read(ReadRequest { snapshot: None, reads }), Response::Read(response));
    }
}
