//! The tables, and the ids of their rows.

use anyhow::{Result, ensure};
use ledgerline_bench::Section;

/// An absent seat is free. An order's row stands for its payment too, so accounts have no entries.
/// Each column costs a checkout time, so the tables pack their fields, and views take them apart.
pub const TABLES: &str = "
    CREATE TABLE sold (id bigint PRIMARY KEY, claim bigint NOT NULL);
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))
        WITH (fillfactor = 80);
    CREATE TABLE placed (number bigint PRIMARY KEY, payment bigint NOT NULL, body bytea NOT NULL);
    CREATE VIEW seats AS SELECT id, claim >> 8 AS owner, (claim & 255)::smallint AS party FROM sold;
    CREATE VIEW orders AS SELECT
        number, (payment >> 32)::int AS buyer, (payment >> 16 & 65535)::int AS slot,
        (payment & 65535)::int AS amount, substr(body, 1, 16) AS transaction,
        convert_from(substr(body, 17), 'UTF8') AS payload FROM placed;";

/// A block's seats have consecutive ids, and there is room for so many.
pub const BLOCK_IDS: i64 = 1 << 16;

/// A slot's account has a row for each worker, so that no credit waits. A worker's rows lie together, and
/// share few pages with another's. Buyers have the ids from 0 up.
pub fn till(slot: u32, worker: usize) -> i32 {
    -1 - ((worker as i32) << 23 | slot.cast_signed())
}

/// The id of the block's seat 0. One integer makes a smaller and quicker index than four.
pub fn first_seat(section @ Section { slot, event, block }: Section) -> Result<i64> {
    // The bit that marks a race goes last.
    let parts = [slot, event.rotate_left(1), block];
    ensure!(parts.iter().all(|&it| it < 1 << 15), "the batched peer has no ids for {section}");
    Ok(parts.into_iter().fold(0, |id, part| id << 15 | i64::from(part)) * BLOCK_IDS)
}
