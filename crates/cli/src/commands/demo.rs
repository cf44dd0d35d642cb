//! `kenvat demo`: settles swaps on a temporary cluster, kills a node midway, and accounts for every unit.

use anyhow::{Result, ensure};

use super::bench::print_report;
use crate::output::Output;

pub async fn run(output: Output) -> Result<()> {
    eprintln!(
        "Traders swap currencies and tickets through untrusted agents, on three node processes.\n\
         Midway, the node that leads the busiest mint is killed, and then restarted.\n"
    );
    let report = kenvat_bench::run_demo(std::env::current_exe()?).await?;
    eprintln!();
    print_report(&report, output)?;
    ensure!(report.unfinished_count == 0, "{} swaps did not finish", report.unfinished_count);
    eprintln!(
        "\nEvery unit is accounted for: each swap paid or refunded both sides, each purse matches its receipts,\n\
         and each ledger's purses add up to its supply."
    );
    Ok(())
}
