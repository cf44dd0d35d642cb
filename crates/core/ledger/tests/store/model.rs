//! Runs random operations on the store and on a model of plain maps, with delayed commits, failovers and concurrent audits.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_interface::{AccountUsage, Amount, ItemRange, PurseInfo, Supply};
use kenvat_ledger::ids::{Epoch, HoldKey, Owner, PurseKey};
use kenvat_ledger::store::{
    Access, FixedPurse, Hold, NewPurse, OwnedPurse, PageBudget, Purse, SpendingFacet, StoreOptions, Totals,
};
use kenvat_protocol::abi::create_partition_vat_id;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::{AccountId, Role, Status, VatId, tables};
use kenvat_shard_state::Quotas;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{ACCOUNT, Fixture, LEDGER, SHARD, create_hold, into_refusal};

const ITEM_LEDGER: VatId = VatId::new(SHARD, Role::Ledger, 2);
const PARTITIONED_LEDGER: VatId = VatId(create_partition_vat_id(SHARD.0, 1, SHARD.0, 0));
const SECOND_PARTITION: VatId = VatId(create_partition_vat_id(SHARD.0, 1, SHARD.0, 1));
const LEDGERS: [VatId; 3] = [LEDGER, ITEM_LEDGER, PARTITIONED_LEDGER];
const ACCOUNTS: [AccountId; 2] = [ACCOUNT, AccountId(VatId::new(SHARD, Role::Account, 2).0)];
const UNIT_SUPPLY: u64 = u64::MAX - 1000;
/// Reaches the highest item id.
const ITEM_SUPPLY: ItemRange = ItemRange { first: u64::MAX - 999, last: u64::MAX };

#[derive(Clone, Default)]
struct ModelPurse {
    account: AccountId,
    epoch: Epoch,
    unit_count: u64,
    items: BTreeSet<u64>,
    listener: Option<ObjectReference>,
    is_unapproved: bool,
}

#[derive(Clone, Default)]
struct Model {
    purses: BTreeMap<PurseKey, ModelPurse>,
    facets: BTreeMap<PurseKey, (SpendingFacet, AccountId)>,
    holds: BTreeMap<HoldKey, Hold>,
    closed_keys: BTreeSet<PurseKey>,
}

struct Run {
    fixture: Fixture,
    model: Model,
    rng: ChaCha8Rng,
    /// The model's totals at the start of the running audit.
    expected_totals: Option<BTreeMap<VatId, Totals>>,
    /// Whether an audit narrows its scan at a random step, and the ledger that the running one has selected.
    can_narrow_audits: bool,
    selected_ledger: Option<VatId>,
    audit_count: usize,
}

impl Model {
    fn sum_totals(&self) -> BTreeMap<VatId, Totals> {
        let mut totals = BTreeMap::<_, Totals>::new();
        for (key, purse) in &self.purses {
            let totals = totals.entry(key.ledger()).or_default();
            totals.purse_total += u128::from(purse.unit_count) + purse.items.len() as u128;
            totals.purse_count += 1;
        }
        for key in self.facets.keys() {
            let totals = totals.entry(key.ledger()).or_default();
            (totals.purse_count, totals.facet_count) = (totals.purse_count + 1, totals.facet_count + 1);
        }
        for hold in self.holds.values().filter(|hold| !hold.is_released) {
            let totals = totals.entry(hold.key.purse.ledger()).or_default();
            totals.hold_total += u128::from(hold.amount.count());
            totals.hold_count += 1;
        }
        totals
    }

    fn debit(&mut self, source: Access, amount: &Amount) -> Result<(), Status> {
        let facet = source.facet_key().map(|key| &mut self.facets.get_mut(&key).unwrap().0);
        let purse = self.purses.get_mut(&source.purse).unwrap();
        let is_covered = match amount {
            Amount::Units(count) => *count <= purse.unit_count,
            Amount::Items(items) => items.iter().all(|item| purse.items.contains(item)),
        };
        if !is_covered || facet.as_ref().is_some_and(|facet| facet.remaining_count < amount.count()) {
            return Err(Status::InvalidArgument);
        }
        facet.into_iter().for_each(|facet| facet.remaining_count -= amount.count());
        match amount {
            Amount::Units(count) => purse.unit_count -= count,
            Amount::Items(items) => items.iter().for_each(|item| _ = purse.items.remove(item)),
        }
        Ok(())
    }

    fn credit(&mut self, purse: PurseKey, amount: &Amount) {
        let purse = self.purses.get_mut(&purse).unwrap();
        match amount {
            Amount::Units(count) => purse.unit_count += count,
            Amount::Items(items) => purse.items.extend(items),
        }
    }
}

impl Run {
    fn new(seed: u64) -> Self {
        let max_chunk_cache_bytes = [0, 1000, 1 << 20][seed as usize % 3];
        let options =
            StoreOptions { page_budget: PageBudget::new(8192), max_resident_hold_count: 4, max_chunk_cache_bytes };
        let (mut fixture, mut model) = (Fixture::new(options, Quotas::default()), Model::default());
        let Fixture { store, host, .. } = &mut fixture;
        for ledger in LEDGERS {
            let mut treasury = ModelPurse { account: ACCOUNT, ..ModelPurse::default() };
            let supply = if ledger == ITEM_LEDGER { Supply::Items(ITEM_SUPPLY) } else { Supply::Units(UNIT_SUPPLY) };
            match supply {
                Supply::Items(range) => treasury.items.extend(range.first..=range.last),
                Supply::Units(count) => treasury.unit_count = count,
            }
            store.create_treasury(ledger, supply, ACCOUNT, host).unwrap();
            model.purses.insert(PurseKey::from_treasury(ledger), treasury);
        }
        for (vat, id) in
            [(PARTITIONED_LEDGER, 3 << 25 | 700), (SECOND_PARTITION, 1 << 25), (SECOND_PARTITION, 4 << 25 | 700)]
        {
            let (key, account) = (PurseKey::new(vat, id), ACCOUNTS[1]);
            store.import_purse(FixedPurse { key, account, epoch: 2, unit_balance: Some(100) }, host).unwrap();
            model.purses.insert(key, ModelPurse { account, epoch: 2, unit_count: 100, ..ModelPurse::default() });
        }
        let (facet_key, purse) =
            (PurseKey::new(SECOND_PARTITION, 1 << 25 | 1), PurseKey::new(SECOND_PARTITION, 1 << 25));
        let facet = SpendingFacet { purse, epoch: 2, remaining_count: 50 };
        store
            .import_purse(FixedPurse { key: facet_key, account: ACCOUNT, epoch: 0, unit_balance: Some(0) }, host)
            .unwrap();
        store.import_spending_facet(facet_key, facet, host).unwrap();
        model.facets.insert(facet_key, (facet, ACCOUNT));
        Self {
            fixture,
            model,
            rng: ChaCha8Rng::seed_from_u64(seed),
            expected_totals: None,
            can_narrow_audits: false,
            selected_ledger: None,
            audit_count: 0,
        }
    }

    fn choose_owner(&mut self) -> Owner {
        Owner { account: ACCOUNTS[self.rng.random_range(0..2)], token: self.rng.random_range(0..3) }
    }

    fn choose_purse(&mut self, ledger: VatId) -> PurseKey {
        let purses = self.model.purses.keys().copied().filter(|key| key.ledger() == ledger);
        if self.rng.random_ratio(1, 4) {
            PurseKey::from_treasury(ledger)
        } else {
            purses.choose(&mut self.rng).unwrap()
        }
    }

    /// Returns a source, and an amount that it usually has.
    fn choose_debit(&mut self, ledger: VatId) -> (Access, Amount) {
        let purse = self.choose_purse(ledger);
        let facets = self.model.facets.iter().filter(|(_, (facet, _))| facet.purse == purse);
        let spending_facet = facets.map(|(key, _)| key.id).choose(&mut self.rng).filter(|_| self.rng.random());
        let ModelPurse { unit_count, items, .. } = &self.model.purses[&purse];
        let amount = match (ledger == ITEM_LEDGER, self.rng.random_range(0..8)) {
            (false, 0) => Amount::Units(*unit_count),
            (false, 1) => Amount::Units(unit_count + 1),
            (false, _) => Amount::Units(self.rng.random_range(0..=*unit_count) >> self.rng.random_range(0..64)),
            (true, 0) => Amount::from_items(items.iter().copied()),
            (true, choice) => {
                let max_count = [3, 3, 150][self.rng.random_range(0..3)];
                let item_count = self.rng.random_range(0..=max_count);
                let mut items = items.iter().copied().choose_multiple(&mut self.rng, item_count);
                items.extend((choice == 1).then(|| self.rng.random_range(ITEM_SUPPLY.first - 1..=ITEM_SUPPLY.last)));
                Amount::from_items(items)
            }
        };
        (Access { purse, spending_facet, period_index: 0 }, amount)
    }

    fn debit(&mut self, source: Access, amount: &Amount) -> bool {
        let Fixture { store, host, .. } = &mut self.fixture;
        let check_result = into_refusal(store.check_debit(source, amount, host));
        let result = into_refusal(store.debit(source, amount, host));
        assert_eq!(check_result.map(drop), result);
        assert_eq!(result.clone().map_err(|refusal| refusal.status), self.model.debit(source, amount));
        result.is_ok()
    }

    fn credit(&mut self, purse: PurseKey, amount: &Amount) {
        self.fixture.store.credit(purse, amount, &mut self.fixture.host).unwrap();
        self.model.credit(purse, amount);
    }

    fn check_new_key(&self, key: PurseKey, (partition, partition_count): (u32, u32)) {
        let Model { purses, facets, closed_keys, .. } = &self.model;
        assert!(!purses.contains_key(&key) && !facets.contains_key(&key) && !closed_keys.contains(&key), "{key:?}");
        assert_eq!((key.shard(), key.get_partition(partition_count)), (SHARD, partition));
    }

    fn create_purse(&mut self, ledger: VatId) {
        let (owner, partition_count) = (self.choose_owner(), if ledger == PARTITIONED_LEDGER { 3 } else { 1 });
        let (partition, is_approved) = (self.rng.random_range(0..partition_count), self.rng.random_ratio(7, 8));
        let new = NewPurse { ledger, is_fungible: ledger != ITEM_LEDGER, partition, partition_count, is_approved };
        let key = into_refusal(self.fixture.store.create_purse(new, owner, &mut self.fixture.host)).unwrap();
        self.check_new_key(key, (partition, partition_count));
        let purse = ModelPurse { account: owner.account, is_unapproved: !is_approved, ..ModelPurse::default() };
        self.model.purses.insert(key, purse);
    }

    fn close_purse(&mut self, key: PurseKey) {
        let (purse, has_holds) = (&self.model.purses[&key], self.model.holds.keys().any(|hold| hold.purse == key));
        let is_closable = key.id != 0 && purse.unit_count == 0 && purse.items.is_empty() && !has_holds;
        let result = into_refusal(self.fixture.store.close_purse(key, &mut self.fixture.host));
        assert_eq!(result.map_err(|refusal| refusal.status), if is_closable { Ok(()) } else { Err(Status::Forbidden) });
        if is_closable {
            self.model.purses.remove(&key);
            self.model.closed_keys.insert(key);
        }
    }

    fn create_facet(&mut self, purse: PurseKey) {
        let (owner, remaining_count) = (self.choose_owner(), u64::MAX >> self.rng.random_range(1..64));
        let partition_count = if purse.ledger() == PARTITIONED_LEDGER { 3 } else { 1 };
        let (partition, Fixture { store, host, .. }) = (purse.get_partition(partition_count), &mut self.fixture);
        let result = store.create_spending_facet(purse, remaining_count, partition, partition_count, owner, host);
        let (key, epoch) = (into_refusal(result).unwrap(), self.model.purses[&purse].epoch);
        self.check_new_key(key, (partition, partition_count));
        self.model.facets.insert(key, (SpendingFacet { purse, epoch, remaining_count }, owner.account));
    }

    fn close_facet(&mut self, key: PurseKey) {
        into_refusal(self.fixture.store.close_spending_facet(key, &mut self.fixture.host)).unwrap();
        self.model.facets.remove(&key);
        self.model.closed_keys.insert(key);
    }

    fn open_hold(&mut self, ledger: VatId) {
        let ((source, amount), owner) = (self.choose_debit(ledger), self.choose_owner());
        let hold = create_hold(source.purse, [0, 1, 2, u64::MAX][self.rng.random_range(0..4)], amount, owner);
        let hold = Hold { spending_facet: source.spending_facet, is_cancellable: self.rng.random(), ..hold };
        let result = into_refusal(self.fixture.store.check_hold(hold.key, &hold.amount, owner, &mut self.fixture.host));
        assert_eq!(result.is_err(), self.model.holds.contains_key(&hold.key));
        if result.is_ok() && self.debit(source, &hold.amount) {
            self.fixture.store.insert_hold(hold.clone(), &mut self.fixture.host).unwrap();
            self.model.holds.insert(hold.key, hold);
        }
    }

    /// Pays a hold to another purse and keeps its record, which gets an extension of any size.
    fn release_hold(&mut self, key: HoldKey) {
        let extension = vec![7; self.rng.random_range(0..600)];
        let release = |hold: &mut Hold| {
            (hold.extension, hold.is_cancel_sent) = (extension.clone(), true);
            (!std::mem::replace(&mut hold.is_released, true)).then(|| hold.amount.clone())
        };
        let amount = self.fixture.store.modify_hold(key, release, &mut self.fixture.host).unwrap().unwrap();
        assert_eq!(amount, release(self.model.holds.get_mut(&key).unwrap()));
        let payee = self.choose_purse(key.purse.ledger());
        amount.into_iter().for_each(|amount| self.credit(payee, &amount));
    }

    fn refund_hold(&mut self, key: HoldKey) {
        let Fixture { store, host, .. } = &mut self.fixture;
        assert_eq!(store.remove_hold_if(key, |_| false, host).unwrap(), None);
        let hold = self.model.holds.remove(&key).unwrap();
        assert_eq!(store.remove_hold_if(key, |_| true, host).unwrap().as_ref(), Some(&hold));
        assert_eq!(store.remove_hold_if(key, |_| true, host).unwrap(), None);
        if !hold.is_released {
            store.reverse_debit(hold.get_source(), &hold.amount, host).unwrap();
            self.model.credit(key.purse, &hold.amount);
            let facet = hold.get_source().facet_key().and_then(|key| self.model.facets.get_mut(&key));
            facet.into_iter().for_each(|(facet, _)| facet.remaining_count += hold.amount.count());
        }
    }

    fn change_settings(&mut self, key: PurseKey) {
        let (owner, Fixture { store, host, .. }) = (self.choose_owner(), &mut self.fixture);
        let purse = self.model.purses.get_mut(&key).unwrap();
        match self.rng.random_range(0..4) {
            0 => {
                (purse.epoch, purse.listener) = (purse.epoch + 1, None);
                assert_eq!(into_refusal(store.revoke_purse(key, host)), Ok(purse.epoch));
            }
            1 => {
                purse.is_unapproved = false;
                store.approve_purse(key, host).unwrap();
            }
            choice => {
                purse.listener = (choice == 2).then(|| ObjectReference::new(VatId(self.rng.random()), 5));
                into_refusal(store.set_listener(key, purse.listener.as_ref(), owner, host)).unwrap();
            }
        }
    }

    fn advance_audit(&mut self) {
        let Fixture { store, host, .. } = &mut self.fixture;
        if self.expected_totals.is_none() {
            store.start_totals();
            self.expected_totals = Some(self.model.sum_totals());
        } else if self.can_narrow_audits && self.selected_ledger.is_none() && self.rng.random() {
            let ledger = *self.selected_ledger.insert(LEDGERS[self.rng.random_range(0..LEDGERS.len())]);
            let vats = LEDGERS.into_iter().chain([SECOND_PARTITION]).filter(|vat| vat.get_ledger_vat() == ledger);
            store.narrow_totals(&vats.collect());
        } else if let Some(totals) = store.advance_totals(self.rng.random_range(1..20), host).unwrap() {
            let (totals, expected_totals) = (BTreeMap::from_iter(totals), self.expected_totals.take().unwrap());
            match self.selected_ledger.take() {
                Some(ledger) => assert_eq!(totals[&ledger], expected_totals[&ledger]),
                None => assert_eq!(totals, expected_totals),
            }
            self.audit_count += 1;
        }
    }

    fn run_operation(&mut self) {
        let ledger = LEDGERS[self.rng.random_range(0..LEDGERS.len())];
        let purse = self.choose_purse(ledger);
        let hold = self.model.holds.keys().copied().choose(&mut self.rng);
        match (self.rng.random_range(0..20), hold) {
            (0, _) => self.create_purse(ledger),
            (1 | 2, _) => self.close_purse(purse),
            (3, _) => self.create_facet(purse),
            (4, _) => self
                .model
                .facets
                .keys()
                .copied()
                .choose(&mut self.rng)
                .into_iter()
                .for_each(|key| self.close_facet(key)),
            (5, _) => self.change_settings(purse),
            (6..=9, _) => self.open_hold(ledger),
            (10, Some(hold)) => self.release_hold(hold),
            (11..=13, Some(hold)) => self.refund_hold(hold),
            _ => {
                let (source, amount) = self.choose_debit(ledger);
                if self.debit(source, &amount) {
                    into_refusal(self.fixture.store.check_credit(
                        purse,
                        &amount,
                        AccountId(0).into(),
                        &mut self.fixture.host,
                    ))
                    .unwrap();
                    self.credit(purse, &amount);
                }
            }
        }
        self.advance_audit();
    }

    fn compare_purse(&mut self, key: PurseKey) {
        let (Fixture { store, host, .. }, purse) = (&mut self.fixture, &self.model.purses[&key]);
        let expected_purse = Purse {
            is_frozen: false,
            account: purse.account,
            epoch: purse.epoch,
            unit_balance: (key.vat != ITEM_LEDGER).then_some(purse.unit_count),
            has_listener: purse.listener.is_some(),
            is_approved: !purse.is_unapproved,
            has_journal_entries: false,
        };
        assert_eq!(store.find_purse(key, host).unwrap(), Some(expected_purse));
        assert_eq!(store.resolve_purse(key, purse.epoch, host).is_ok(), expected_purse.is_approved);
        assert!(store.resolve_purse(key, purse.epoch + 1, host).is_err());
        assert_eq!(store.find_spending_facet(key, host).unwrap(), None);
        assert_eq!(store.read_listener(key, host).unwrap(), purse.listener);
        let expected_balance =
            expected_purse.unit_balance.map_or(Amount::from_items(purse.items.clone()), Amount::Units);
        assert_eq!(into_refusal(store.read_balance(key, host)), Ok(expected_balance));

        let first_item = self.rng.random_range(ITEM_SUPPLY.first..=ITEM_SUPPLY.last);
        let items = Vec::from_iter(purse.items.range(first_item..).copied());
        let runs = items.chunk_by(|item, next_item| item + 1 == *next_item);
        let expected_ranges = Vec::from_iter(runs.map(|run| ItemRange { first: run[0], last: run[run.len() - 1] }));
        let page = store.list_items(key, Some(first_item), host).unwrap();
        assert_eq!(page.entries, expected_ranges[..expected_ranges.len().min(256)]);
        assert_eq!(page.next, expected_ranges.get(256).map(|range| range.first));

        let (first_offer_key, limit) = (self.rng.random_range(0..3), self.rng.random_range(1..5));
        let holds =
            self.model.holds.values().filter(|hold| hold.key.purse == key && hold.key.offer_key >= first_offer_key);
        assert_eq!(
            store.list_holds(key, first_offer_key, limit, host).unwrap(),
            (
                Vec::from_iter(holds.clone().take(limit).cloned()),
                holds.clone().nth(limit).map(|hold| hold.key.offer_key)
            )
        );
    }

    fn compare_account(&mut self, ledger: VatId, account: AccountId) {
        let (Fixture { store, host, .. }, model) = (&mut self.fixture, &self.model);
        let purses = model.purses.iter().filter(|(_, purse)| purse.account == account).map(|(&key, purse)| {
            OwnedPurse { key, epoch: purse.epoch, facet_of: None, is_approved: !purse.is_unapproved }
        });
        let facets = model.facets.iter().filter(|(_, facet)| facet.1 == account).map(|(&key, (facet, _))| OwnedPurse {
            key,
            epoch: facet.epoch,
            facet_of: Some(facet.purse),
            is_approved: true,
        });
        let mut expected_purses = Vec::from_iter(purses.chain(facets).filter(|purse| purse.key.ledger() == ledger));
        expected_purses.sort_by_key(|purse| purse.key.id);
        assert_eq!(
            store.list_account_purses(ledger, account, 0, usize::MAX, host).unwrap(),
            (expected_purses.clone(), None)
        );

        let holds =
            model.holds.values().filter(|hold| (hold.key.purse.ledger(), hold.owner.account) == (ledger, account));
        let offer_weight = holds.map(|hold| hold.amount.items().len().max(1) as u32).sum();
        let usage = store.get_usage(ledger, account, host).unwrap();
        assert_eq!(usage, AccountUsage { offer_weight, purse_count: expected_purses.len() as u32, ..usage });
    }

    fn compare_listing(&mut self, vat: VatId) {
        let (mut listed_purses, mut cursor) = (Vec::new(), Some(0));
        while let Some(id) = cursor {
            let (purses, next) =
                self.fixture.store.list_purses(PurseKey::new(vat, id), 3, &mut self.fixture.host).unwrap();
            listed_purses.extend(purses);
            cursor = next;
        }
        listed_purses.sort_by_key(|info| info.purse);
        let expected_purses =
            self.model.purses.iter().filter(|(key, _)| key.vat == vat).map(|(key, purse)| PurseInfo {
                is_frozen: None,
                purse: key.id,
                account: purse.account.0,
                balance: (vat != ITEM_LEDGER).then_some(purse.unit_count),
            });
        assert_eq!(listed_purses, Vec::from_iter(expected_purses));
    }

    fn compare_all(&mut self) {
        Vec::from_iter(self.model.purses.keys().copied()).into_iter().for_each(|key| self.compare_purse(key));
        for ledger in LEDGERS {
            ACCOUNTS.into_iter().for_each(|account| self.compare_account(ledger, account));
            self.compare_listing(ledger);
        }
        self.compare_listing(SECOND_PARTITION);
        let (Fixture { store, host, .. }, model) = (&mut self.fixture, &self.model);
        for (&key, (facet, _)) in &model.facets {
            assert_eq!(store.find_spending_facet(key, host).unwrap(), Some(*facet));
            assert_eq!(store.find_purse(key, host).unwrap(), None);
            let is_usable = |purse: &ModelPurse| purse.epoch == facet.epoch && !purse.is_unapproved;
            assert_eq!(
                store.resolve_spending_facet(key, host).is_ok(),
                model.purses.get(&facet.purse).is_some_and(is_usable)
            );
        }
        for (&key, hold) in &model.holds {
            assert_eq!(store.find_hold(key, host).unwrap().as_ref(), Some(hold));
        }
        let foreign_keys = model.purses.keys().filter(|key| key.id != 0).flat_map(|key| {
            let other_ledger = if key.vat == LEDGER { ITEM_LEDGER } else { LEDGER };
            [PurseKey::new(other_ledger, key.id), PurseKey::new(key.vat, key.id ^ 1 << 40)]
        });
        for key in foreign_keys.chain(model.closed_keys.iter().copied()) {
            assert_eq!(
                (store.find_purse(key, host).unwrap(), store.find_spending_facet(key, host).unwrap()),
                (None, None)
            );
        }
    }

    /// Returns everything to the treasuries, after which only their records and charges may remain.
    fn check_cleanup(mut self) {
        Vec::from_iter(self.model.holds.keys().copied()).into_iter().for_each(|key| self.refund_hold(key));
        Vec::from_iter(self.model.facets.keys().copied()).into_iter().for_each(|key| self.close_facet(key));
        for (key, purse) in self.model.purses.clone() {
            let amount = if key.vat == ITEM_LEDGER { Amount::from_items(purse.items) } else { purse.unit_count.into() };
            assert!(self.debit(key.into(), &amount));
            self.credit(PurseKey::from_treasury(key.ledger()), &amount);
            self.fixture.store.replace_listener(key, None, ACCOUNT.into(), &mut self.fixture.host).unwrap();
            self.close_purse(key);
        }
        let treasury = PurseKey::from_treasury(ITEM_LEDGER);
        let all_items = Amount::from_items(ITEM_SUPPLY.first..=ITEM_SUPPLY.last);
        assert!(self.debit(treasury.into(), &all_items));
        self.credit(treasury, &all_items);
        self.fixture.reopen_store();

        let mut new_fixture = Fixture::new(StoreOptions::default(), Quotas::default());
        for ledger in LEDGERS {
            let supply = if ledger == ITEM_LEDGER { Supply::Items(ITEM_SUPPLY) } else { Supply::Units(UNIT_SUPPLY) };
            new_fixture.store.create_treasury(ledger, supply, ACCOUNT, &mut new_fixture.host).unwrap();
        }
        new_fixture.commit_changes();
        for account in ACCOUNTS {
            assert_eq!(self.fixture.get_ledger_bytes(account), new_fixture.get_ledger_bytes(account));
        }
        let [records, expected_records] = [self.fixture, new_fixture].map(|fixture| {
            // `STORED_SIZES` is the history for billing, which outlasts the data. The current sizes are compared above.
            let permanent_tables = [tables::PURSE_PAGES, tables::LEDGER_STORE_VALUES, tables::STORED_SIZES];
            // A treasury is never closed, so it keeps the times of its revocations.
            let records = fixture
                .host
                .state
                .values
                .into_iter()
                .filter(|(key, _)| (key.table, key.parts[1]) != (tables::REVOCATION_TIMES, treasury.id));
            Vec::from_iter(records.filter(|(key, _)| key.table >= 128 && !permanent_tables.contains(&key.table)))
        });
        assert_eq!(records, expected_records);
    }
}

/// Runs batches of up to `max_operation_count` operations. `end_batch` follows each.
fn run_batches(seeds: std::ops::Range<u64>, max_operation_count: usize, end_batch: fn(&mut Run)) -> usize {
    let run_seed = |seed| {
        let mut run = Run::new(seed);
        for _ in 0..100 {
            (0..run.rng.random_range(0..=max_operation_count)).for_each(|_| run.run_operation());
            end_batch(&mut run);
        }
        let audit_count = run.audit_count;
        run.compare_all();
        run.check_cleanup();
        audit_count
    };
    seeds.map(run_seed).sum()
}

#[test]
fn store_equals_the_model_when_it_is_reopened_after_every_batch() {
    run_batches(0..12, 16, |run| {
        run.fixture.reopen_store();
        run.expected_totals = None;
        run.compare_all();
    });
}

#[test]
fn store_and_its_audits_equal_the_model_while_commits_are_delayed() {
    let audit_count = run_batches(100..112, 24, |run| {
        run.fixture.write_batch();
        (0..run.rng.random_range(0..3)).for_each(|_| run.fixture.commit_oldest_batch());
        if run.rng.random_ratio(1, 4) {
            run.compare_all();
        }
    });
    assert!(audit_count > 200, "only {audit_count} audits have ended");
}

#[test]
fn audits_of_one_ledger_equal_the_model_while_commits_are_delayed() {
    let audit_count = run_batches(300..312, 24, |run| {
        run.can_narrow_audits = true;
        run.fixture.write_batch();
        (0..run.rng.random_range(0..3)).for_each(|_| run.fixture.commit_oldest_batch());
    });
    assert!(audit_count > 200, "only {audit_count} audits have ended");
}

#[test]
fn failover_undoes_exactly_the_uncommitted_operations() {
    run_batches(200..212, 16, |run| {
        run.fixture.commit_changes();
        let committed_model = run.model.clone();
        (0..8).for_each(|_| run.run_operation());
        run.fixture.fail_over();
        (run.model, run.expected_totals) = (committed_model, None);
        run.compare_all();
    });
}
