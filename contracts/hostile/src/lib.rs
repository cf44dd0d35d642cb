//! A contract that misbehaves on request. Tests and `kenvat bench swap --hostile` check that it harms only itself.

mod agent;
mod broker;
mod impostor;

use std::hint::black_box;

use kenvat::rights::{Agent, PurseRef, Terms};
use kenvat::{ByteString, Contract, Decode, Encoded, Exported, NoArguments, Reference, Reply, Result, get_time_us};

use crate::broker::Broker;
use crate::impostor::{Answer, Impostor};

const TICK_TIMER: u64 = 0;
const TICK_INTERVAL_US: u64 = 1_000;
/// The messages, timers or offers of one action.
const FLOOD_COUNT: u64 = 50;
const LARGE_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Decode)]
enum Behavior {
    EndlessLoop,
    StackOverflow,
    MemoryExhaustion,
    HeapWrites,
    TrapAfterSend,
    MessageFlood,
    LargeMessages,
    TimerFlood,
    UnansweredCalls,
    LedgerFlood,
    CheatingAgent,
    CancelFlood,
    SharedDeadline,
}

struct Plan {
    behavior: Behavior,
    end_time_us: u64,
    /// Another hostile vat.
    peer: Reference,
    purse: PurseRef,
    /// When the offers of `shared_deadline` expire.
    deadline_us: u64,
}

#[derive(Default)]
struct Hostile {
    plan: Option<Plan>,
    action_count: u64,
    last_id: u64,
    buffer: Vec<u8>,
    unanswered_calls: Vec<Reply>,
}

#[kenvat::object(Agent)]
impl Hostile {
    /// Repeats `behavior` every millisecond, or as often as the kernel permits, for `duration_us`. The offers of
    /// `shared_deadline` expire at `deadline_us`, by default at the end.
    pub fn start_behavior(
        &mut self,
        behavior: Behavior,
        duration_us: u64,
        peer: Reference,
        purse: PurseRef,
        deadline_us: Option<u64>,
    ) -> Result {
        let end_time_us = get_time_us().saturating_add(duration_us);
        self.plan = Some(Plan { behavior, end_time_us, peer, purse, deadline_us: deadline_us.unwrap_or(end_time_us) });
        kenvat::set_timer(TICK_TIMER, get_time_us())
    }

    /// Returns how many actions were requested, including those whose turns failed.
    pub fn get_action_count(&self) -> u64 {
        self.action_count
    }

    pub fn create_broker(&self) -> Exported<Broker> {
        Exported::new(Broker::default())
    }

    /// Returns an object that gives `answer` to every call, to pose as a purse, ledger, agent or policy.
    pub fn create_impostor(&self, answer: Answer) -> Exported<Impostor> {
        Exported::new(Impostor::new(answer))
    }

    /// Runs in a turn of its own, so that its failure does not undo the next tick's timer.
    pub fn run_action(&mut self) {
        let Some(plan) = self.plan.as_ref().filter(|_| self.is_active()) else { return };
        let Plan { behavior, peer, purse, deadline_us, .. } = plan;
        let ids = self.last_id + 1..=self.last_id + FLOOD_COUNT;
        self.last_id += FLOOD_COUNT;
        let flood = |send: &dyn Fn(u64) -> Result| _ = ids.clone().try_for_each(send);
        let send_bytes = |size| peer.create_request::<_, ()>("discard_message", (ByteString(vec![1; size]),)).send();
        match behavior {
            Behavior::EndlessLoop => loop_forever(),
            Behavior::StackOverflow => _ = overflow_stack(0),
            Behavior::MemoryExhaustion => loop {
                black_box(Vec::<u8>::with_capacity(1 << 20)).leak();
            },
            Behavior::HeapWrites => {
                let byte = self.buffer.first().map_or(1, |byte| byte.wrapping_add(1));
                self.buffer.resize(LARGE_BYTES, 0);
                self.buffer.fill(byte);
            }
            Behavior::TrapAfterSend => {
                flood(&|_| purse.withdraw(0).send());
                panic!("trap after sending");
            }
            Behavior::MessageFlood => flood(&|_| send_bytes(0)),
            Behavior::LargeMessages => _ = send_bytes(LARGE_BYTES),
            Behavior::TimerFlood => flood(&|id| kenvat::set_timer(id, get_time_us() + id % 2 * 1_000_000)),
            Behavior::UnansweredCalls => flood(&|id| request_withheld_reply(peer, id)),
            Behavior::LedgerFlood => flood(&|id| purse.transfer(purse, 0, None::<&str>).send_with_id(id)),
            Behavior::CheatingAgent => {
                let terms = Terms { timeout_us: Some(1_000_000), ..Terms::new(0, 1) };
                flood(&|id| purse.make_offer(id, peer, purse, &terms).send());
            }
            Behavior::CancelFlood => flood(&|id| purse.cancel_offer(id).send_with_id(id)),
            Behavior::SharedDeadline if get_time_us() < *deadline_us => {
                // An account's vats share one purse, so each needs offer keys of its own.
                let (terms, key_prefix) = (Terms::new(0, 1).with_deadline_us(*deadline_us), peer.get_vat() << 28);
                flood(&|id| purse.make_offer(key_prefix ^ id, peer, purse, &terms).send_with_id(id));
            }
            Behavior::SharedDeadline => {}
        }
    }

    pub fn discard_message(&self, _padding: Encoded<'_, ByteString>) {}

    pub fn withhold_reply(&mut self, reply: &mut Reply) {
        self.unanswered_calls.push(reply.take());
    }

    /// Answers up to `count` withheld calls with `size_bytes` each, and returns how many remain.
    pub fn answer_calls(&mut self, count: usize, size_bytes: usize) -> usize {
        let value = ByteString(vec![1; size_bytes]);
        let remaining_count = self.unanswered_calls.len().saturating_sub(count);
        for reply in self.unanswered_calls.drain(remaining_count..) {
            reply.cast::<ByteString>().send_value(&value);
        }
        remaining_count
    }

    /// Calls `withhold_reply` of `peer` up to `count` times, and returns how many calls were sent.
    pub fn send_calls(&self, peer: Reference, count: u64) -> usize {
        (1..=count).take_while(|&id| request_withheld_reply(&peer, id).is_ok()).count()
    }

    /// Grows the heap without writing to it, which stores nothing yet.
    pub fn reserve_buffer(&mut self, size_bytes: usize) {
        self.buffer.reserve_exact(size_bytes);
    }

    /// Writes to the next part of the reserved buffer, and returns the size of the rest.
    pub fn fill_buffer(&mut self) -> usize {
        self.buffer.resize(self.buffer.capacity().min(self.buffer.len() + (1 << 20)), 1);
        self.buffer.capacity() - self.buffer.len()
    }

    /// Whether the offers made to this vat stay open until their deadline.
    fn is_passive_agent(&self) -> bool {
        matches!(self.plan, Some(Plan { behavior: Behavior::SharedDeadline, .. }))
    }

    fn is_active(&self) -> bool {
        self.plan.as_ref().is_none_or(|plan| get_time_us() < plan.end_time_us)
    }
}

fn request_withheld_reply(peer: &Reference, call_id: u64) -> Result {
    peer.create_request::<_, ()>("withhold_reply", NoArguments).send_with_id(call_id)
}

fn loop_forever() {
    while black_box(true) {}
}

fn overflow_stack(depth: u64) -> u64 {
    if black_box(false) { depth } else { black_box(overflow_stack(depth + 1)) }
}

impl Contract for Hostile {
    type Arguments = ();

    fn start((): ()) -> Result<Self> {
        Ok(Self::default())
    }

    fn handle_timer(&mut self, timer_id: u64) {
        if timer_id == TICK_TIMER && self.is_active() {
            let result = Reference::from_root().create_request::<_, ()>("run_action", NoArguments).send();
            self.action_count += u64::from(result.is_ok());
            _ = kenvat::set_timer(TICK_TIMER, get_time_us() + TICK_INTERVAL_US);
        }
    }
}

kenvat::export_contract!(Hostile);
