//! A store node that has been taken over can lie about its own shard, and do nothing else.

use std::{cell::RefCell, rc::Rc};

use anyhow::{Context, Result, ensure};
use ledgerline_model::{Group, GroupId, NodeId, Outcome, Term, Timestamp};
use ledgerline_node::Message;
use ledgerline_protocol::Message::{Coordinator, Leads, Request, Response, Shard};
use ledgerline_protocol::{
    self as protocol, Admin, Decision, FeedOffset, Fence, Finish, Inquiry, Leader, Page, Prepare,
    RequestId, ToCoordinator, ToShard, codec,
};
use ledgerline_sim::clients::{Clients, Everyday};
use ledgerline_sim::{Dice, Setup, Sim, ms, us};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What the traitor makes of a message that it has overheard: a copy, and some harmful variants.
/// A store's own word on a branch, a read or a survey is left out, because that is believed.
fn forgeries(overheard: Message, to: NodeId, (traitor, own): (NodeId, &Group)) -> Vec<Message> {
    let Message::Protocol(message) = &overheard else { return vec![overheard] };
    let finish = |attempt, decision| {
        ToShard::Finish(Finish {
            attempt,
            floor: u64::MAX,
            decision,
            timed: false,
            is_urgent: false,
        })
        .into()
    };
    let variants: Vec<protocol::Message> = match message {
        // In the name of the shard's own replica, and in that of the traitor's.
        Coordinator(ToCoordinator::Fence(fence)) if fence.shard != own.id => {
            let Fence { group, leader, nonce, after, size, .. } = *fence;
            let last = Fence { leader: Leader { term: Term(u64::MAX), ..leader }, ..*fence };
            let as_of = Term(u64::MAX);
            let empty = Page {
                group,
                nonce,
                as_of,
                after,
                size,
                commits: Vec::new(),
                next_bytes: 0,
                end: after,
            };
            vec![
                ToCoordinator::Fence(last).into(),
                ToCoordinator::Fence(Fence { asker: traitor, ..last }).into(),
                ToCoordinator::Fence(Fence { asker: traitor, ..*fence }).into(),
                ToCoordinator::Fence(Fence { shard: GroupId(u16::MAX), ..last }).into(),
                ToShard::Fence(last).into(),
                ToShard::Page(Page { end: FeedOffset(after.0 + 9), ..empty.clone() }).into(),
                ToShard::Page(empty).into(),
                ToShard::Superseded(Term(u64::MAX)).into(),
            ]
        }
        Shard(ToShard::Survey(_)) => vec![ToShard::Survey(GroupId(u16::MAX)).into()],
        Shard(ToShard::RollCall(_, nonce)) => {
            vec![ToShard::RollCall(GroupId(u16::MAX), *nonce).into()]
        }
        Shard(ToShard::Prepare(Prepare { attempt, .. })) => vec![
            finish(*attempt, Decision::Commit { at: Timestamp(1), place: FeedOffset(1) }),
            finish(*attempt, Decision::Abort),
            Leads(attempt.group, Term(u64::MAX)),
            ToCoordinator::Inquire(Inquiry {
                group: attempt.group,
                asker: to,
                shard: own.id,
                shard_term: Term(u64::MAX),
                attempts: vec![*attempt],
            })
            .into(),
        ],
        Coordinator(ToCoordinator::Stamp { batch, .. }) => {
            let stamps = Some(protocol::Stamps {
                first: Timestamp(1),
                fences: Default::default(),
                layout: Timestamp(0),
                closings: Default::default(),
            });
            let seen = vec![protocol::Seen::default(); 5];
            vec![
                ToCoordinator::Stamped { batch: *batch, term: Term(1), stamps, seen }.into(),
                ToCoordinator::Reminder {
                    issued: Timestamp::MAX,
                    unix_ms: u64::MAX,
                    believed_ms: Some(0),
                    logged_ms: Some(0),
                    links: protocol::Links {
                        sent: protocol::Moment(u64::MAX),
                        echo: Some(Default::default()),
                        reaches: vec![(NodeId(0), 0), (NodeId(1), 0), (NodeId(2), 0)],
                    },
                }
                .into(),
            ]
        }
        Request(id, _, timeout) => {
            let drain = protocol::Request::Admin(own.members[0], Admin::Drain);
            vec![
                Response(*id, protocol::Response::Decided(Outcome::Committed(Timestamp(1)))),
                Request(RequestId(1), protocol::Request::Registry, *timeout),
                Request(RequestId(2), drain, *timeout),
                // In the name of the node that was asked.
                protocol::Message::Detour(protocol::Detour {
                    from: to,
                    to: NodeId(0),
                    is_bulk: false,
                    body: codec::encode(&Response(
                        *id,
                        protocol::Response::Decided(Outcome::Committed(Timestamp(1))),
                    ))
                    .into(),
                }),
            ]
        }
        Leads(group, _) if *group == own.id => return Vec::new(),
        Coordinator(
            ToCoordinator::Reply(..)
            | ToCoordinator::Readings { .. }
            | ToCoordinator::Surveyed { .. }
            | ToCoordinator::SurveyedByLeader { .. },
        ) => return Vec::new(),
        _ => Vec::new(),
    };
    variants.into_iter().map(Message::Protocol).chain([overheard]).collect()
}

fn betray(seed: u64) -> Result<()> {
    let mut dice = Dice::new(seed);
    let mut sim = Sim::formed(Setup::random(&mut dice, 3), dice.fork())?;
    let own = dice.pick(sim.setup.topology.shards());
    let traitor = dice.pick(&own.members);
    let wire = Rc::new(RefCell::new(Vec::new()));
    let tap = wire.clone();
    sim.cluster.hold = Some(Box::new(move |link, message| {
        tap.borrow_mut().push((link, message.clone()));
        false
    }));

    let (mut clients, end) =
        (Clients::new(&mut sim, Everyday::new, dice.fork()), sim.now() + ms(1_000));
    clients.plan(sim.now(), end, &[sim.now()]);
    let mut forged = 0;
    // Another shard loses its leader, so that there is a takeover to meddle in.
    let other = sim.setup.topology.shards().iter().find(|shard| shard.id != own.id);
    let mut doomed = other.map(|shard| (shard.members[0], sim.now() + ms(200)));
    while sim.now() < end {
        if let Some((leader, _)) = doomed.take_if(|(_, at)| *at <= sim.now()) {
            sim.cluster.crash(leader);
            sim.setup.topology.nodes().for_each(|peer| sim.cluster.hint_gone(leader, peer));
        }
        let soon = sim.now() + us(50);
        clients.run_until(&mut sim, soon);
        for ((from, to), message) in wire.take() {
            let is_an_answer = matches!(
                message,
                Message::Protocol(
                    Response(..)
                        | Coordinator(
                            ToCoordinator::Readings { .. } | ToCoordinator::Stamped { .. }
                        )
                )
            );
            ensure!(to != traitor || !is_an_answer, "the traitor was told {message:?}");
            if let Message::Protocol(Shard(ToShard::Page(page))) = &message {
                // Its own shard has no takeover, so it has no page to come.
                ensure!(to != traitor || page.commits.is_empty(), "it was sent {page:?}");
            }
            let victims = [from, to].into_iter().filter(|node| !own.members.contains(node));
            for forgery in forgeries(message, to, (traitor, &own)) {
                for victim in victims.clone() {
                    sim.cluster.release((traitor, victim), codec::encode(&forgery));
                    forged += 1;
                }
            }
        }
    }
    sim.cluster.hold = None;
    ensure!(forged > 100, "only {forged} forgeries");
    sim.finish()
}

#[test]
fn a_store_node_cannot_decide_finish_stamp_fence_answer_or_read() -> Result<()> {
    (0..40)
        .into_par_iter()
        .try_for_each(|seed| betray(seed).with_context(|| format!("seed {seed}")))
}
