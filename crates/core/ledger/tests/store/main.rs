//! Tests of the ledger's storage on a host in memory.

mod churn;
mod journal;
mod keys;
mod limits;
mod model;

use std::collections::VecDeque;

use bytes::Bytes;
use kenvat_interface::{Amount, Supply};
use kenvat_ledger::ids::{HoldKey, Owner, PurseKey};
use kenvat_ledger::store::{Hold, NewPurse, Store, StoreOptions};
use kenvat_protocol::state::WriteBatch;
use kenvat_protocol::{AccountId, BatchId, Role, ShardId, Status, VatId};
use kenvat_shard_state::testing::MemoryHost;
use kenvat_shard_state::{Failure, Host, Quotas, Refusal};

const SHARD: ShardId = ShardId(3);
const LEDGER: VatId = VatId::new(SHARD, Role::Ledger, 1);
const TREASURY: PurseKey = PurseKey::from_treasury(LEDGER);
const ACCOUNT: AccountId = AccountId(VatId::new(SHARD, Role::Account, 1).0);
const OWNER: Owner = Owner::from_account(ACCOUNT);
const NEW_PURSE: NewPurse =
    NewPurse { ledger: LEDGER, is_fungible: true, partition: 0, partition_count: 1, is_approved: true };

struct Fixture {
    store: Store,
    host: MemoryHost,
    options: StoreOptions,
    /// The store's own part of each batch whose commit it has not been told of. The state lacks it until then.
    uncommitted_batches: VecDeque<(BatchId, Bytes)>,
}

impl Fixture {
    fn new(options: StoreOptions, quotas: Quotas) -> Self {
        let mut host = MemoryHost::new(SHARD, 4, quotas);
        let store = Store::open(SHARD, options.clone(), &mut host.state).unwrap();
        Self { store, host, options, uncommitted_batches: VecDeque::new() }
    }

    fn with_ledger(supply: Supply, quotas: Quotas) -> Self {
        let mut fixture = Self::new(StoreOptions::default(), quotas);
        fixture.store.create_treasury(LEDGER, supply, ACCOUNT, &mut fixture.host).unwrap();
        fixture
    }

    /// Returns the size of the store's own part of the batch.
    fn write_batch(&mut self) -> usize {
        let (mut batch, estimated_bytes) = (WriteBatch::default(), self.store.estimate_unwritten_bytes());
        let batch_id = self.host.commit_batch(|_, batch_id| self.store.write_changes(&mut batch, batch_id));
        assert!(estimated_bytes > 0 || batch.is_empty(), "a change has no estimate");
        assert_eq!(self.store.estimate_unwritten_bytes(), 0);
        let size_bytes = batch.len();
        self.uncommitted_batches.push_back((batch_id, batch.into_bytes()));
        size_bytes
    }

    fn commit_oldest_batch(&mut self) {
        if let Some((batch_id, batch)) = self.uncommitted_batches.pop_front() {
            self.host.state.apply_batch(&batch).unwrap();
            self.store.handle_commit(batch_id);
        }
    }

    fn commit_changes(&mut self) {
        self.write_batch();
        while !self.uncommitted_batches.is_empty() {
            self.commit_oldest_batch();
        }
    }

    /// Replaces the store by one that has only the committed state.
    fn fail_over(&mut self) {
        assert!(self.uncommitted_batches.is_empty(), "the host's part of those batches is already in the state");
        self.host.discard_changes();
        self.store = Store::open(SHARD, self.options.clone(), &mut self.host.state).unwrap();
    }

    fn reopen_store(&mut self) {
        self.commit_changes();
        self.fail_over();
    }

    fn create_purse(&mut self, owner: Owner) -> Result<PurseKey, Refusal> {
        into_refusal(self.store.create_purse(NEW_PURSE, owner, &mut self.host))
    }

    fn get_ledger_bytes(&mut self, account: AccountId) -> u64 {
        self.host.get_usage(account).unwrap().ledger_bytes
    }
}

fn create_hold(purse: PurseKey, offer_key: u64, amount: Amount, owner: Owner) -> Hold {
    Hold {
        key: HoldKey { purse, offer_key },
        amount,
        escrow: ShardId(2),
        offer_id: offer_key ^ 0x1234_5678_9abc_def0,
        owner,
        spending_facet: None,
        period_index: 0,
        is_cancellable: true,
        is_cancel_sent: false,
        is_released: false,
        extension: Vec::new(),
    }
}

fn into_refusal<T>(result: Result<T, Failure>) -> Result<T, Refusal> {
    result.map_err(|failure| failure.into_refusal().unwrap())
}

#[track_caller]
fn assert_refused<T>(result: Result<T, Failure>, expected_status: Status, expected_text: &str) {
    let Err(Refusal { status, reason }) = into_refusal(result) else { panic!("expected {expected_text:?}") };
    assert!(status == expected_status && reason.contains(expected_text), "{status:?}: {reason}");
}
