//! Calls a vat's code once, on the worker or in a job.

use std::time::Duration;

use kenvat_protocol::message::ShardTime;
use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{AccountId, VatId};
use kenvat_sandbox::{Executor, Host, TurnFailure, TurnLimits, TurnOutcome};
use kenvat_shard_state::cost::FUEL_PER_NANOSECOND;
use kenvat_shard_state::{Accounts, MessageSink, StateOverlay};

use super::crash_defense::{Activity, ActivityRecorder};
use super::input::Input;
use super::syscalls::{MESSAGE_FUEL, RandomSource, TurnEffects, TurnHost, create_disk_failure, get_forwarding_fuel};
use super::turn::TURN_OVERHEAD_FUEL;
use super::turn_budget::SyscallMeter;
use crate::residency::instance::Instance;

/// An instruction takes up to this many times as long on the interpreter.
const INTERPRETER_FACTOR: u64 = 10;

pub struct GuestCall {
    pub vat: VatId,
    /// The account that is charged for the turn.
    pub account: AccountId,
    pub time: ShardTime,
    pub timer_offset_us: u64,
    pub steady_time_us: u64,
    pub id_epoch: u32,
    pub pending_call_count: u64,
    pub limits: TurnLimits,
    pub max_syscall_fuel: Option<u64>,
    pub read_cpu_time: Option<fn() -> Duration>,
    pub record_activity: Option<ActivityRecorder>,
}

/// What a turn can use outside its vat.
pub struct GuestEnvironment<'a> {
    pub executor: &'a mut Executor,
    pub effects: &'a mut TurnEffects,
    pub accounts: &'a mut Accounts,
    pub state: &'a mut dyn StateReader,
    pub overlay: Option<&'a StateOverlay>,
    pub random_source: RandomSource<'a>,
    pub sink: &'a mut dyn MessageSink,
}

pub struct TimedOutcome {
    pub turn: TurnOutcome,
    /// What the turn takes from its account's share.
    pub scheduling_fuel: u64,
    /// What it also takes from the account's rate, which would otherwise buy all of a worker's time on the interpreter.
    pub interpreter_fuel: u64,
}

impl GuestCall {
    /// A failure restores the heap. The caller must then undo the c-list and discard the effects.
    #[inline]
    pub fn run(
        &self,
        instance: &mut Instance,
        input: &Input,
        GuestEnvironment { executor, effects, accounts, state, overlay, random_source, sink }: GuestEnvironment,
    ) -> Result<TimedOutcome, StateError> {
        effects.begin_turn();
        let (heap, clist, timers) = instance.get_turn_state(input.kind);
        // A module can declare an initial memory that is larger than the quota.
        if heap.size_bytes() > self.limits.max_heap_bytes {
            let (requested_bytes, limit_bytes) = (heap.size_bytes(), self.limits.max_heap_bytes);
            let result = Err(TurnFailure::HeapLimitExceeded { requested_bytes, limit_bytes });
            return Ok(TimedOutcome {
                turn: TurnOutcome { fuel_used: 0, written_bytes: 0, result },
                scheduling_fuel: TURN_OVERHEAD_FUEL,
                interpreter_fuel: 0,
            });
        }
        let mut host = TurnHost {
            vat: self.vat,
            account: self.account,
            time: &self.time,
            timer_offset_us: self.timer_offset_us,
            steady_time_us: self.steady_time_us,
            id_epoch: self.id_epoch,
            input,
            initial_clist_weight: clist.weight(),
            clist,
            timers,
            timer_count: timers.map_or(0, |timers| timers.get_loaded_count() as u64),
            pending_call_count: self.pending_call_count,

            lowered_quota: None,
            overload_cause: None,
            effects,
            accounts,
            state,
            overlay,
            state_error: None,
            random_source,
            sink,
        };
        let get_cpu_time_ns = || self.read_cpu_time.map_or(0, |read_cpu_time| read_cpu_time().as_nanos() as u64);
        let start_ns = get_cpu_time_ns();
        host.import_references();
        let mut run_turn =
            |host: &mut dyn Host| executor.run_turn(heap, input.get_encoded_length() as u32, self.limits, host);
        let mut turn =
            Activity::from_turn(self.vat, input).run_recorded(self.record_activity, || match self.max_syscall_fuel {
                Some(max_fuel) => {
                    // Any message that a vat can receive, it can also pass on.
                    let max_fuel = max_fuel + get_forwarding_fuel(input);
                    run_turn(&mut SyscallMeter { host: &mut host, max_fuel, fuel_used: 0 })
                }
                None => run_turn(&mut host),
            });
        // A turn that ran out of the worker's fuel runs again as a job, which decides about it.
        if let (Err(failure), Some(quota)) = (&mut turn.result, host.lowered_quota)
            && !matches!(failure, TurnFailure::OutOfFuel { .. })
        {
            *failure = create_disk_failure(quota);
        }
        let cpu_fuel = get_cpu_time_ns().saturating_sub(start_ns) * FUEL_PER_NANOSECOND;
        let scheduling_fuel = (turn.fuel_used + TURN_OVERHEAD_FUEL).max(cpu_fuel);
        let instruction_fuel = turn.fuel_used.saturating_sub(host.effects.messages.len() as u64 * MESSAGE_FUEL);
        let is_counted = self.read_cpu_time.is_some() || !executor.was_last_turn_interpreted();
        let interpreter_fuel = if is_counted { 0 } else { (INTERPRETER_FACTOR - 1) * instruction_fuel };
        host.state_error.map_or(Ok(TimedOutcome { turn, scheduling_fuel, interpreter_fuel }), Err)
    }
}
