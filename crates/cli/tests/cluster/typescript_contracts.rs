//! TypeScript projects, from `kenvat new` to their logs. `sdk/typescript/test` covers the SDK.

use std::fs;

use anyhow::{Context, Result};

use crate::fixture::{Fixture, RunCommand, build_command};

const MANUAL: &str = include_str!("../../../../docs/typescript-contracts.md");

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_project_passes_its_tests_and_logs_the_line_of_an_error() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let directory = fixture.cluster.directory();
    build_command(directory, "new my-counter --language typescript").assert_prints("my-counter/src/contract.ts");
    build_command(directory, "test my-counter").assert_prints("pass 2");

    let source_path = directory.join("my-counter/src/contract.ts");
    let failing_method =
        "private count = 0n;\n  divide(ratio: Ratio): bigint {\n    return this.count / ratio.divisor;\n  }";
    let source = fs::read_to_string(&source_path)?.replace("private count = 0n;", failing_method);
    fs::write(&source_path, &source)?;
    build_command(directory, "build my-counter").assert_fails_with("Cannot find name 'Ratio'");
    fs::write(&source_path, source.clone() + "interface Ratio { divisor: Unsigned }")?;
    let built = build_command(directory, "build my-counter").get_json()?;
    let deployed = fixture.build_account_command("deploy counter").arg(directory.join("my-counter")).get_json()?;
    assert_eq!(deployed["code_hash"], built["code_hash"]);
    assert_eq!(fixture.build_account_command("call counter add 5").get_json()?, 5);
    fixture.build_account_command("describe counter").assert_prints("divide(ratio: Ratio) -> bigint");
    fixture.build_account_command("describe counter").assert_prints("type Ratio = { divisor: Unsigned }");

    let line_number = 1 + source.lines().position(|line| line.contains(".divisor")).context("no method was added")?;
    fixture.build_account_command(r#"call counter divide {"divisor":0}"#).assert_fails_with("RangeError");
    fixture.build_account_command("logs counter").assert_prints(&format!("at src/contract.ts:{line_number}"));
    Ok(())
}

#[test]
fn examples_of_the_manual_build_and_pass() -> Result<()> {
    let directory = tempfile::tempdir()?;
    build_command(directory.path(), "new stock --language typescript").assert_prints("Created");
    for block in MANUAL.split("```ts,file=").skip(1) {
        let (path, text) = block.split("```").next().and_then(|block| block.split_once('\n')).context("no code")?;
        fs::write(directory.path().join("stock").join(path), text)?;
    }
    build_command(directory.path(), "build stock/src/prices.ts").assert_prints("Built");
    build_command(directory.path(), "test stock").assert_prints("the stock survives a crash");
    Ok(())
}
