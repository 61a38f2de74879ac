//! Networks on threads of their own. The test's thread stands where the core thread would, and sleeps
//! until it is rung, so a lost wake-up on either side makes a test fail.

use ledgerline_model::GroupId;
use ledgerline_protocol::{self as protocol, Request, RequestId, ToShard};

use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

struct Core {
    links: Links,
    sleeper: Sleeper,
}

impl Core {
    fn pair() -> [Self; 2] {
        let (file, [a, b, _]) = cluster();
        let topology = Arc::new(Topology::new(file).unwrap());
        [(A, a), (B, b)].map(|(me, listener)| {
            let sleeper = Sleeper::new().unwrap();
            let links = Links::new(listener, None, topology.clone(), me, &sleeper).unwrap();
            assert!(matches!(links, Links::Apart(_)));
            Self { links, sleeper }
        })
    }

    fn send(&mut self, to: NodeId, messages: impl IntoIterator<Item = protocol::Message>) {
        self.links.send(&mut messages.into_iter().map(|it| (to, Message::Protocol(it))).collect());
    }

    /// What the next turn that hears from this peer takes in from it. `None` stands for its going.
    fn turn(&mut self, peer: NodeId) -> Vec<Option<protocol::Message>> {
        let deadline = os::monotonic() + PATIENCE;
        loop {
            let now = self.sleeper.sleep_until(deadline, |_| ()).unwrap().now;
            assert!(now < deadline, "the core thread was never rung");
            let heard = self.links.receive(now).0.filter_map(|arrival| match arrival {
                Arrival::Message(from, Message::Protocol(it)) if from == peer => Some(Some(it)),
                Arrival::Gone(gone) if gone == peer => Some(None),
                _ => None,
            });
            if let heard @ [_, ..] = &Vec::from_iter(heard)[..] {
                return heard.to_vec();
            }
        }
    }
}

#[test]
fn a_flood_reaches_the_core_thread_in_order_and_one_turn_at_a_time() {
    let [mut a, mut b] = Core::pair();
    a.send(B, (0..50_000).map(|number| protocol::Message::WhoLeads(GroupId(number))));
    let mut next = 0;
    while next < 50_000 {
        // A thread that heeded no intake would get far ahead meanwhile.
        std::thread::sleep(Duration::from_millis(20));
        let heard = b.turn(A);
        assert!(heard.len() <= 4_096, "{} messages in one turn", heard.len());
        for message in heard {
            assert!(matches!(message, Some(protocol::Message::WhoLeads(it)) if it.0 == next));
            next += 1;
        }
    }
}

#[test]
fn a_message_that_is_larger_than_a_turn_arrives() {
    let [mut a, mut b] = Core::pair();
    let value = Some(vec![7; 20 << 20].into());
    let request = Request::Register { name: String::new(), value };
    a.send(B, [protocol::Message::Request(RequestId(1), request, PATIENCE)]);
    assert!(matches!(b.turn(A)[..], [Some(protocol::Message::Request(..))]));
}

/// The thread's own timers would send each within a second, but not all of them within the patience.
#[test]
fn a_message_for_the_next_wave_leaves_whenever_it_is_sent() {
    let ([mut a, mut b], began) = (Core::pair(), Instant::now());
    for number in 0..2_000 {
        a.send(B, [ToShard::Survey(GroupId(number)).into()]);
        assert_eq!(b.turn(A).len(), 1);
        assert!(began.elapsed() < PATIENCE);
    }
}

#[test]
fn what_was_sent_last_leaves_before_the_sockets_are_closed() {
    let [mut a, mut b] = Core::pair();
    let word = || [protocol::Message::WhoLeads(GroupId(1))];
    a.send(B, word());
    b.turn(A);
    a.send(B, word());
    drop(a);
    let mut heard = b.turn(A);
    if heard.len() == 1 {
        heard.extend(b.turn(A));
    }
    assert!(matches!(heard[..], [Some(_), None, ..]));
}
