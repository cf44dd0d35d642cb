//! Runs Cranelift in a child process, which the operating system stops at its limits (journal/engine-tiers.md).
//!
//! The child reads its limits and the module from standard input, and writes the artifact to standard output.

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus, Stdio};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

use super::compile_artifact;

/// Started with this argument, the executable of a node must call [`serve_compilation`].
pub const COMPILER_SUBCOMMAND: &str = "compile-module";

/// They come from an operator or from the out-of-memory killer. The limits end the compiler with other signals.
const EXTERNAL_SIGNALS: [Signal; 5] = [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP, Signal::QUIT];

#[derive(Clone, Copy, Debug)]
pub struct CompileLimits {
    pub max_cpu_time_s: u64,
    /// Bounds the writable memory of the process.
    pub max_memory_bytes: u64,
    pub max_artifact_bytes: u64,
}

/// Why a module stays on the interpreter.
#[derive(Debug, thiserror::Error)]
pub enum CompileError {
    #[error("compilation exceeded max_cpu_time_s {limit_s}")]
    TimeLimitExceeded { limit_s: u64 },
    #[error("the compiler ended with {status}, as it does beyond max_memory_bytes {limit_bytes}")]
    Failed { status: ExitStatus, limit_bytes: u64 },
    #[error("the native code exceeds max_artifact_bytes {limit_bytes}")]
    ArtifactTooLarge { limit_bytes: u64 },
    #[error("a native frame of {size_bytes} bytes exceeds its function's limit of {limit_bytes}")]
    FrameTooLarge { size_bytes: u32, limit_bytes: u32 },
    #[error("native code of {size_bytes} bytes exceeds its account's share")]
    ShareExceeded { size_bytes: usize },
    #[error("cannot run the compiler process: {0}")]
    Process(#[from] io::Error),
    #[error("{0}")]
    Engine(String),
}

/// Returns the artifact of `code`. `command` must call [`serve_compilation`], in an executable of this same build.
pub fn compile_in_child_process(
    mut command: Command,
    code: &[u8],
    limits: CompileLimits,
) -> Result<Vec<u8>, CompileError> {
    // The limit counts reserved memory, and `mimalloc` would reserve 1 GiB before it is set, and use all of that.
    command.env("MIMALLOC_ARENA_RESERVE", "32MiB");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("both streams are piped");
    let header = [limits.max_cpu_time_s, limits.max_memory_bytes].map(u64::to_le_bytes);
    let write_result = input.write_all(header.as_flattened()).and_then(|()| input.write_all(code));
    drop(input);
    // Closing the pipe ends a child that has more to write.
    let mut artifact = Vec::new();
    let read_result = output.take(limits.max_artifact_bytes + 1).read_to_end(&mut artifact);
    let status = child.wait()?;
    if artifact.len() as u64 > limits.max_artifact_bytes {
        Err(CompileError::ArtifactTooLarge { limit_bytes: limits.max_artifact_bytes })
    } else if status.signal() == Some(Signal::XCPU.as_raw()) {
        Err(CompileError::TimeLimitExceeded { limit_s: limits.max_cpu_time_s })
    } else if EXTERNAL_SIGNALS.iter().any(|signal| status.signal() == Some(signal.as_raw())) {
        Err(io::Error::other(format!("it ended with {status}")).into())
    } else if !status.success() {
        Err(CompileError::Failed { status, limit_bytes: limits.max_memory_bytes })
    } else {
        Ok(write_result.and(read_result).map(|_| artifact)?)
    }
}

/// The main function of the compiler process. It limits the calling process, and compiles one module.
pub fn serve_compilation() -> io::Result<()> {
    let mut header = [[0; 8]; 2];
    io::stdin().read_exact(header.as_flattened_mut())?;
    let [max_cpu_time_s, max_memory_bytes] = header.map(u64::from_le_bytes);
    lower_limit(Resource::Core, 0, 0)?;
    lower_limit(Resource::Cpu, max_cpu_time_s, max_cpu_time_s + 1)?;
    lower_limit(Resource::Data, max_memory_bytes, max_memory_bytes)?;
    #[cfg(target_os = "linux")]
    {
        // A core file size of zero does not stop a dump to a pipe.
        rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    }
    let mut code = Vec::new();
    io::stdin().read_to_end(&mut code)?;
    let mut output = io::stdout();
    output.write_all(&compile_artifact(&code).map_err(io::Error::other)?)?;
    output.flush()
}

fn lower_limit(resource: Resource, soft_limit: u64, hard_limit: u64) -> io::Result<()> {
    let inherited_limit = getrlimit(resource).maximum.unwrap_or(u64::MAX);
    let [current, maximum] = [soft_limit, hard_limit].map(|limit| Some(limit.min(inherited_limit)));
    Ok(setrlimit(resource, Rlimit { current, maximum })?)
}
