//! Feeds the decoders real messages and real files, mangled at random.

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::{Context, Result};
use ledgerline_node::Message;
use ledgerline_protocol::codec;
use ledgerline_sim::clients::{Clients, Everyday};
use ledgerline_sim::cluster::platter::Edit;
use ledgerline_sim::{Dice, Setup, Sim, ms};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Changes a little, so that a decoder gets deep into the input before it meets the change.
fn mangle(bytes: &mut Vec<u8>, other: &[u8], dice: &mut Dice) {
    let at = dice.usize(..=bytes.len());
    let used = bytes[..at].iter().rposition(|&byte| byte != 0).unwrap_or(at);
    let at = dice.usize(used.saturating_sub(64)..=used);
    let span = at..bytes.len().min(at + dice.scale(1, 8_192) as usize);
    match dice.u32(..7) {
        0 => bytes.truncate(at),
        1 => bytes[span].fill(dice.pick(&[0, 0xff])),
        2 => dice.fill(&mut bytes[span]),
        3 => drop(bytes.drain(span)),
        // The largest length that a prefix can claim.
        4 => drop(bytes.splice(at..at, [[0xff; 9].as_slice(), &[1]].concat())),
        5 => drop(bytes.splice(span, other[dice.usize(..=other.len())..].iter().copied())),
        _ => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << dice.u32(..8)),
    }
}

fn load(sim: &mut Sim, clients: &mut Clients) {
    let end = sim.now() + ms(1_500);
    clients.plan(sim.now(), end, &[sim.now()]);
    clients.run_until(sim, end);
}

#[test]
fn a_mangled_message_is_refused_or_is_a_message() -> Result<()> {
    let (mut refused, mut accepted) = (0, 0);
    for seed in 0..10 {
        let mut dice = Dice::new(seed);
        let mut sim = Sim::formed(Setup::random(&mut dice, 3), dice.fork())?;
        let seen = Rc::new(RefCell::new(Vec::new()));
        let tap = seen.clone();
        sim.cluster.hold = Some(Box::new(move |_, message| {
            tap.borrow_mut().push(codec::encode(message));
            false
        }));
        let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
        load(&mut sim, &mut clients);

        let seen = seen.take();
        for _ in 0..50_000 {
            let (mut bytes, other) = (dice.pick(&seen), dice.pick(&seen));
            (0..dice.scale(1, 4)).for_each(|_| mangle(&mut bytes, &other, &mut dice));
            let Ok(message) = codec::decode::<Message>(&bytes) else {
                refused += 1;
                continue;
            };
            let encoded = codec::encode(&message);
            assert_eq!(codec::encode(&codec::decode::<Message>(&encoded)?), encoded);
            accepted += 1;
        }
    }
    assert!(refused > 10_000 && accepted > 10_000, "{refused} refused, {accepted} accepted");
    Ok(())
}

/// Whatever is done to one replica's files, it starts, is repaired, and tells nobody a lie.
#[test]
fn mangled_files_cost_nothing_but_a_rebuild() -> Result<()> {
    (0..200)
        .into_par_iter()
        .try_for_each(|seed| mangle_files(seed).with_context(|| format!("seed {seed}")))
}

fn mangle_files(seed: u64) -> Result<()> {
    let mut dice = Dice::new(seed);
    let mut sim = Sim::formed(Setup::random(&mut dice, 3), dice.fork())?;
    let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
    load(&mut sim, &mut clients);

    let group = dice.pick(sim.setup.topology.groups());
    let node = dice.pick(&group.members);
    if dice.bool() {
        sim.cluster.cut_power(node);
    }
    sim.cluster.crash(node);
    let mut directory = sim.cluster.host(node).drive.state().directory(group.id).copy();
    let files = Vec::from_iter(directory.files.clone());
    for _ in 0..dice.scale(1, 4) {
        let ((name, file), (_, other)) = (dice.pick(&files), dice.pick(&files));
        if dice.percent(10) {
            directory.edit(Edit { remove: Some(name), add: None });
        } else {
            let other = other.content().bytes.clone();
            file.content().spoil(|bytes| mangle(bytes, &other, &mut dice));
        }
    }
    sim.cluster.swap_files(node, group.id, directory.copy());
    sim.cluster.start(node);
    load(&mut sim, &mut clients);
    sim.finish()
}
