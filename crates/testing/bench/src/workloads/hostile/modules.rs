//! Hostile behaviors that attack a node's loader and compiler, with modules that it has never seen.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use kenvat_client::objects::Home;
use kenvat_interface::ByteString;
use kenvat_protocol::ShardId;
use kenvat_protocol::abi::{IMPORT_MODULE, MEMORY_EXPORT, SYSCALL_IMPORT, Syscall, TURN_EXPORT};
use wasm_encoder::{
    BlockType, CodeSection, EntityType, ExportKind, ExportSection, Function, FunctionSection, ImportSection, MemArg,
    MemorySection, MemoryType, Module, TypeSection, ValType,
};

use crate::deployment::retry_overloaded;
use crate::generator::spawn_controlled_vats;

/// With these counts, compiling a function takes seconds and hundreds of megabytes.
const LOCAL_COUNT: u32 = 500;
const BRANCH_COUNT: u32 = 3_900;
/// Makes a module of almost 1 MB.
const UPLOADED_FUNCTION_COUNT: u32 = 36;
/// Keeps a turn short enough to run without a job.
const LOOP_ITERATION_COUNT: i32 = 3_000;
/// Enough to earn the module's compilation.
const VARIANT_LIFETIME: Duration = Duration::from_secs(1);

/// Runs a slowly compiling module on every shard for a while.
pub async fn run_slow_module(home: &Home, shard_count: u32, action_index: u64) -> Result<()> {
    let shards = (1..=shard_count).map(|shard| Some(ShardId(shard)));
    let vats = spawn_controlled_vats(home, &build_slow_module(action_index, 1), shards).await?;
    tokio::time::sleep(VARIANT_LIFETIME).await;
    try_join_all(vats.iter().map(|vat| retry_overloaded(|| vat.control.delete()))).await.map(drop)
}

/// Uploads a large module, and removes it again.
pub async fn upload_large_module(home: &Home, action_index: u64) -> Result<()> {
    let module = ByteString(build_slow_module(action_index, UPLOADED_FUNCTION_COUNT));
    let code_hash = retry_overloaded(|| home.upload(&module)).await?;
    retry_overloaded(|| home.remove_upload(&code_hash)).await
}

/// Returns a contract whose every turn sets a timer that is due, with `function_count` further functions that are never called.
fn build_slow_module(variant: u64, function_count: u32) -> Vec<u8> {
    let (mut types, mut memories, mut exports) = (TypeSection::new(), MemorySection::new(), ExportSection::new());
    types.ty().function([ValType::I32], []);
    types.ty().function([ValType::I32; 2], [ValType::I64]);
    let mut imports = ImportSection::new();
    imports.import(IMPORT_MODULE, SYSCALL_IMPORT, EntityType::Function(1));
    memories.memory(MemoryType { minimum: 1, maximum: None, memory64: false, shared: false, page_size_log2: None });
    exports.export(MEMORY_EXPORT, ExportKind::Memory, 0).export(TURN_EXPORT, ExportKind::Func, 1);
    let (turn, slow_function) = (build_turn_function(variant), build_slow_function());
    let (mut functions, mut code) = (FunctionSection::new(), CodeSection::new());
    for index in 0..=function_count {
        functions.function(0);
        code.function(if index == 0 { &turn } else { &slow_function });
    }
    let mut module = Module::new();
    module.section(&types).section(&imports).section(&functions).section(&memories).section(&exports).section(&code);
    module.finish()
}

fn build_turn_function(variant: u64) -> Function {
    let mut function = Function::new([]);
    let mut sink = function.instructions();
    sink.i64_const(variant.cast_signed()).drop().i32_const(LOOP_ITERATION_COUNT).local_set(0);
    sink.loop_(BlockType::Empty).local_get(0).i32_const(1).i32_sub().local_tee(0).br_if(0).end();
    // Scratch memory holds zeros, which serve as the timer's id and deadline.
    sink.i32_const(Syscall::SetTimer as i32).i32_const(0).call(0).drop().end();
    function
}

/// Every local has changed, and is still needed, at each of many branches to one target.
fn build_slow_function() -> Function {
    let mut function = Function::new([(LOCAL_COUNT, ValType::I32)]);
    let get_address = |local: u32| MemArg { offset: u64::from(local) * 4, align: 2, memory_index: 0 };
    let mut sink = function.instructions();
    sink.block(BlockType::Empty).local_get(0).br_if(0);
    (1..=LOCAL_COUNT).for_each(|local| _ = sink.local_get(0).i32_load(get_address(local)).local_set(local));
    (0..BRANCH_COUNT).for_each(|index| _ = sink.local_get(index % 100).br_if(0));
    sink.end();
    (1..=LOCAL_COUNT).for_each(|local| _ = sink.i32_const(0).local_get(local).i32_store(get_address(local)));
    sink.end();
    function
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::AccountId;
    use kenvat_sandbox::{CompileLane, Engine, EngineOptions};

    use super::*;

    #[test]
    fn slow_module_is_valid_and_reaches_the_compiler() {
        let engine = Engine::new(EngineOptions::default());
        let module = engine.load_module(&build_slow_module(0, 1)).unwrap();
        engine.request_compilation(&module, AccountId(1));
        assert!(engine.poll_compile_job(CompileLane::Simple).is_some());
    }
}
