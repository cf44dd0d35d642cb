//! The contract author's commands.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result};
use kenvat_modules::{COUNTER, REGISTRY};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::fixture::{Fixture, ProcessGuard, RunCommand, build_command, wait_until};

/// Returns the running `kenvat dev` and its description of the nodes.
fn start_development_cluster(directory: &Path) -> Result<(ProcessGuard, Vec<Value>)> {
    let mut process = ProcessGuard(build_command(directory, "dev --port 0 --json").stdout(Stdio::piped()).spawn()?);
    let mut line = String::new();
    BufReader::new(process.0.stdout.as_mut().context("no pipe")?).read_line(&mut line)?;
    Ok((process, serde_json::from_value(serde_json::from_str::<Value>(&line)?["nodes"].take())?))
}

fn signal_node(node: &Value, signal: Signal) -> Result<()> {
    let process_id = node["process_id"].as_i64().and_then(|id| Pid::from_raw(id as i32)).context("no process id")?;
    Ok(kill_process(process_id, signal)?)
}

#[tokio::test]
async fn development_cluster_restarts_nodes_and_keeps_its_data() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let build = |arguments| build_command(directory.path(), &format!("{arguments} --timeout-s 90"));
    build("vat list").assert_fails_with("start one with `kenvat dev`");
    fs::write(directory.path().join("counter.wasm"), COUNTER)?;

    let (process, nodes) = start_development_cluster(directory.path())?;
    build_command(directory.path(), "dev --port 0 --reset").assert_fails_with("another `kenvat dev`");
    build("deploy counter counter.wasm").assert_prints("Deployed counter");
    nodes[..2].iter().try_for_each(|node| signal_node(node, Signal::KILL))?;
    assert_eq!(build("call counter add 5").get_json()?, 5);

    signal_node(&nodes[2], Signal::STOP)?;
    drop(process);
    let is_unlocked =
        |index| fs::File::open(directory.path().join(format!("dev/node-{index}"))).unwrap().try_lock().is_ok();
    wait_until(async || Ok((0..3).all(is_unlocked))).await.context("a node outlived its parent")?;

    let _process = start_development_cluster(directory.path())?;
    assert_eq!(build("call counter add_later 2 10").get_json()?, 7);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_project_builds_outside_the_checkout_and_reports_its_panics() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let directory = fixture.cluster.directory();
    build_command(directory, "new my-counter").assert_prints("kenvat deploy my-counter my-counter");
    build_command(directory, "new my-counter").assert_fails_with("is not empty");
    let source_path = directory.join("my-counter/src/lib.rs");
    let panicking_method = "impl Counter { pub fn divide(&self, divisor: u64) -> u64 { self.count / divisor }";
    let source = fs::read_to_string(&source_path)?.replace("impl Counter {", panicking_method);
    fs::write(source_path, &source)?;

    let lock_path = directory.join("my-counter/Cargo.lock");
    let initial_lock = fs::read_to_string(&lock_path)?;
    let mut build = build_command(directory, "build my-counter");
    let built = build.env("CARGO_TARGET_DIR", Path::new(env!("CARGO_TARGET_TMPDIR")).join("new-project")).get_json()?;
    let final_lock = fs::read_to_string(&lock_path)?;
    assert!(final_lock.contains("name = \"my-counter\""));
    for checksum_line in final_lock.lines().filter(|line| line.starts_with("checksum")) {
        assert!(initial_lock.contains(checksum_line), "the build chose an unpinned dependency with {checksum_line}");
    }
    let module_path = built["module"].as_str().context("no module")?;
    let deployed = fixture.build_account_command("deploy counter").arg(module_path).get_json()?;
    assert_eq!(deployed["code_hash"], built["code_hash"]);
    assert_eq!(fixture.build_account_command("call counter add 5").get_json()?, 5);

    let line_number = 1 + source.lines().position(|line| line.contains("divisor")).context("no method was added")?;
    fixture.build_account_command("call counter divide 0").assert_fails_with("divide by zero");
    fixture.build_account_command("logs counter").assert_prints(&format!("src/lib.rs:{line_number}"));
    Ok(())
}

#[test]
fn build_keeps_the_rustflags_of_a_project_and_selects_the_contract_of_a_workspace() -> Result<()> {
    const SOURCE: &str = r#"
        #[cfg(not(has_project_flag))]
        compile_error!("the project's rustflags were discarded");
        #[unsafe(no_mangle)]
        pub extern "C" fn get_address() -> *const u8 { b"data".as_ptr() }
    "#;
    let directory = tempfile::tempdir()?;
    let write_file = |path: &str, text: &str| {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text))
    };
    write_file("Cargo.toml", "workspace = { members = ['contract', 'library'], resolver = '3' }")?;
    write_file("library/Cargo.toml", "package = { name = 'library', edition = '2024' }")?;
    write_file("library/src/lib.rs", "")?;
    write_file(
        "contract/Cargo.toml",
        "package = { name = 'contract', edition = '2024' }\nlib.crate-type = ['cdylib']",
    )?;
    write_file("contract/src/lib.rs", SOURCE)?;
    for (table, project) in [("build", "."), ("target.wasm32-unknown-unknown", "contract")] {
        write_file(".cargo/config.toml", &format!("[{table}]\nrustflags = ['--cfg', 'has_project_flag']"))?;
        let mut build = build_command(directory.path(), &format!("build {project}"));
        build.env_remove("RUSTFLAGS").env_remove("CARGO_ENCODED_RUSTFLAGS").env_remove("CARGO_TARGET_DIR");
        // The module compiles, but has no turn function.
        build.assert_fails_with("a node would refuse this module");
    }
    Ok(())
}

#[test]
fn build_checks_overflows_in_a_contract_and_its_dependencies_without_a_profile() -> Result<()> {
    let directory = tempfile::tempdir()?;
    for (path, text) in [
        ("Cargo.toml", "workspace = { members = ['contract', 'library'], resolver = '3' }"),
        ("library/Cargo.toml", "package = { name = 'library', edition = '2024' }"),
        ("library/src/lib.rs", "pub fn multiply(left: u64, right: u64) -> u64 { left * right }"),
        (
            "contract/Cargo.toml",
            "package = { name = 'contract', edition = '2024' }
            lib.crate-type = ['cdylib']
            dependencies.library.path = '../library'",
        ),
        (
            "contract/src/lib.rs",
            "#[unsafe(no_mangle)] pub extern \"C\" fn compute(value: u64) -> u64 { library::multiply(value, value) - value }",
        ),
    ] {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().context("no parent")?)?;
        fs::write(path, text)?;
    }
    let module = fs::read(kenvat_toolchain::build_project(&directory.path().join("contract"))?)?;
    for operation in ["multiply", "subtract"] {
        let panic_message = format!("attempt to {operation} with overflow");
        assert!(
            String::from_utf8_lossy(&module).contains(&panic_message),
            "the module cannot report {panic_message:?}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn deploys_describes_calls_upgrades_and_deletes() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let build = |arguments| fixture.build_account_command(arguments);
    fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    fs::write(fixture.cluster.directory().join("registry.wasm"), REGISTRY)?;
    build("deploy counter counter.wasm --publish").assert_prints("published as tester/counter");
    build("deploy counter counter.wasm").assert_fails_with("already refers to vat");
    build("describe tester/counter").assert_prints("add(amount: u64) -> u64");
    build("call counter subtract 1").assert_fails_with("get_count");
    build("call counter add five").assert_fails_with("amount");
    build("call missing add 1").assert_fails_with("cannot resolve \"missing\"");
    assert_eq!(
        build("call tester/counter add 18446744073709551615").get_json()?,
        json!({ "$int": u64::MAX.to_string() })
    );

    build("deploy registry registry.wasm --upgradable").assert_prints("Deployed registry");
    build(r#"call registry put key {"$bytes":"AQI="} [{"$ref":"counter"}]"#).assert_prints("null");
    build("vat upgrade registry registry.wasm").assert_prints("upgraded");
    build("vat upgrade registry registry.wasm --dry-run")
        .assert_prints("accepts the state of vat registry, which is unchanged");
    build("vat upgrade registry counter.wasm --dry-run").assert_fails_with("import of state chunk 0 failed");
    build("vat upgrade counter counter.wasm").assert_fails_with("upgradable");
    build("call registry get key --save counter").assert_fails_with("already refers to vat");
    build("call registry get key --save alias").assert_prints("AQI=");
    build("call alias get_count").assert_prints(&u64::MAX.to_string());

    build("vat delete counter").assert_prints("deleted");
    build("call alias get_count").assert_fails_with("VatDeleted");
    assert_eq!(build("call . list_directory").get_json()?["items"], json!([]));
    let references = build("vat list").get_json()?;
    let mut names: Vec<_> =
        references.as_array().context("no list")?.iter().filter_map(|entry| entry["name"].as_str()).collect();
    names.sort_unstable();
    assert_eq!(names, ["alias", "registry", "registry.control"]);

    build("deploy counter counter.wasm --publish").assert_prints("published as tester/counter");
    build("call tester/counter add 2").assert_prints("2");
    build(r#"call . publish taken {"$ref":"registry"}"#).assert_prints("tester/taken");
    build("deploy taken counter.wasm --publish").assert_fails_with("tester/taken is already published");
    build("deploy taken counter.wasm").assert_prints("Deployed taken");
    build("vat delete taken").assert_prints("deleted");
    build("describe tester/taken").assert_prints("interface Registry");

    // A rotation revokes the saved control references, which the commands then recover.
    build("deploy counter2 counter.wasm").assert_prints("Deployed counter2");
    fixture.build_admin_command("account rotate tester --output-profile rotated.toml").assert_prints("rotated.toml");
    let build = |arguments| build_command(fixture.cluster.directory(), &format!("{arguments} --profile rotated.toml"));
    build("call registry.control describe").assert_fails_with("Retired");
    build("vat upgrade registry registry.wasm").assert_prints("upgraded");
    build("call registry.control describe").assert_prints("running");
    build("vat delete counter2").assert_prints("deleted");
    Ok(())
}
