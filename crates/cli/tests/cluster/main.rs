//! Tests of real `kenvat` processes on loopback, through the public client and the command line.

mod alarms;
mod audit;
mod backup;
mod backup_stores;
mod bad_input;
mod compatibility;
mod contract_commands;
mod crash_defense;
mod examples;
mod exhaustion;
mod fencing;
mod fixture;
mod http;
mod interposer;
mod lost_nodes;
mod membership;
mod operations;
mod promises;
mod recovery;
mod relocation;
mod statement;
mod stopped_channels;
mod swaps;
mod token_rotation;
mod top;
mod tutorial;
