//! Exercises the SDK for the tests in `crates/modules`. It is also a policy that answers only when it is told to.
#![no_std]

extern crate alloc;

mod described;
mod pool;
mod probe;

use alloc::string::String;
use alloc::vec::Vec;
use core::sync::atomic::{AtomicBool, Ordering};
use core::time::Duration;

use kenvat::rights::{
    Agent, CloseReason, MintRef, Offer, OfferId, Placement, PolicyRequest, PurseRef, Receipt, RecoveryHomeRef, Terms,
};
use kenvat::{
    Attestation, CallSet, Contract, Data, Decode, Decoder, Encode, Exported, Forwarder, NoArguments, Reference, Reply,
};
use kenvat::{Response, Result, Shared, StateReader, StateWriter, Upgrade, ensure, format_error};

use crate::pool::Pool;
use crate::probe::{Probe, export_probe, import_probe};

#[kenvat::interface]
trait Account {
    fn add(&mut self, amount: u64) -> u64;
}

#[derive(Encode, Decode)]
struct Cell(u64);

#[kenvat::object(Account, Agent)]
impl Cell {}

/// Whether the state was imported.
static IS_UPGRADED: AtomicBool = AtomicBool::new(false);

/// An integer before an upgrade, and text after it.
struct OfferData;

impl<'a> Decode<'a> for OfferData {
    fn decode(decoder: &mut Decoder<'a>) -> Result<Self> {
        match IS_UPGRADED.load(Ordering::Relaxed) {
            true => decoder.read::<&str>().map(|_| Self),
            false => decoder.read::<u64>().map(|_| Self),
        }
    }
}

impl Agent for Cell {
    type Data = OfferData;

    fn handle_offer(&mut self, _: Offer, _: OfferData) {}

    fn handle_offer_closed(&mut self, offer_id: OfferId, _: CloseReason, _: OfferData) {
        kenvat::log!("offer {offer_id} is closed");
    }
}

impl Account for Cell {
    fn add(&mut self, amount: u64) -> u64 {
        self.0 += amount;
        self.0
    }
}

#[derive(Encode, Decode)]
struct Link {
    index: u64,
    next: Option<Exported<Link>>,
}

#[kenvat::object]
impl Link {
    /// Returns the next link of the ring, after its index.
    pub fn get_next(&self) -> Option<(u64, Exported<Link>)> {
        self.next.clone().map(|next| (next.clone().borrow().index, next))
    }

    pub fn retire(&self) {
        kenvat::retire_object(kenvat::get_target_object());
    }
}

#[derive(Encode, Decode)]
struct Fixture {
    total: u64,
    ring: Option<Exported<Link>>,
    probe: Option<Exported<Probe>>,
    pool: Option<Exported<Pool>>,
    policy_requests: Vec<(PolicyRequest, Reply)>,
}

/// The total that makes `import_state` fail.
const UNIMPORTABLE_TOTAL: u64 = 13;
/// The import of this total spawns a task.
const SPAWNING_TOTAL: u64 = 1717;
/// The import of this total spawns a task that panics, and then that one.
const FAILING_TASK_TOTAL: u64 = 1718;
/// The import of this total spawns as many tasks in one turn. The first 100 panic, and the last logs how many have run.
const MANY_TASKS_TOTAL: u64 = 6000;

impl Account for Fixture {
    fn add(&mut self, amount: u64) -> u64 {
        self.total += amount;
        self.total
    }
}

#[kenvat::object(Account)]
impl Fixture {
    pub fn add_then_panic(&mut self, amount: u64) {
        panic!("the total became {}", self.add(amount));
    }

    pub fn add_then_fail(&mut self, amount: u64) -> Result {
        Err(format_error!(Overloaded, "the total became {}", self.add(amount)))
    }

    pub fn add_with_long_reply(&mut self, amount: u64, reply_bytes: u32) -> String {
        self.add(amount);
        "x".repeat(reply_bytes as usize)
    }

    /// Adds `amount` to `target` after `delay_ms`, and then adds the result to this vat's total.
    pub async fn relay_add(this: Shared<Self>, target: AccountRef, amount: u64, delay_ms: u64) -> Result<u64> {
        kenvat::sleep(Duration::from_millis(delay_ms)).await?;
        let target_total = target.add(amount).await?;
        Ok(this.borrow_mut().add(target_total))
    }

    pub async fn panic_after_await(this: Shared<Self>, target: Option<AccountRef>) -> Result {
        match target {
            Some(target) => _ = target.add(1).await?,
            None => kenvat::sleep(Duration::from_millis(1)).await?,
        }
        this.borrow_mut().add_then_panic(100);
        Ok(())
    }

    /// Calls `relay_add` on `target`, and returns null if that takes longer than `timeout_ms`.
    pub async fn add_with_timeout(
        _this: Shared<Self>,
        target: Reference,
        delay_ms: u64,
        timeout_ms: u64,
    ) -> Result<Option<u64>> {
        let request = target.create_request("relay_add", (&target, 1, delay_ms));
        kenvat::with_timeout(Duration::from_millis(timeout_ms), request).await?.transpose()
    }

    pub async fn add_to_all(_this: Shared<Self>, targets: Vec<AccountRef>, amount: u64) -> Result<Vec<u64>> {
        let (mut calls, mut totals) = (CallSet::default(), alloc::vec![0; targets.len()]);
        for target in &targets {
            calls.start_call(target.add(amount))?;
        }
        while let Some((index, total)) = calls.receive_result().await {
            totals[index] = total?;
        }
        Ok(totals)
    }

    pub fn create_cell(&self, total: u64) -> Exported<Cell> {
        Exported::new(Cell(total))
    }

    pub fn retire_cell(&self, cell: Exported<Cell>) -> u64 {
        cell.retire();
        cell.borrow().0
    }

    /// Creates links that each hold the one with the previous index, in a cycle. Returns the last.
    pub fn create_ring(&mut self, link_count: u64) -> Exported<Link> {
        let first = Exported::new(Link { index: 0, next: None });
        let last = (1..link_count).fold(first.clone(), |next, index| Exported::new(Link { index, next: Some(next) }));
        first.borrow_mut().next = Some(last.clone());
        self.ring.insert(last).clone()
    }

    pub fn create_probe(&mut self) -> Exported<Probe> {
        self.probe.insert(Exported::new(Probe::default())).clone()
    }

    /// With `terms`, the pool sells from a standing offer that has the key `stock`.
    pub async fn create_pool(
        this: Shared<Self>,
        stock: PurseRef,
        proceeds: PurseRef,
        terms: Option<Terms>,
    ) -> Result<Exported<Pool>> {
        let pool = Exported::new(Pool::open(stock, proceeds, terms).await?);
        Ok(this.borrow_mut().pool.insert(pool).clone())
    }

    pub fn create_forwarder(&self, target: Reference) -> Exported<Forwarder> {
        Forwarder::export(target)
    }

    pub fn revoke_forwarder(&self, forwarder: Exported<Forwarder>) {
        forwarder.retire();
    }

    pub fn restrict_reference(&self, target: Reference, methods: Vec<&str>, expiry_us: u64) -> Result<Reference> {
        target.clone().restrict_methods(&methods)?.restrict_expiry(expiry_us)
    }

    pub async fn attest_reference(_this: Shared<Self>, target: Reference) -> Result<(u64, String, bool)> {
        let Attestation { code_hash, is_upgradable, .. } = target.attest_code().await?;
        Ok((target.get_vat(), code_hash, is_upgradable))
    }

    pub async fn fail_before_await(_this: Shared<Self>) -> Result {
        Err(format_error!("the method has failed at once"))
    }

    /// Makes this an agent that decides nothing.
    pub fn handle_offer(&self, _escrow: Reference, _offer: kenvat::rights::OfferView, _data: Data) {}

    pub fn abandon_call(&self, _reply: &mut Reply) {}

    pub fn send_one_way(&self, target: Reference, method: &str, count: u32) -> Result {
        (0..count).try_for_each(|_| target.create_request::<_, ()>(method, NoArguments).send())
    }

    /// Adds 1 to `target` in up to `count` one-way calls, and returns how many were accepted.
    pub fn send_increments(&self, target: AccountRef, count: usize) -> usize {
        (0..count).map_while(|_| target.add(1).send().ok()).count()
    }

    /// Has `relay` add 1 to `target`, in `count` one-way calls.
    pub fn send_relayed_increments(&self, relay: Reference, target: Reference, count: usize) -> Result {
        (0..count).try_for_each(|_| relay.create_request::<_, u64>("add_and_double", (&target, 1)).send())
    }

    /// Makes `count` offers of one unit, and ignores their receipts.
    pub fn make_offers(&self, purse: PurseRef, agent: Reference, first_key: u64, count: u64) -> Result {
        let terms = Terms::new(1, 1).with_timeout(Duration::from_secs(30 * 24 * 3600));
        (first_key..first_key + count).try_for_each(|key| purse.make_offer(key, &agent, &purse, &terms).send())
    }

    /// Calls every method that takes an idempotency key, and returns the new purse and the receipt of its offer.
    pub async fn use_keys(_this: Shared<Self>, mint: MintRef, agent: Reference) -> Result<(PurseRef, Receipt)> {
        let treasury = mint.get_treasury().await?;
        let purse = treasury.withdraw_once("purse".into(), 100, None).await?;
        purse.transfer_once("transfer".into(), &treasury, 20, None).await?;
        mint.issue_once("issue".into(), &purse, 4, None).await?;
        mint.redeem_once("redeem".into(), &purse, 1).await?;
        let terms = Terms::new(5, 1).with_timeout(Duration::from_secs(1));
        purse.submit_offer("offer".into(), &agent, &purse, &terms).await?;
        let receipt = purse.wait_for_receipt("offer".into()).await?;
        Ok((purse, receipt))
    }

    /// Sends every request that has optional arguments. Returns purses near `neighbor` and at index 1, and a facet of the first.
    pub async fn use_request_builders(
        _this: Shared<Self>,
        mint: MintRef,
        neighbor: Reference,
    ) -> Result<(PurseRef, PurseRef, PurseRef)> {
        mint.set_policy_exempt(true).await?;
        let treasury = mint.get_treasury().await?;
        let near_purse = treasury.withdraw_to(Some("purse".into()), 100, Placement::Near(&neighbor)).await?;
        let spread_purse = treasury.get_ledger().await?.create_purse_at(Placement::Spread(1)).await?;
        mint.issue_with_memo(Some("issue".into()), &near_purse, 4, None, "top-up").await?;
        mint.redeem_with_memo(Some("redeem".into()), &near_purse, 1, "payout").await?;
        mint.issue_with_memo(None, &spread_purse, 2, None, "bonus").await?;
        let facet = near_purse.create_spending_facet_with_terms(7, Some(60_000_000), Some("carol")).await?;
        Ok((near_purse, spread_purse, facet))
    }

    /// Revokes `purse` and the mint of its ledger, and returns their replacements.
    pub async fn replace_references(
        _this: Shared<Self>,
        home: RecoveryHomeRef,
        purse: PurseRef,
    ) -> Result<(MintRef, PurseRef)> {
        home.revoke_mint(purse.get_vat()).await?;
        Ok((home.recover_mint(purse.get_vat()).await?, home.revoke_purse(&purse).await?))
    }

    /// Adds `amount` to `target`, and answers with twice the result. It panics if the result is zero.
    pub fn add_and_double(&self, target: AccountRef, amount: u64, reply: &mut Reply<u64>) -> Result {
        target.add(amount).relay(reply)
    }

    /// Replaces `count` values with alignment 16 a hundred times, beside as many bytes with alignment 1.
    pub fn use_aligned_buffers(&self, count: usize) {
        let create_bytes = |size| core::hint::black_box(alloc::vec![2_u8; size]);
        // The blocks that this frees have both kinds of address.
        drop([16 * count, 168, 16 * count].map(create_bytes));
        let mut values = Vec::new();
        for round in 0..100 {
            let bytes = create_bytes(16 * count);
            values = core::hint::black_box(alloc::vec![round as u128; count]);
            assert!(values.as_ptr().is_aligned() && bytes[0] == 2 && bytes[16 * count - 1] == 2);
        }
        assert!(values.iter().all(|&value| value == 99));
    }

    pub fn exhaust_heap(&self) -> usize {
        core::hint::black_box(Vec::<u8>::with_capacity(isize::MAX as usize)).capacity()
    }

    pub fn approve(&mut self, request: PolicyRequest, reply: &mut Reply) {
        self.policy_requests.push((request, reply.take()));
    }

    pub fn list_policy_requests(&self) -> Vec<&PolicyRequest> {
        self.policy_requests.iter().map(|(request, _)| request).collect()
    }

    /// Approves request `index`, or vetoes it with `veto_reason`.
    pub fn answer_policy_request(&mut self, index: usize, veto_reason: Option<&str>) {
        self.policy_requests[index].1.send_result(veto_reason.map_or(Ok(()), |reason| Err(reason.into())));
    }
}

impl Contract for Fixture {
    type Arguments = (Option<u64>,);

    fn start((total,): Self::Arguments) -> Result<Self> {
        let total = total.unwrap_or(0);
        ensure!(total < 1000, "total {total} is too large");
        Ok(Self { total, ring: None, probe: None, pool: None, policy_requests: Vec::new() })
    }

    fn handle_relayed_reply(&mut self, response: Response<'_>, reply: Reply) {
        let result = response.decode::<u64>();
        assert!(result != Ok(0), "the result is zero");
        reply.cast().send_result(result.map(|total| 2 * total));
    }
}

impl Upgrade for Fixture {
    async fn export_state(&self, writer: &mut StateWriter) {
        writer.write_objects::<Cell>().await;
        writer.write_record(self).await;
        if self.ring.is_some() {
            writer.write_objects::<Link>().await;
        }
        if self.pool.is_some() {
            writer.write_objects::<Pool>().await;
        }
        if let Some(probe) = &self.probe {
            export_probe(probe.take(), writer).await;
        }
    }

    async fn import_state(reader: &mut StateReader) -> Result<Self> {
        IS_UPGRADED.store(true, Ordering::Relaxed);
        reader.read_objects::<Cell>().await?;
        let fixture: Self = reader.read_record().await?;
        ensure!(fixture.total != UNIMPORTABLE_TOTAL, "cannot import total {UNIMPORTABLE_TOTAL}");
        if fixture.ring.is_some() {
            reader.read_objects::<Link>().await?;
        }
        if fixture.pool.is_some() {
            reader.read_objects::<Pool>().await?;
        }
        if let Some(probe) = &fixture.probe {
            let state = import_probe(reader).await?;
            probe.replace(state);
        }
        if fixture.total == FAILING_TASK_TOTAL {
            kenvat::spawn(async { panic!("the import's first task has failed") });
        }
        if [SPAWNING_TOTAL, FAILING_TASK_TOTAL].contains(&fixture.total) {
            kenvat::spawn(async { kenvat::log!("the import's task has run") });
        }
        if fixture.total == MANY_TASKS_TOTAL {
            let finished_count = Shared::<u64>::default();
            for index in 0..MANY_TASKS_TOTAL {
                let finished_count = finished_count.clone();
                kenvat::spawn(async move {
                    assert!(index >= 100, "task {index} of the import has failed");
                    *finished_count.borrow_mut() += 1;
                    if index == MANY_TASKS_TOTAL - 1 {
                        kenvat::log!("{} tasks have run", finished_count.borrow());
                    }
                });
            }
        }
        Ok(fixture)
    }
}

kenvat::export_contract!(Fixture: Upgrade);
