//! The `kenvat` command line.

/// Replaces the standard macro in all modules. That one panics if a reader such as `head` has closed standard error.
macro_rules! eprintln {
    ($($arguments:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($arguments)*);
    }};
}

mod allocator;
mod call_arguments;
mod commands;
mod connection;
mod known_nodes;
mod logging;
mod objects;
mod output;
mod time_arguments;
mod typescript;
mod vat_listing;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::output::Output;

/// Runs untrusted WebAssembly contracts in persistent vats on a cluster.
#[derive(Parser)]
#[command(name = "kenvat", version)]
struct CommandLine {
    /// Print the result, or the error, as one line of JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    allocator::preserve_huge_pages();
    let command_line = match CommandLine::try_parse() {
        Ok(command_line) => command_line,
        Err(error) if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") => {
            Output::new(true)
                .print_error(&anyhow::anyhow!("{}", error.to_string().trim_start_matches("error: ").trim_end()));
            return ExitCode::from(error.exit_code() as u8);
        }
        Err(error) => error.exit(),
    };
    let output = Output::new(command_line.json);
    let result = kenvat_server::raise_file_limit().map_err(Into::into).and_then(|()| command_line.command.run(output));
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output.print_error(&error);
            ExitCode::FAILURE
        }
    }
}
