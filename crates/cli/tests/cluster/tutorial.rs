//! Runs the commands and the code of `docs/tutorial.md`, in one shell.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, bail};

use crate::fixture::{BINARY, RunCommand};

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
const PRELUDE: &str = r#"
set -eu
trap 'kill $(jobs -p) 2> /dev/null || true; wait' EXIT
check_output() {
    [[ $status == "$1" && $output == *"$2"* ]] && return
    echo "line ${BASH_LINENO[0]}: expected status $1 and '$2', found status $status and: $output"
    exit 1
}
"#;

/// Turns a trailing `# =>` or `# error:` comment into a check of the command's status and output.
fn convert_command(line: &str) -> String {
    let convert_comment = |(marker, expected_status, redirection)| {
        let (command, expected_text) = line.split_once(marker)?;
        let expected_text = expected_text.replace('\'', r"'\''");
        Some(format!(
            "status=0; output=$({command} {redirection}) || status=$?; check_output {expected_status} '{expected_text}'\n"
        ))
    };
    [("# => ", 0, ""), ("# error: ", 1, "2>&1")]
        .into_iter()
        .find_map(convert_comment)
        .unwrap_or_else(|| format!("{line}\n"))
}

/// Of the contract's two versions, the script writes that in `contract_language`.
fn convert_tutorial(contract_language: &str) -> Result<String> {
    let mut script = PRELUDE.to_owned();
    for block in TUTORIAL.split("```").skip(1).step_by(2) {
        let (language, text) = block.split_once('\n').context("a code block is empty")?;
        let text = text.replace("--language rust", &format!("--language {contract_language}"));
        match language.split_once(",file=") {
            Some(("rust" | "typescript", _)) if !language.starts_with(contract_language) => {}
            Some((_, path)) => script += &format!("cat > {path} <<'END_OF_FILE'\n{text}END_OF_FILE\n"),
            None if language == "sh" => script.extend(text.lines().map(convert_command)),
            None => bail!("a code block has language {language:?}, which this test cannot run"),
        }
    }
    Ok(script)
}

#[test]
fn tutorial_commands_print_what_it_shows() -> Result<()> {
    run_tutorial("rust")
}

#[test]
fn tutorial_commands_print_the_same_in_typescript() -> Result<()> {
    run_tutorial("typescript")
}

fn run_tutorial(contract_language: &str) -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::write(directory.path().join("tutorial.sh"), convert_tutorial(contract_language)?)?;
    let binary_directory = Path::new(BINARY).parent().context("the binary has no directory")?;
    let mut shell = Command::new("bash");
    shell.arg("tutorial.sh").current_dir(&directory);
    shell.env("PATH", format!("{}:{}", binary_directory.display(), env::var("PATH")?));
    shell.env("CARGO_TARGET_DIR", Path::new(env!("CARGO_TARGET_TMPDIR")).join("new-project"));
    shell.env("KENVAT_HOME", directory.path()).env_remove("KENVAT_PROFILE").env_remove("KENVAT_TOKEN");
    // The audit is the last command that prints.
    shell.assert_prints("dollars");
    Ok(())
}
