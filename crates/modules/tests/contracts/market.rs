//! A harness with one account, and typed calls of the system contracts.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use kenvat_harness::{Harness, HarnessOptions, PendingCall, SpawnOptions, SpawnedVat, create_own_handle};
use kenvat_interface::{
    Amount, AuditReport, Data, Decode, DecodeOwned, Handle, ItemRange, LedgerOptions, NoArguments, OfferView, Outcome,
    Page, Receipt, Result, Status, Supply, Terms,
};
use kenvat_kernel::restore::{build_final_batch, read_last_serial};
use kenvat_protocol::TokenHash;
use kenvat_protocol::cluster::AdminToken;
use kenvat_test_market::{HarnessClient, run_audit};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub const FIXTURE: &[u8] = kenvat_modules::SDK_FIXTURE;
/// The test itself as an agent.
pub const TEST_AGENT: Handle = create_own_handle(1);
pub const UNITS: Supply = Supply::Units(1000);
pub const ITEMS: Supply = Supply::Items(ItemRange { first: 0, last: u64::MAX });
pub const OFFER_TIMEOUT: Duration = Duration::from_secs(100);

pub struct Market {
    harness: Harness,
    pub home: Handle,
    last_offer_key: u64,
}

pub type Ledger = kenvat_test_market::Ledger<Handle>;

/// An offer that the test has made.
#[derive(Clone, Copy)]
pub struct MadeOffer {
    pub purse: Handle,
    pub key: u64,
    pub call: PendingCall,
}

/// An offer that [`TEST_AGENT`] has received.
pub struct OpenOffer {
    pub made: MadeOffer,
    pub escrow: Handle,
    pub view: OfferView,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct EscrowLocation {
    inspection: Handle,
}

impl Deref for Market {
    type Target = Harness;

    fn deref(&self) -> &Harness {
        &self.harness
    }
}

impl DerefMut for Market {
    fn deref_mut(&mut self) -> &mut Harness {
        &mut self.harness
    }
}

pub fn create_terms(give: impl Into<Amount>, want: impl Into<Amount>) -> Terms {
    Terms::new(give, want).with_timeout(OFFER_TIMEOUT)
}

pub fn create_payout_receipt(amount: impl Into<Amount>) -> Receipt {
    Receipt { outcome: Outcome::Paid, amount: amount.into(), change: None, reason: None, purse: None, settlement: None }
}

/// Removes the settlement of a paid receipt, since its number depends on the schedule.
pub fn remove_settlement(receipt: Receipt) -> Receipt {
    Receipt { settlement: receipt.settlement.filter(|_| receipt.outcome != Outcome::Paid), ..receipt }
}

pub fn create_refund_receipt(amount: impl Into<Amount>, reason: &str) -> Receipt {
    Receipt { outcome: Outcome::Refunded, reason: Some(reason.into()), ..create_payout_receipt(amount) }
}

#[track_caller]
pub fn assert_error<T: Debug>(result: Result<T>, expected_status: Status, expected_text: &str) {
    let error = result.expect_err("the call must fail");
    assert!(error.status() == expected_status && error.message().contains(expected_text), "{error:?}");
}

impl Default for Market {
    fn default() -> Self {
        Self::new(HarnessOptions::default())
    }
}

impl Market {
    pub fn new(options: HarnessOptions) -> Self {
        let mut harness = Harness::new(options);
        Self { home: harness.create_account("alice"), harness, last_offer_key: 0 }
    }

    /// Does to every shard what a restore does, and opens the home again. All other references of the test end.
    pub fn restore_all_shards(&mut self) {
        self.run_until_idle();
        let cluster = self.harness.cluster();
        cluster.shard_ids().for_each(|shard| cluster.stop_shard(shard));
        self.restore_stopped_shards();
    }

    /// Like [`Self::restore_all_shards`], from the states of the stopped shards.
    pub fn restore_stopped_shards(&mut self) {
        let cluster = self.harness.cluster();
        let shards = Vec::from_iter(cluster.shard_ids());
        let serials = Vec::from_iter(shards.iter().map(|&shard| read_last_serial(cluster.get_state(shard)).unwrap()));
        for shard in shards {
            let mut rng = ChaCha8Rng::seed_from_u64(shard.0.into());
            let batch = build_final_batch(shard, Some(&serials), cluster.get_state(shard), &mut rng).unwrap();
            cluster.get_state(shard).apply_batch(&batch.into_bytes()).unwrap();
            cluster.start_shard(shard);
        }
        let admin_token = AdminToken { generation: 1, hash: TokenHash::from_secret(&cluster.admin_token().secret) };
        cluster.set_admin_token(admin_token);
        let token = self.harness.cluster().admin_token();
        let administration = self.open_session(token).unwrap();
        let token = self.request_token(administration, "rotate_token", &"alice").unwrap();
        self.home = self.open_session(token).unwrap();
    }

    /// Calls a method that has no arguments and must succeed.
    #[track_caller]
    pub fn query<T: DecodeOwned>(&mut self, target: Handle, method: &str) -> T {
        self.call(target, method, &NoArguments).unwrap()
    }

    pub fn list_entries<T: DecodeOwned>(&mut self, target: Handle, method: &str) -> Vec<T> {
        let mut page = Page { entries: Vec::new(), next: Some(0) };
        while let Some(cursor) = page.next {
            let next_page: Page<T> = self.call(target, method, &(cursor,)).unwrap();
            page.entries.extend(next_page.entries);
            page.next = next_page.next;
        }
        page.entries
    }

    /// Returns the entries of all pages of `recover_purses`.
    pub fn recover_purses(&mut self, home: Handle, ledger: Handle) -> Vec<Handle> {
        let mut page: Page<Handle> = self.call(home, "recover_purses", &(ledger,)).unwrap();
        while let Some(cursor) = page.next {
            let next_page: Page<Handle> = self.call(home, "recover_purses", &(ledger, cursor)).unwrap();
            page.entries.extend(next_page.entries);
            page.next = next_page.next;
        }
        page.entries
    }

    pub fn spawn_example(&mut self, module: &[u8]) -> SpawnedVat {
        self.harness.spawn(self.home, module, &NoArguments).unwrap()
    }

    pub fn spawn_fixture(&mut self) -> SpawnedVat {
        let options = SpawnOptions { is_upgradable: true, ..SpawnOptions::default() };
        self.harness.spawn_with_options(self.home, FIXTURE, &(0,), options).unwrap()
    }

    /// Returns an agent that accepts every offer and decides none. It has the same escrow as `other_agent`.
    pub fn spawn_idle_agent(&mut self, other_agent: Handle) -> Handle {
        let options = SpawnOptions { shard: Some(self.get_vat_id(other_agent).shard()), ..SpawnOptions::default() };
        self.harness.spawn_with_options(self.home, FIXTURE, &(0,), options).unwrap().root
    }

    pub fn set_quota(&mut self, account_name: &str, quota_name: &str, limit: u64) {
        let (administration, quotas) = (self.administration(), BTreeMap::from([(quota_name, limit)]));
        self.call::<BTreeMap<String, u64>>(administration, "set_quotas", &(account_name, quotas)).unwrap();
    }

    pub fn open_ledger(&mut self, supply: Supply) -> Ledger {
        self.open_ledger_with_policy(supply, None)
    }

    pub fn open_ledger_with_policy(&mut self, supply: Supply, policy: Option<Handle>) -> Ledger {
        self.open_ledger_with_options(&LedgerOptions { policy, ..LedgerOptions::new("test", supply) })
    }

    pub fn open_partitioned_ledger(&mut self, partition_count: u32, policy: Option<Handle>) -> Ledger {
        let options = LedgerOptions::new("test", UNITS).with_partition_count(partition_count);
        self.open_ledger_with_options(&LedgerOptions { policy, ..options })
    }

    pub fn open_ledger_with_options(&mut self, options: &LedgerOptions) -> Ledger {
        self.as_client().open_ledger(options).unwrap()
    }

    pub fn as_client(&mut self) -> HarnessClient<'_> {
        HarnessClient { harness: &mut self.harness, home: self.home }
    }

    #[track_caller]
    pub fn open_purse(&mut self, ledger: Ledger, amount: impl Into<Amount>) -> Handle {
        self.call(ledger.treasury, "withdraw", &(amount.into(),)).unwrap()
    }

    pub fn open_purses(&mut self, ledger: Ledger, amounts: impl IntoIterator<Item = Amount>) -> Vec<Handle> {
        let mut purses = Vec::new();
        for chunk in Vec::from_iter(amounts).chunks(500) {
            let calls =
                Vec::from_iter(chunk.iter().map(|amount| self.start_call(ledger.treasury, "withdraw", &(amount,))));
            purses.extend(calls.into_iter().map(|call| self.wait_for_reply::<Handle>(call).unwrap()));
        }
        purses
    }

    pub fn transfer(&mut self, source: Handle, destination: Handle, amount: impl Into<Amount>) -> Result {
        self.call(source, "transfer", &(destination, amount.into()))
    }

    #[track_caller]
    pub fn assert_balance(&mut self, purse: Handle, expected: impl Into<Amount>) {
        assert_eq!(self.query::<Amount>(purse, "get_balance"), expected.into());
    }

    pub fn make_offer(&mut self, purse: Handle, agent: Handle, destination: Handle, terms: Terms) -> MadeOffer {
        self.last_offer_key += 1;
        let key = self.last_offer_key;
        MadeOffer { purse, key, call: self.start_call(purse, "make_offer", &(key, agent, destination, terms)) }
    }

    /// Makes an offer to [`TEST_AGENT`] and waits until it arrives there.
    pub fn open_offer(&mut self, purse: Handle, destination: Handle, terms: Terms) -> OpenOffer {
        let made = self.make_offer(purse, TEST_AGENT, destination, terms);
        self.receive_offer(made)
    }

    /// Waits until [`TEST_AGENT`] gets its next offer, which must be `made`.
    pub fn receive_offer(&mut self, made: MadeOffer) -> OpenOffer {
        let message = self.wait_until("the offer arrives", |harness| {
            std::iter::from_fn(|| harness.poll_message(made.purse)).find(|message| message.method.ends_with("_offer"))
        });
        let (escrow, view, _): (Handle, OfferView, Data) = message.arguments.decode().unwrap();
        OpenOffer { made, escrow, view }
    }

    pub fn cancel_offer(&mut self, offer: MadeOffer) -> Result {
        let call = self.start_urgent_call(offer.purse, "cancel_offer", &(offer.key,));
        self.wait_for_reply(call)
    }

    pub fn wait_for_receipt(&mut self, offer: MadeOffer) -> Result<Receipt> {
        self.wait_for_reply(offer.call).map(remove_settlement)
    }

    /// Returns the operator's facet of the escrow that serves the vat of `agent`.
    pub fn get_escrow_inspection(&mut self, agent: Handle) -> Handle {
        let (administration, shard) = (self.administration(), self.get_vat_id(agent).shard());
        self.call::<EscrowLocation>(administration, "get_escrow", &(shard.0,)).unwrap().inspection
    }

    /// Runs an audit to its end, and checks that the ledger is balanced.
    #[track_caller]
    pub fn audit_ledger(&mut self, ledger: Ledger) -> AuditReport {
        let report = run_audit(&mut self.harness, ledger).unwrap();
        assert!(report.is_balanced, "unbalanced: {report:?}");
        report
    }

    fn sum_optional_metric(&mut self, name: &str) -> u64 {
        self.cluster().get_statuses().filter_map(|status| status.metrics.get(name).copied()).sum()
    }

    /// Returns the fuel of all turns and of the ledger.
    pub fn sum_fuel(&mut self) -> u64 {
        self.cluster().sum_metric("fuel_total") + self.sum_optional_metric("ledger_fuel_total")
    }

    #[track_caller]
    pub fn assert_no_turn_failed(&mut self) {
        assert!(self.cluster().sum_metric("turns_total") + self.sum_optional_metric("ledger_messages_total") > 0);
        assert!(self.cluster().get_statuses().all(|status| status.alarms.is_empty()));
        assert_eq!(self.cluster().sum_metric("failed_turns_total"), 0);
    }
}
