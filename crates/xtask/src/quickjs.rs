//! Compiles QuickJS for Wasm with a pinned Clang. The objects are cached by the hash of all their inputs.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, thread};

use anyhow::{Context, Result};
use kenvat_toolchain::{TARGET, install_conda_packages, lock_cache_directory, read_output, run_command};
use sha2::{Digest, Sha256};

/// Debian 12 and conda-forge both have it, and their builds give the same objects.
const CLANG_VERSION: &str = "19.1.7";
const CLANG_PROGRAM: &str = "clang-19";
const PATCHED_SOURCE: &str = "quickjs.c";
const OTHER_SOURCES: [&str; 4] = ["quickjs/dtoa.c", "quickjs/libregexp.c", "quickjs/libunicode.c", "wasm-shim/shim.c"];
const INCLUDE_DIRECTORIES: [&str; 3] = ["quickjs", "vendor/wasi-libc/include", "wasm-shim/include"];
/// The definitions are those of the crate's own build. The features are those that the sandbox allows.
const FLAGS: &str = "-Os -w -nostdlibinc -DNDEBUG -DEMSCRIPTEN -D_GNU_SOURCE -DFE_DOWNWARD=0 -DFE_UPWARD=0 \
    -mbulk-memory -mnontrapping-fptoint -mno-reference-types";

fn find_or_install_clang(cache_directory: &Path) -> Result<PathBuf> {
    let conda_directory = cache_directory.join(format!("clang-{CLANG_VERSION}"));
    let conda_path = conda_directory.join("bin").join(CLANG_PROGRAM);
    let is_pinned =
        |path: &PathBuf| read_output(Command::new(path).arg("-dumpversion")).as_deref() == Some(CLANG_VERSION);
    if let Some(path) = [CLANG_PROGRAM.into(), conda_path.clone()].into_iter().find(is_pinned) {
        return Ok(path);
    }
    eprintln!("Installing Clang {CLANG_VERSION}");
    install_conda_packages(&conda_directory, &[format!("{CLANG_PROGRAM}={CLANG_VERSION}")])
        .with_context(|| format!("install micromamba, or the program {CLANG_PROGRAM} in version {CLANG_VERSION}"))?;
    Ok(conda_path)
}

/// Returns the linker's inputs. `crate_directory` has the sources of `rquickjs-sys`, and its name has their version.
pub fn compile_quickjs(crate_directory: &Path, patch_path: &Path) -> Result<Vec<PathBuf>> {
    let (cache_directory, _lock_file) = lock_cache_directory("quickjs")?;
    let crate_name = crate_directory.file_name().unwrap_or_default().as_encoded_bytes();
    let inputs = [crate_name, &fs::read(patch_path)?, CLANG_VERSION.as_bytes(), FLAGS.as_bytes()].concat();
    let directory = cache_directory.join(format!("quickjs-{:.16x}", Sha256::digest(inputs)));
    let sources =
        [directory.join(PATCHED_SOURCE)].into_iter().chain(OTHER_SOURCES.map(|path| crate_directory.join(path)));
    let name_object =
        |source: PathBuf| (directory.join(source.with_extension("o").file_name().unwrap_or_default()), source);
    let objects = Vec::from_iter(sources.map(name_object));

    let marker_path = directory.join("complete");
    if !marker_path.exists() {
        let clang = find_or_install_clang(&cache_directory)?;
        fs::create_dir_all(&directory)?;
        let mut patch = Command::new("patch");
        patch.args(["--quiet", "--fuzz=0", "--output"]).arg(directory.join(PATCHED_SOURCE));
        run_command(patch.arg(crate_directory.join("quickjs").join(PATCHED_SOURCE)).arg(patch_path))?;
        let compile = |(object, source): &(PathBuf, PathBuf)| {
            let mut command = Command::new(&clang);
            command.current_dir(crate_directory).args(["--no-default-config", "-target", TARGET, "-c"]);
            command.args(FLAGS.split_whitespace()).args(INCLUDE_DIRECTORIES.map(|path| format!("-isystem{path}")));
            run_command(command.arg(source).arg("-o").arg(object))
        };
        thread::scope(|scope| {
            let threads = Vec::from_iter(objects.iter().map(|object| scope.spawn(|| compile(object))));
            threads.into_iter().try_for_each(|thread| thread.join().expect("compiling does not panic"))
        })?;
        fs::write(marker_path, "")?;
    }
    Ok(objects
        .into_iter()
        .map(|(object, _)| object)
        .chain([crate_directory.join("vendor/wasi-libc/lib/libc.a")])
        .collect())
}
