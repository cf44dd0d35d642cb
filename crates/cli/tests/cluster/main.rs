//! Tests of real `kenvat` processes on loopback, through the public client and the command line.

mod bad_input;
mod contract_commands;
mod examples;
mod fixture;
mod http;
mod operations;
mod promises;
mod recovery;
mod tutorial;
