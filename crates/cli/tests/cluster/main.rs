//! The promises, on clusters of real processes, through the public client and commands.

mod access;
mod anomalies;
mod audit;
mod bench;
mod client_commands;
mod commands;
mod connections;
mod content;
mod directories;
mod faults;
mod full_disks;
mod generation_id;
mod grpc;
mod harness;
mod hostile;
mod http;
mod large;
mod links;
mod mishaps;
mod on_sale;
mod sales;
mod stuck;
mod taken_over;
mod told;
mod twelve;
mod wire;
