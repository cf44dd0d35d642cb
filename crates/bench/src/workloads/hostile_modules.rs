//! Hostile behaviors that attack a node's loader and compiler, with modules that it has never seen.

use anyhow::Result;
use futures_util::future::join_all;
use kenvat_client::ClientError;
use kenvat_client::objects::{Code, Home, SpawnOptions};
use kenvat_interface::ByteString;
use kenvat_protocol::Status;
use kenvat_protocol::abi::{MEMORY_EXPORT, TURN_EXPORT};
use wasm_encoder::{
    BlockType, CodeSection, ExportKind, ExportSection, Function, FunctionSection, MemArg, MemorySection, MemoryType,
    Module, TypeSection, ValType,
};

use crate::deployment::retry_overloaded;

/// With these counts, a function is just within the complexity that a node compiles. That takes seconds, and 300 MB.
const LOCAL_COUNT: u32 = 500;
const BRANCH_COUNT: u32 = 4_000;
/// Makes a module of almost 1 MB.
const UPLOADED_FUNCTION_COUNT: u32 = 36;
/// Enough turns on each shard to earn the module's compilation.
const SPAWNS_PER_VARIANT: u64 = 16;

/// Spawns a slowly compiling module on every shard. Its first turn exhausts its fuel, so no vat remains.
pub async fn spawn_slow_module(home: &Home, shard_count: u32, action_index: u64) -> Result<()> {
    let module = build_slow_module(action_index / SPAWNS_PER_VARIANT, 1);
    let spawn_vat = async |shard| {
        let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::new(Code::Inline(&module)) };
        retry_overloaded(|| home.spawn(options)).await.err()
    };
    let mut errors = join_all((1..=shard_count).map(spawn_vat)).await.into_iter().flatten();
    errors
        .find(|error| error.downcast_ref().and_then(ClientError::status) != Some(Status::TurnFailed))
        .map_or(Ok(()), Err)
}

/// Uploads a large module, and removes it again.
pub async fn upload_large_module(home: &Home, action_index: u64) -> Result<()> {
    let module = ByteString(build_slow_module(action_index, UPLOADED_FUNCTION_COUNT));
    let code_hash = retry_overloaded(|| home.upload(&module)).await?;
    Ok(retry_overloaded(|| home.remove_upload(&code_hash)).await?)
}

/// Returns a contract whose turns never end, with `function_count` further functions that are never called.
fn build_slow_module(variant: u64, function_count: u32) -> Vec<u8> {
    let (mut types, mut memories, mut exports) = (TypeSection::new(), MemorySection::new(), ExportSection::new());
    types.ty().function([ValType::I32], []);
    memories.memory(MemoryType { minimum: 1, maximum: None, memory64: false, shared: false, page_size_log2: None });
    exports.export(MEMORY_EXPORT, ExportKind::Memory, 0).export(TURN_EXPORT, ExportKind::Func, 0);
    let (mut turn, slow_function) = (Function::new([]), build_slow_function());
    turn.instructions().i64_const(variant.cast_signed()).drop().loop_(BlockType::Empty).br(0).end().end();
    let (mut functions, mut code) = (FunctionSection::new(), CodeSection::new());
    for index in 0..=function_count {
        functions.function(0);
        code.function(if index == 0 { &turn } else { &slow_function });
    }
    let mut module = Module::new();
    module.section(&types).section(&functions).section(&memories).section(&exports).section(&code);
    module.finish()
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
