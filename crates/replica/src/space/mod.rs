//! How a replica shares out the free space of its disk, and what frees it.
//!
//! The last part of the disk is a *reserve*. Each kind of writing stops at its own line:
//!
//! | writer | leaves free | what frees its room |
//! |---|---|---|
//! | the archive | four reserves | the peer's return, or this line |
//! | new entries, and their checkpoints | the reserve. While merges run, also the room that those need | merges |
//! | deletes, once the group refuses all else | half of the reserve | merges |
//! | entries that cannot be cut until a copy is complete | two reserves, and the room for that copy | its end |
//! | a copy, and entries that a replica has missed | half of the reserve | `replacing` |
//! | merges | half of the reserve. Once the replica has been short for a while, a quarter, or half of what is left | each of their steps |
//! | entries that finish what has begun, and applying them | the *floor*: a quarter of the reserve, or two files of the log | the next checkpoint |
//! | the records of merges, of tries at a compaction, and of the scrub | a ballast's worth, while the log can be neither cut nor written again | `log_files` |
//! | votes, empty entries, and the records of other checkpoints | nothing | `log_files` |
//!
//! Other programs keep to no line. So only the log ever waits for room. Any other job that finds the disk full
//! gives up, and is tried again later. See also `ballast`.
//!
//! Below the reserve a replica is *short*. A follower that is short takes no more entries, and a leader hands
//! over. If that leaves no majority, the group *refuses* new work instead, and they all log what finishes the rest.
//!
//! Before that, space is *low*. Deleted and overwritten rows may be what fills the disk, and ordinary
//! merges may never reach them, so the replica then *compacts* its whole table. Rows go on expiring, so
//! it does that again each time that space has been low for twice as long. The log gives back its spare files.
//!
//! Merges are what gives space back. They can work in very little by trimming the runs that they read, but not
//! every file system can do that. So a replica is *tight* when its next entries would leave them too little otherwise.
//! It then compacts, and takes no entries until that ends. The compaction writes small runs, so the next needs less. A follower that
//! is *stuck* all the same, short and with no room to merge, has its table replaced by a copy.

pub mod ballast;
pub mod budget;
pub mod disk_space;
pub mod log_files;
