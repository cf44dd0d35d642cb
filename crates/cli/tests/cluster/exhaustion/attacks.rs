//! The ways in which an account can make nodes store or load much. Refusals are expected, and ignored.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use kenvat_client::interface::{ByteString, LedgerOptions, NoArguments, Supply};
use kenvat_client::objects::{Code, Home, SpawnOptions, SpawnedVat, UpgradeOptions};
use kenvat_client::{Reference, Session, Token};
use kenvat_modules::HOSTILE;

use crate::fixture::{Fixture, connect_client, create_account, open_administration};

const LARGE_BYTES: usize = 1_000_000;
const SHARD_COUNT: usize = 6;

#[derive(Clone, Copy, Debug)]
pub enum Attack {
    LargeRepliesToSessions,
    SmallRepliesToSessions,
    RepliesToSuspendedContracts,
    ReservedHeaps,
    BusyLargeHeaps,
    GrowingHeaps,
    References,
    Timers,
    Logs,
    LargeModules,
    SpreadUploads,
    StartArguments,
    EndlessUpgrades,
    Ledgers,
    Sessions,
    Connections,
}

pub const ALL_ATTACKS: [Attack; 16] = [
    Attack::LargeRepliesToSessions,
    Attack::SmallRepliesToSessions,
    Attack::RepliesToSuspendedContracts,
    Attack::ReservedHeaps,
    Attack::BusyLargeHeaps,
    Attack::GrowingHeaps,
    Attack::References,
    Attack::Timers,
    Attack::Logs,
    Attack::LargeModules,
    Attack::SpreadUploads,
    Attack::StartArguments,
    Attack::EndlessUpgrades,
    Attack::Ledgers,
    Attack::Sessions,
    Attack::Connections,
];

/// Returns the instructions of syscall `code`. Each argument is an `i64` expression.
fn build_syscall(code: u32, arguments: &[&str]) -> String {
    let stores =
        arguments.iter().enumerate().map(|(index, value)| format!("(i64.store (i32.const {}) {value})", index * 8));
    format!("{} (drop (call $syscall (i32.const {code}) (i32.const 0)))", String::from_iter(stores))
}

/// Grows the heap by `page_count` until it has nearly 256 MiB.
fn build_growth(page_count: u32) -> String {
    format!(
        "(if (i32.lt_u (memory.size) (i32.const {})) (then (drop (memory.grow (i32.const {page_count})))))",
        4096 - page_count
    )
}

/// Repeats `instructions`, each time with a new `$count`.
fn build_loop(repeat_count: u32, instructions: &str) -> String {
    format!(
        "(loop {instructions} (global.set $count (i64.add (global.get $count) (i64.const 1)))
            (br_if 0 (i32.wrap_i64 (i64.rem_u (global.get $count) (i64.const {repeat_count})))))"
    )
}

/// Returns a module that runs `instructions` in every turn, and always has a due timer.
fn build_busy_module(instructions: &str, data: &str) -> Result<Vec<u8>> {
    let set_timer = build_syscall(5, &["(i64.const 0)", "(i64.const 1)"]);
    Ok(wat::parse_str(format!(
        r#"(module (import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
            (memory (export "memory") {}) (global $count (mut i64) (i64.const 0)) (data (i32.const 65536) "{data}")
            (func (export "kenvat_turn") (param i32) {instructions} {set_timer}))"#,
        2 + data.len() / 65536
    ))?)
}

/// Runs `step` with `0..count`, of which `concurrency` are in progress at once.
async fn repeat_step<T>(count: usize, concurrency: usize, step: impl AsyncFn(usize) -> Result<T>) {
    let run_step = async |index| {
        if step(index).await.is_err() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    stream::iter(0..count).for_each_concurrent(concurrency, run_step).await;
}

pub struct Attacker<'a> {
    fixture: &'a Fixture,
    home: Home,
    token: Token,
}

impl<'a> Attacker<'a> {
    pub async fn create(fixture: &'a Fixture) -> Result<Self> {
        let (home, token) = create_account(&fixture.cluster, &connect_client(&fixture.cluster)?, "attacker").await?;
        Ok(Self { fixture, home, token })
    }

    /// Runs `attacks` concurrently, and never returns, since the vats that they have started continue.
    pub async fn run_attacks(&self, attacks: &[Attack]) -> Result<()> {
        join_all(attacks.iter().map(|&attack| self.run_attack(attack))).await;
        std::future::pending().await
    }

    async fn run_attack(&self, attack: Attack) -> Result<()> {
        let get_count = "(global.get $count)";
        match attack {
            Attack::LargeRepliesToSessions => self.fill_sessions(10_000, LARGE_BYTES).await,
            Attack::SmallRepliesToSessions => self.fill_sessions(400_000, 500).await,
            Attack::RepliesToSuspendedContracts => self.fill_inboxes().await,
            Attack::ReservedHeaps => self.fill_reserved_heaps().await,
            Attack::BusyLargeHeaps => self.spawn_busy_vats(200, &build_growth(500), "").await?,
            Attack::GrowingHeaps => self.spawn_busy_vats(600, &build_growth(8), "").await?,
            Attack::References => {
                let methods = Vec::from_iter((0..32).map(|index| format!("{index:064}"))).join(",");
                let words = [2, 0, 65536, methods.len(), 0].map(|word| format!("(i64.const {word})"));
                let attenuate = build_syscall(10, &words.each_ref().map(String::as_str));
                self.spawn_busy_vats(60, &build_loop(25, &attenuate), &methods).await?;
            }
            Attack::Timers => {
                let set_timer = build_syscall(5, &[get_count, "(i64.const 0x7000000000000000)"]);
                self.spawn_busy_vats(1_000, &build_loop(150, &set_timer), "").await?;
            }
            Attack::Logs => {
                let log = build_syscall(7, &["(i64.const 1)", "(i64.const 65536)", "(i64.const 1024)"]);
                self.spawn_busy_vats(20_000, &build_loop(30, &log), "").await?;
            }
            Attack::LargeModules => {
                let spawn = async |index| self.spawn_vat(Code::Inline(&build_large_module(index)?), index).await;
                repeat_step(10_000, SHARD_COUNT, spawn).await;
            }
            Attack::SpreadUploads => repeat_step(10_000, 2, async |index| self.spread_upload(index).await).await,
            Attack::StartArguments => self.queue_start_arguments().await?,
            Attack::EndlessUpgrades => self.start_endless_upgrades().await?,
            Attack::Ledgers => {
                let options = LedgerOptions::new("attack", Supply::Units(1));
                repeat_step(1_000_000, 200, async |_| Ok(self.home.create_ledger(&options).await?)).await;
            }
            Attack::Sessions => {
                let methods = Vec::from_iter((0..32).map(|index| format!("{index:064}")));
                let token = self.home.create_token(&self.home.0.attenuate(Some(methods), None).await?, None).await?;
                let client = connect_client(&self.fixture.cluster)?;
                repeat_step(200_000, 500, async |_| Ok(client.open_session(&token).await?)).await;
            }
            Attack::Connections => repeat_step(100_000, 200, async |_| self.send_large_request().await).await,
        }
        Ok(())
    }

    async fn spawn_vat(&self, code: Code<'_>, index: usize) -> Result<SpawnedVat> {
        let shard = Some((index % SHARD_COUNT) as u32 + 1);
        let upgradable = !matches!(code, Code::Inline(module) if module == HOSTILE);
        Ok(self.home.spawn(SpawnOptions { shard, upgradable, ..SpawnOptions::new(code) }).await?)
    }

    async fn spawn_busy_vats(&self, count: usize, instructions: &str, data: &str) -> Result<()> {
        let module = build_busy_module(instructions, data)?;
        repeat_step(count, 2_000, async |index| self.spawn_vat(Code::Inline(&module), index).await).await;
        Ok(())
    }

    async fn open_session(&self, token: &Token) -> Result<Session> {
        Ok(connect_client(&self.fixture.cluster)?.open_session(token).await?)
    }

    /// Has calls admitted from sessions that are then abandoned, and only afterwards answers them.
    async fn fill_sessions(&self, call_count: usize, reply_bytes: usize) {
        let fill_session = async |index| {
            let callee = self.spawn_vat(Code::Inline(HOSTILE), index).await?.root;
            let target = self.open_session(&self.home.create_token(&callee, None).await?).await?.root();
            for _ in 0..call_count / 2_000 {
                let _calls = [(); 2_000].map(|()| Box::new(target.call_typed::<()>("withhold_reply", &NoArguments)));
                _ = target.call_typed::<u64>("get_action_count", &NoArguments).await;
            }
            drop(target);
            answer_all_calls(&callee, reply_bytes).await
        };
        repeat_step(SHARD_COUNT, SHARD_COUNT, fill_session).await;
    }

    async fn fill_inboxes(&self) {
        let fill_inbox = async |index| {
            let caller = self.spawn_vat(Code::Inline(HOSTILE), index).await?.root;
            let callee = self.spawn_vat(Code::Inline(HOSTILE), index + 1).await?.root;
            for _ in 0..5 {
                caller.call_typed::<u64>("send_calls", &(&callee, 1_000)).await?;
            }
            let administration = open_administration(&self.fixture.cluster, &self.fixture.client).await?;
            administration.0.call_typed::<()>("suspend_vat", &(caller.vat().0,)).await?;
            answer_all_calls(&callee, LARGE_BYTES).await
        };
        repeat_step(SHARD_COUNT, SHARD_COUNT, fill_inbox).await;
    }

    /// Grows heaps while the disk is empty, and only afterwards writes to them.
    async fn fill_reserved_heaps(&self) {
        let reserve_heap = async |index| {
            let vat = self.spawn_vat(Code::Inline(HOSTILE), index).await?.root;
            vat.call_typed::<()>("reserve_buffer", &(30 << 20,)).await?;
            anyhow::Ok(vat)
        };
        let vats = join_all((0..120).map(reserve_heap)).await;
        join_all(vats.iter().flatten().map(
            async |vat| {
                while vat.call_typed::<u64>("fill_buffer", &NoArguments).await != Ok(0) {}
            },
        ))
        .await;
    }

    async fn spread_upload(&self, index: usize) -> Result<()> {
        let hash = self.home.upload(&ByteString(build_large_module(index)?)).await?;
        join_all((0..SHARD_COUNT).map(|index| self.spawn_vat(Code::Hash(&hash), index))).await;
        Ok(())
    }

    /// Spawns vats with large arguments faster than their endless first turns fail.
    async fn queue_start_arguments(&self) -> Result<()> {
        let (module, arguments) = (build_busy_module("(loop (br 0))", "")?, (ByteString(vec![1; LARGE_BYTES]),));
        let options =
            SpawnOptions { arguments: Some(&arguments), shard: Some(1), ..SpawnOptions::new(Code::Inline(&module)) };
        loop {
            let _spawn = self.home.spawn(options);
            _ = self.home.get_account().await;
        }
    }

    async fn start_endless_upgrades(&self) -> Result<()> {
        let old_module = build_busy_module(&build_syscall(13, &["(i64.const 0)"; 3]), "")?;
        let new_module = build_busy_module(&build_growth(500), "")?;
        let upgrade_vat = async |index| {
            let control = self.spawn_vat(Code::Inline(&old_module), index).await?.control;
            Ok(control.upgrade(UpgradeOptions { code: Code::Inline(&new_module) }).await?)
        };
        repeat_step(10_000, 100, upgrade_vat).await;
        Ok(())
    }

    async fn send_large_request(&self) -> Result<()> {
        let home = self.open_session(&self.token).await?.root();
        Ok(home.call_typed("upload", &(ByteString(vec![1; 8 << 20]),)).await?)
    }
}

/// Returns a distinct module of 4 MB for each `index`.
fn build_large_module(index: usize) -> Result<Vec<u8>> {
    build_busy_module("", &format!("{index:08}").repeat(500_000))
}

async fn answer_all_calls(callee: &Reference, reply_bytes: usize) -> Result<()> {
    let arguments = ((LARGE_BYTES / reply_bytes).min(500), reply_bytes);
    while callee.call_typed::<u64>("answer_calls", &arguments).await != Ok(0) {}
    Ok(())
}
