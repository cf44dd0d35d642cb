//! Seeded pipelines of built-in and ledger calls, with any reference or predicted id as any argument, across changes of leader.
//!
//! No shard may stop, every call must be answered, every hold must end, every ledger must balance, and every confirmed
//! setting must survive. `KENVAT_TEST_SEEDS=FIRST..END` runs other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use kenvat_harness::{Faults, Harness, HarnessOptions, PendingCall, ShardId, VatId, create_own_handle};
use kenvat_interface::{
    Allocation, Audit, ByteString, Data, Decode, DecodeOwned, Encode, Fee, Fill, Group, Handle, LedgerOptions,
    NoArguments, OfferView, Page, Result, Status, encode_payload,
};
use kenvat_modules::{COUNTER, CURRENCY_ISSUER, REGISTRY, SWAP_AGENT};
use kenvat_protocol::abi::create_partition_vat_id;
use kenvat_protocol::session::{ClientHandle, Command};
use kenvat_protocol::{CodeHash, Role};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::Kind::*;
use self::Parameter::*;
use crate::market::{ITEMS, UNITS};
use crate::relay::build_relay;
use crate::seeds::run_seeds;

const DEFAULT_SEEDS: Range<u64> = 0..100;
const SHARD_COUNT: u32 = 3;
const ROUND_COUNT: usize = 40;
const ACCOUNT_NAMES: [&str; 2] = ["alice", "bob"];
/// The index of the operator's client.
const OPERATOR: usize = ACCOUNT_NAMES.len();
const MODULES: [&[u8]; 4] = [COUNTER, REGISTRY, SWAP_AGENT, CURRENCY_ISSUER];
/// Each with its range of limits.
const QUOTAS: [(&str, Range<u64>); 4] =
    [("max_vats", 20..60), ("max_purses", 2..30), ("max_open_offers", 1..20), ("max_names", 20..40)];
/// It exceeds every offer's timeout, and that of a policy.
const SETTLING_TIME: Duration = Duration::from_secs(120);

/// What a reference was returned as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Administration,
    Home,
    Contract,
    Control,
    Mint,
    Ledger,
    Auditor,
    Purse,
    /// The facet that an agent gets with an offer.
    Escrow,
    Inspection,
}

#[derive(Clone, Copy, Debug)]
enum Parameter {
    Reference(Kind),
    Amount,
    /// A small number, so that keys and partitions collide.
    Number,
    OptionalNumber,
    OptionalKey,
    Key,
    Flag,
    /// The name under which references of this kind are saved and published.
    Name(Kind),
    Path(Kind),
    Module,
    ModuleHash,
    TokenHash,
    PredictedId(Role),
    SpawnOptions,
    UpgradeOptions,
    CreationOptions,
    WalletOptions,
    Terms,
    /// Mostly that of an offer to the calling session.
    OfferId,
    /// Often that of one of a shard's first purses.
    PurseId,
    Allocations,
    Fills,
    Fees,
    Shard,
    /// That of a client's account.
    AccountName,
    /// That of an account without a client, whose token can be replaced.
    SpareAccountName,
    Null,
}

/// The kind of the target, the name, the parameters, and the kind of the returned references.
type Method = (Kind, &'static str, &'static [Parameter], Option<Kind>);

const OFFER_PARAMETERS: &[Parameter] = &[Number, Reference(Contract), Reference(Purse), Terms];
const METHODS: &[Method] = &[
    (Home, "get_account", &[], None),
    (Home, "get_usage", &[], None),
    (Home, "set_reference", &[Name(Purse), Reference(Purse), Flag], None),
    (Home, "get_reference", &[Name(Purse)], Some(Purse)),
    (Home, "remove_reference", &[Name(Purse)], None),
    (Home, "list_references", &[], None),
    (Home, "upload", &[Module], None),
    (Home, "remove_upload", &[ModuleHash], None),
    (Home, "list_uploads", &[], None),
    (Home, "spawn", &[SpawnOptions], Some(Contract)),
    (Home, "create_ledger", &[CreationOptions], Some(Mint)),
    (Home, "list_vats", &[PredictedId(Role::Contract)], None),
    (Home, "recover_control", &[PredictedId(Role::Contract)], Some(Control)),
    (Home, "recover_purses", &[PredictedId(Role::Ledger), OptionalNumber], Some(Purse)),
    (Home, "recover_purses", &[PredictedId(Role::Ledger), CreationOptions], Some(Mint)),
    (Home, "recover_mint", &[PredictedId(Role::Ledger)], Some(Mint)),
    (Home, "revoke_mint", &[Reference(Ledger)], Some(Mint)),
    (Home, "revoke_purse", &[Reference(Purse)], Some(Purse)),
    (Home, "describe", &[Reference(Contract)], None),
    (Home, "export_token", &[Reference(Purse), TokenHash], None),
    (Home, "revoke_token", &[TokenHash], None),
    (Home, "list_tokens", &[], None),
    (Home, "publish", &[Name(Purse), Reference(Purse), Flag], None),
    (Home, "publish", &[Name(Contract), Reference(Contract), Flag], None),
    (Home, "unpublish", &[Name(Purse)], None),
    (Home, "lookup", &[Path(Purse)], Some(Purse)),
    (Home, "lookup", &[Path(Contract)], Some(Contract)),
    (Home, "list_directory", &[], None),
    (Home, "list_sessions", &[Shard, PredictedId(Role::Session)], None),
    (Home, "close_session", &[PredictedId(Role::Session), PredictedId(Role::Session)], None),
    (Home, "list_purses", &[], None),
    (Home, "list_offers", &[], None),
    (Home, "create_wallet", &[WalletOptions, Flag], None),
    (Home, "get_wallet", &[Name(Home)], None),
    (Home, "delete_wallet", &[Name(Home)], None),
    (Home, "list_wallets", &[], None),
    (Control, "describe", &[], None),
    (Control, "get_logs", &[], None),
    (Control, "upgrade", &[UpgradeOptions], None),
    (Control, "delete", &[], None),
    (Contract, "set_mint", &[Reference(Mint)], Some(Purse)),
    (Mint, "get_ledger", &[], Some(Ledger)),
    (Mint, "get_treasury", &[], Some(Purse)),
    (Mint, "get_auditor", &[], Some(Auditor)),
    (Mint, "issue", &[Reference(Purse), Amount, Null, OptionalKey], None),
    (Mint, "redeem", &[Reference(Purse), Amount, OptionalKey], None),
    (Mint, "set_frozen", &[Flag], None),
    (Mint, "enable_journal", &[Number], None),
    (Mint, "replace_policy", &[Reference(Contract)], None),
    (Mint, "set_policy_exempt", &[Flag], None),
    (Mint, "set_purse_frozen", &[PurseId, Flag], None),
    (Mint, "seize", &[PurseId, Amount, Null, Key], None),
    (Ledger, "get_info", &[], None),
    (Ledger, "create_purse", &[OptionalNumber], Some(Purse)),
    (Ledger, "get_item_metadata", &[Number], None),
    (Ledger, "audit", &[OptionalNumber], None),
    (Auditor, "get_info", &[], None),
    (Auditor, "audit", &[OptionalNumber], None),
    (Auditor, "list_holds", &[Number], None),
    (Auditor, "inspect_offer", &[Number, Number], None),
    (Auditor, "get_usage", &[Number], None),
    (Auditor, "list_purses", &[Number], None),
    (Auditor, "read_journal", &[Number], None),
    (Purse, "get_id", &[], None),
    (Purse, "get_ledger", &[], Some(Ledger)),
    (Purse, "get_balance", &[], None),
    (Purse, "list_items", &[], None),
    (Purse, "list_holds", &[], None),
    (Purse, "inspect_offer", &[Number], None),
    (Purse, "get_statement", &[], None),
    (Purse, "find_outcome", &[Number], None),
    (Purse, "transfer", &[Reference(Purse), Amount, Null, OptionalKey], None),
    (Purse, "deposit", &[Reference(Purse), Amount], None),
    (Purse, "withdraw", &[Amount, OptionalNumber, OptionalKey], Some(Purse)),
    (Purse, "make_offer", OFFER_PARAMETERS, None),
    (Purse, "submit_offer", &[Key, Reference(Contract), Reference(Purse), Terms], None),
    (Purse, "wait_for_receipt", &[Key], None),
    (Purse, "cancel_offer", &[Number], None),
    (Purse, "get_deposit_facet", &[], Some(Purse)),
    (Purse, "get_read_only_facet", &[], Some(Purse)),
    (Purse, "create_spending_facet", &[Number], Some(Purse)),
    (Purse, "get_spending_limit", &[], None),
    (Purse, "set_listener", &[Reference(Contract)], None),
    (Purse, "close", &[], None),
    (Escrow, "swap", &[OfferId, OfferId], None),
    (Escrow, "settle", &[Allocations, Fees], None),
    (Escrow, "settle", &[Allocations, Fees, Fills], None),
    (Escrow, "reject", &[OfferId, Key], None),
    (Inspection, "list_offers", &[], None),
    (Inspection, "inspect_offer", &[OfferId], None),
    (Inspection, "refund_offer", &[OfferId], None),
    (Inspection, "get_usage", &[Number], None),
    (Inspection, "read_settlements", &[OptionalNumber, Number], None),
    (Administration, "create_account", &[SpareAccountName, TokenHash], None),
    (Administration, "rotate_token", &[SpareAccountName, TokenHash, Flag], None),
    (Administration, "find_account", &[PredictedId(Role::Account)], None),
    (Administration, "list_accounts", &[], None),
    (Administration, "set_account_disabled", &[SpareAccountName, Flag], None),
    (Administration, "delete_account", &[SpareAccountName, SpareAccountName], None),
    (Administration, "list_sessions", &[AccountName], None),
    (Administration, "close_session", &[SpareAccountName, PredictedId(Role::Session)], None),
    (Administration, "get_usage", &[AccountName], None),
    (Administration, "list_vats", &[AccountName, PredictedId(Role::Contract)], None),
    (Administration, "get_vat_logs", &[PredictedId(Role::Contract)], None),
    (Administration, "list_ledgers", &[], None),
    (Administration, "list_stale_shards", &[], None),
    (Administration, "reconcile_registry", &[Shard], None),
    (Administration, "get_escrow", &[Shard], Some(Inspection)),
    (Administration, "set_settlement_retention", &[Shard], None),
    (Administration, "remove_upload", &[ModuleHash], None),
    (Administration, "export_token", &[Reference(Inspection), TokenHash], None),
    (Administration, "revoke_token", &[TokenHash], None),
    (Administration, "list_tokens", &[], None),
    (Administration, "describe_vat", &[PredictedId(Role::Ledger)], None),
    (Administration, "suspend_vat", &[PredictedId(Role::Contract)], None),
    (Administration, "resume_vat", &[PredictedId(Role::Contract)], None),
    (Administration, "delete_vat", &[PredictedId(Role::Contract)], None),
    (Administration, "set_ledger_frozen", &[PredictedId(Role::Ledger), Flag], None),
];

/// `set_quotas` is called separately, so that its results can be checked. `set_default_quotas` shares its code, and would limit
/// the probes. `reset_partitions` gives up transfers in progress.
const UNLISTED_METHODS: [&str; 3] = ["set_quotas", "set_default_quotas", "reset_partitions"];

/// Most calls would fail if these were as frequent as the others.
const RARE_METHODS: [&str; 6] =
    ["revoke_mint", "delete", "delete_vat", "suspend_vat", "set_frozen", "set_ledger_frozen"];

type Value = Box<dyn Encode>;

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct CreatedVat {
    root: Handle,
    control: Option<Handle>,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct EscrowLocation {
    inspection: Handle,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct Listing<T> {
    items: Vec<T>,
    next: Data,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct ListedLedger {
    vat: u64,
    partitions: Option<Vec<u64>>,
    audit: Handle,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct ListedVat {
    vat: u64,
    role: String,
    state: String,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct ListedUpload {
    code_hash: String,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct UsageReport {
    usage: BTreeMap<String, u64>,
    quotas: BTreeMap<String, u64>,
}

/// One session, with the references that it has received.
#[derive(Default)]
struct Client {
    references: Vec<(Kind, Handle)>,
    relays: Vec<Handle>,
    /// The offers that have named the session as their agent.
    offers: Vec<OfferView>,
    /// The quotas that were last requested for its account.
    quotas: BTreeMap<&'static str, u64>,
}

struct RandomCall {
    call: PendingCall,
    client: usize,
    target: Handle,
    method: Method,
    description: String,
}

struct Run {
    harness: Harness,
    rng: ChaCha8Rng,
    /// The accounts, and then the operator.
    clients: Vec<Client>,
    pending_calls: Vec<RandomCall>,
    quota_calls: Vec<PendingCall>,
    /// The highest index of a vat that is known to exist.
    max_vat_index: u64,
}

fn get_weight(&(_, name, ..): &Method) -> u32 {
    match name {
        _ if RARE_METHODS.contains(&name) => 1,
        "swap" | "settle" | "make_offer" | "transfer" | "withdraw" | "issue" | "get_treasury" | "spawn" | "upgrade" => {
            24
        }
        _ => 6,
    }
}

fn create_map(fields: Vec<(&'static str, Value)>) -> Value {
    Box::new(BTreeMap::from_iter(fields))
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut options = HarnessOptions { seed, shard_count: SHARD_COUNT, ..HarnessOptions::default() };
        if seed % 2 == 1 {
            options.kernel.max_batch_bytes = 2 << 10;
            options.kernel.vats.slice_fuel = 50_000;
            (options.kernel.receive_credit_bytes, options.kernel.min_window_bytes) = (32 << 10, 1);
        }
        let mut harness = Harness::new(options);
        let mut clients = Vec::from(ACCOUNT_NAMES.map(|name| {
            let home = harness.create_account(name);
            let relays = [Some(0), Some(1), None]
                .map(|index| harness.spawn(home, &build_relay(index), &NoArguments).unwrap().root);
            let (relays, mut references) = (relays.into(), vec![(Home, home)]);
            references.push((Contract, harness.spawn(home, SWAP_AGENT, &NoArguments).unwrap().root));
            for partition_count in [1, 3] {
                let options = LedgerOptions::<Handle>::new("test", UNITS).with_partition_count(partition_count);
                let mint = harness.create_ledger(home, &options).unwrap();
                references.extend([(Mint, mint), (Purse, harness.call(mint, "get_treasury", &NoArguments).unwrap())]);
            }
            Client { references, relays, ..Client::default() }
        }));
        clients.push(Client { references: vec![(Administration, harness.administration())], ..Client::default() });
        if seed % 4 >= 2 {
            harness.cluster().set_faults(Faults { crash_probability: 0.01, ..Faults::FREQUENT });
        }
        let (rng, pending_calls, quota_calls) = (ChaCha8Rng::seed_from_u64(seed), Vec::new(), Vec::new());
        Self { harness, rng, clients, pending_calls, quota_calls, max_vat_index: 3 }
    }

    /// Prefers a reference into `vat`, because a ledger refuses the purses of others.
    fn choose_reference(&mut self, client: usize, kind: Kind, vat: Option<VatId>) -> Handle {
        let references = &self.clients[client].references;
        let (is_any_kind, is_any_vat) = (self.rng.random_ratio(1, 12), kind != Purse || self.rng.random_ratio(1, 4));
        let mut candidates = Vec::from_iter(references.iter().filter(|entry| is_any_kind || entry.0 == kind));
        candidates.retain(|entry| is_any_vat || vat.is_none_or(|vat| self.harness.get_vat_id(entry.1) == vat));
        candidates.choose(&mut self.rng).map_or(references[0].1, |entry| entry.1)
    }

    /// Returns one of the latest offers to any client, if `client` is the operator, and otherwise to that one.
    fn choose_offer(&mut self, client: usize) -> Option<OfferView> {
        let agent = if client == OPERATOR { self.rng.random_range(0..OPERATOR) } else { client };
        let offers = &self.clients[agent].offers;
        offers[offers.len().saturating_sub(3)..].choose(&mut self.rng).cloned()
    }

    fn predict_id(&mut self, role: Role) -> u64 {
        let shard = self.rng.random_range(1..=SHARD_COUNT);
        if role == Role::Ledger && self.rng.random_ratio(1, 3) {
            return create_partition_vat_id(shard, self.rng.random_range(0..4), shard, 0);
        }
        let first_index = if self.rng.random() { 0 } else { self.max_vat_index.saturating_sub(3) };
        VatId::new(ShardId(shard), role, self.rng.random_range(first_index..self.max_vat_index + 3)).0
    }

    fn create_code(&mut self, client: usize, vat: VatId) -> Value {
        let parameter = if self.rng.random() { Module } else { ModuleHash };
        self.create_value(client, vat, parameter)
    }

    fn create_value(&mut self, client: usize, vat: VatId, parameter: Parameter) -> Value {
        let (number, module) = (self.rng.random_range(0..4_u64), *MODULES.choose(&mut self.rng).unwrap());
        let is_present = self.rng.random_ratio(1, 3);
        match parameter {
            Reference(Contract) if self.rng.random_ratio(1, 3) => Box::new(create_own_handle(1)),
            Reference(kind) => Box::new(self.choose_reference(client, kind, Some(vat))),
            Amount if self.rng.random_ratio(1, 8) => Box::new(vec![number]),
            Amount => Box::new(*[0, 1, 5, 5, 20, 2000, u64::MAX].choose(&mut self.rng).unwrap()),
            Number => Box::new(number),
            OptionalNumber => Box::new(is_present.then_some(number)),
            Key => Box::new(format!("key-{}", self.rng.random_range(0..20))),
            OptionalKey if is_present => self.create_value(client, vat, Key),
            OptionalKey | Null => Box::new(()),
            Flag => Box::new(is_present),
            Name(kind) => Box::new(format!("{kind:?}-{}", number % 2)),
            Path(kind) => Box::new(format!("{}/{kind:?}-{}", ACCOUNT_NAMES[number as usize / 2], number % 2)),
            Module => Box::new(ByteString(module.into())),
            ModuleHash => Box::new(CodeHash::from_code(module).to_string()),
            TokenHash => Box::new(ByteString(vec![number as u8; 32])),
            PredictedId(role) => Box::new(self.predict_id(role)),
            SpawnOptions => create_map(vec![
                ("code", self.create_code(client, vat)),
                ("upgradable", Box::new(module == REGISTRY || is_present)),
            ]),
            UpgradeOptions => create_map(vec![("code", self.create_code(client, vat))]),
            CreationOptions => {
                let policy = is_present.then(|| self.choose_reference(client, Contract, None));
                let options = LedgerOptions {
                    policy,
                    is_seizable: Some(number != 1),
                    ..LedgerOptions::new("test", if number == 0 { ITEMS } else { UNITS })
                };
                Box::new(options.with_partition_count(number.max(1) as u32))
            }
            WalletOptions => {
                let allowance = create_map(vec![("purse", Box::new(self.choose_reference(client, Purse, None)))]);
                let subject = self.create_value(client, vat, Name(Home));
                create_map(vec![("subject", subject), ("purses", create_map(vec![("cash", allowance)]))])
            }
            OfferId => Box::new(self.choose_offer(client).map_or(number, |offer| offer.id)),
            PurseId => Box::new(number << 39 | 1 << 24 | self.rng.random_range(0..8_u64)),
            Allocations => Box::new(Vec::from_iter((0..=number / 2).filter_map(|_| {
                let OfferView { id, give, .. } = self.choose_offer(client)?;
                Some(Allocation { offer_id: id, payout: if is_present { 0_u64.into() } else { give }, change: None })
            }))),
            Fills => Box::new(Vec::from_iter((0..=number / 2).filter_map(|_| {
                let fill = Fill::new(self.choose_offer(client)?.id, number % 2, number % 2);
                Some(Fill { is_last: Some(is_present), ..fill })
            }))),
            Fees => Box::new(Vec::from_iter(
                is_present
                    .then(|| Fee { destination: self.choose_reference(client, Purse, None), amount: 5_u64.into() }),
            )),
            Shard => Box::new(number),
            AccountName => Box::new(ACCOUNT_NAMES[number as usize / 2]),
            SpareAccountName => Box::new(format!("spare-{number}")),
            Terms => create_map(vec![
                ("give", self.create_value(client, vat, Amount)),
                ("want", Box::new(self.rng.random_range(0..2_u64))),
                ("data", Box::new(number % 2)),
                ("timeout_us", Box::new(10_u64.pow(3 + number as u32))),
                ("is_cancellable", Box::new(is_present)),
                ("min_fill", Box::new(self.rng.random_ratio(1, 5).then_some(1))),
                ("group", Box::new(self.rng.random_ratio(1, 8).then_some(Group { id: number % 2, size: 2 }))),
            ]),
        }
    }

    fn start_random_call(&mut self) {
        let method @ (kind, name, parameters, _) = *METHODS.choose_weighted(&mut self.rng, get_weight).unwrap();
        let client = if matches!(kind, Administration | Inspection) {
            OPERATOR
        } else {
            self.rng.random_range(0..ACCOUNT_NAMES.len())
        };
        let target = self.choose_reference(client, kind, None);
        let (vat, mut arguments) = (self.harness.get_vat_id(target), Vec::new());
        for &parameter in parameters.iter().chain(self.rng.random_ratio(1, 40).then_some(&Number)) {
            let is_replaced = self.rng.random_ratio(1, 25);
            let replacement =
                *[Reference(Home), Reference(Purse), Amount, PredictedId(Role::Ledger)].choose(&mut self.rng).unwrap();
            arguments.push(self.create_value(client, vat, if is_replaced { replacement } else { parameter }));
        }
        let (payload, mut handles) = encode_payload(&arguments);
        let relay = self.clients[client].relays.choose(&mut self.rng).copied().filter(|_| self.rng.random_ratio(1, 6));
        let description =
            format!("{name} of vat {vat} with {:02x?} and relay {relay:?}", &payload[..payload.len().min(99)]);
        handles.extend(relay.map(|_| target));
        let target_slot = relay.unwrap_or(target).value;
        let handles = FromIterator::from_iter(handles.into_iter().map(|handle| match handle.kind {
            Handle::OWN => ClientHandle::Own(handle.value),
            _ => ClientHandle::Slot(handle.value),
        }));
        let (method_name, payload) = (name.into(), payload.into());
        let is_urgent = self.rng.random_ratio(1, 10);
        let command = Command::Call { target_slot, method: method_name, payload, handles, is_urgent };
        let call = self.harness.submit_command(target, command);
        self.pending_calls.push(RandomCall { call, client, target, method, description });
    }

    fn set_quota(&mut self, client: usize, name: &'static str, limit: u64) {
        self.clients[client].quotas.insert(name, limit);
        let arguments = (ACCOUNT_NAMES[client], BTreeMap::from([(name, limit)]));
        self.quota_calls.push(self.harness.start_call(self.harness.administration(), "set_quotas", &arguments));
    }

    /// Returns the references in the reply to `call`, once it has arrived.
    fn poll_references(
        &mut self,
        call: PendingCall,
        (_, name, _, kind): Method,
    ) -> Option<Result<Vec<(Kind, Handle)>>> {
        let harness = &mut self.harness;
        Some(match (name, kind) {
            (_, None) => harness.poll_reply::<Data>(call)?.map(|_| Vec::new()),
            ("spawn" | "create_ledger", Some(kind)) => harness.poll_reply(call)?.map(|CreatedVat { root, control }| {
                Vec::from_iter([(kind, root)].into_iter().chain(control.map(|control| (Control, control))))
            }),
            ("get_escrow", Some(kind)) => {
                harness.poll_reply(call)?.map(|EscrowLocation { inspection }| vec![(kind, inspection)])
            }
            ("recover_purses", Some(Purse)) => harness
                .poll_reply(call)?
                .map(|page: Page<Handle>| page.entries.into_iter().map(|purse| (Purse, purse)).collect()),
            (_, Some(kind)) => harness.poll_reply(call)?.map(|reference| vec![(kind, reference)]),
        })
    }

    fn collect_replies(&mut self) {
        for pending_call in std::mem::take(&mut self.pending_calls) {
            let RandomCall { call, client, target, method, .. } = pending_call;
            let Some(result) = self.poll_references(call, method) else {
                self.pending_calls.push(pending_call);
                continue;
            };
            // Some stale references remain as arguments.
            let is_stale = result
                .as_ref()
                .is_err_and(|error| matches!(error.status(), Status::Retired | Status::VatDeleted | Status::Forbidden));
            if is_stale && self.rng.random() {
                self.clients[client]
                    .references
                    .retain(|&entry| matches!(entry.0, Home | Administration) || entry.1 != target);
            }
            for (kind, reference) in result.unwrap_or_default() {
                assert!((method.1, kind) != ("recover_purses", Mint), "recover_purses returned a mint");
                let vat = self.harness.get_vat_id(reference);
                if method.1 == "spawn" {
                    self.max_vat_index = self.max_vat_index.max(vat.index());
                }
                self.clients[client].references.push((kind, reference));
            }
        }
    }

    fn collect_offers(&mut self) {
        for client in &mut self.clients {
            while let Some(message) = self.harness.poll_message(client.references[0].1) {
                if let ("handle_offer", Ok((escrow, offer, _))) =
                    (message.method.as_str(), message.arguments.decode::<(Handle, OfferView, Data)>())
                {
                    client.references.retain(|entry| entry.0 != Escrow);
                    client.references.push((Escrow, escrow));
                    client.offers.push(offer);
                }
            }
        }
    }

    /// Adds a copy of a reference that expires soon, or that permits only some of its methods.
    fn add_restricted_reference(&mut self) {
        let client = &mut self.clients[self.rng.random_range(0..OPERATOR)];
        let (kind, reference) = *client.references.choose(&mut self.rng).unwrap();
        let names = METHODS.iter().filter(|method| method.0 == kind && self.rng.random()).map(|method| method.1);
        let names = Vec::from_iter(names);
        let result = if self.rng.random() {
            self.harness.attenuate(reference, Some(&names), None)
        } else {
            self.harness.attenuate(reference, None, Some(self.harness.get_time_us() + 300_000))
        };
        client.references.extend(result.map(|reference| (kind, reference)));
    }

    fn run_round(&mut self) {
        let shard = ShardId(self.rng.random_range(1..=SHARD_COUNT));
        match self.rng.random_range(0..8) {
            0 => self.harness.cluster().prepare_standby(shard),
            1 => {
                self.harness.cluster().prepare_standby(shard);
                self.harness.cluster().crash_shard(shard);
            }
            2 => self.harness.cluster().crash_shard(shard),
            3 => {
                let (name, limits) = QUOTAS.choose(&mut self.rng).unwrap().clone();
                let (client, limit) = (self.rng.random_range(0..ACCOUNT_NAMES.len()), self.rng.random_range(limits));
                self.set_quota(client, name, limit);
            }
            4 => self.add_restricted_reference(),
            _ => {}
        }
        // The other shards' messages to it then arrive in one packet.
        let is_paused = self.rng.random_ratio(1, 4);
        self.harness.cluster().set_commits_paused(shard, is_paused);
        for _ in 0..self.rng.random_range(1..60) {
            self.start_random_call();
        }
        self.harness.advance_time(Duration::from_millis(*[1, 3, 20, 300].choose(&mut self.rng).unwrap()));
        self.harness.cluster().set_commits_paused(shard, false);
        self.collect_replies();
        self.collect_offers();
    }

    fn list_items<T: DecodeOwned>(&mut self, target: Handle, method: &str) -> Vec<T> {
        let mut listing: Listing<T> = self.harness.call(target, method, &(Data::default(),)).unwrap();
        while !listing.next.is_absent() {
            let page: Listing<T> = self.harness.call(target, method, &(listing.next,)).unwrap();
            listing.items.extend(page.items);
            listing.next = page.next;
        }
        listing.items
    }

    fn list_vats(&mut self) -> Vec<ListedVat> {
        let homes = Vec::from_iter((0..ACCOUNT_NAMES.len()).map(|client| self.clients[client].references[0].1));
        homes.into_iter().flat_map(|home| self.list_items(home, "list_vats")).collect()
    }

    fn settle_calls(&mut self) {
        self.harness.cluster().set_faults(Faults::default());
        self.harness.advance_time(SETTLING_TIME);
        for vat in self.list_vats().into_iter().filter(|vat| vat.state == "suspended") {
            self.harness.call::<()>(self.harness.administration(), "resume_vat", &(vat.vat,)).unwrap();
        }
        self.harness.advance_time(SETTLING_TIME);
        self.collect_replies();
        let alarms = Vec::from_iter(self.harness.cluster().get_statuses().flat_map(|status| status.alarms));
        assert!(alarms.is_empty(), "{alarms:?}");
        let descriptions = Vec::from_iter(self.pending_calls.iter().map(|call| &call.description));
        assert!(descriptions.is_empty(), "unanswered calls: {descriptions:?}");
    }

    fn check_ledgers(&mut self) {
        let mut audited_vats = BTreeSet::new();
        for ListedLedger { vat, partitions, audit } in self.list_items(self.harness.administration(), "list_ledgers") {
            let mut progress: Audit = self.harness.call(audit, "audit", &NoArguments).unwrap();
            while progress.report.is_none() {
                progress = self.harness.call(audit, "audit", &(progress.run,)).unwrap();
            }
            let report = progress.report.unwrap();
            assert!(report.is_balanced && report.hold_count == 0, "ledger {vat}: {report:?}");
            audited_vats.extend(partitions.unwrap_or(vec![vat]));
        }
        let vats = self.list_vats();
        assert!(vats.iter().all(|vat| vat.state == "running"));
        assert_eq!(
            BTreeSet::from_iter(vats.iter().filter(|vat| vat.role == "ledger").map(|vat| vat.vat)),
            audited_vats
        );
    }

    fn check_account(&mut self, client: usize) {
        let home = self.clients[client].references[0].1;
        let UsageReport { usage, quotas } = self.harness.call(home, "get_usage", &NoArguments).unwrap();
        self.clients[client].quotas.iter().for_each(|(&name, &limit)| assert_eq!(quotas[name], limit, "{name}"));

        // The home's count of vats must equal that of the shards.
        let uploads: Vec<ListedUpload> = self.list_items(home, "list_uploads");
        self.set_quota(client, "max_vats", usage["vat_count"] + uploads.len() as u64 * u64::from(SHARD_COUNT));
        self.wait_for_quotas();
        for (upload, shard) in uploads.iter().flat_map(|upload| (1..=SHARD_COUNT).map(move |shard| (upload, shard))) {
            let options = create_map(vec![("code", Box::new(upload.code_hash.clone())), ("shard", Box::new(shard))]);
            self.harness.call::<CreatedVat>(home, "spawn", &(options,)).unwrap();
        }
        let result = self.harness.spawn(home, COUNTER, &NoArguments);
        assert_eq!(result.map(drop).map_err(|error| error.status()), Err(Status::QuotaExceeded));
    }

    fn wait_for_quotas(&mut self) {
        for call in std::mem::take(&mut self.quota_calls) {
            self.harness.wait_for_reply::<BTreeMap<String, u64>>(call).unwrap();
        }
    }
}

#[test]
fn random_calls_include_every_method() {
    let Run { mut harness, clients, .. } = Run::new(0);
    let (home, administration) = (clients[0].references[0].1, harness.administration());
    let mint = clients[0].references.iter().find(|entry| entry.0 == Mint).unwrap().1;
    let mut targets = vec![(Home, home), (Administration, administration), (Mint, mint)];
    targets.push((Control, harness.spawn(home, COUNTER, &NoArguments).unwrap().control));
    targets.push((Inspection, harness.call::<EscrowLocation>(administration, "get_escrow", &(1,)).unwrap().inspection));
    for (kind, method) in [(Ledger, "get_ledger"), (Auditor, "get_auditor"), (Purse, "get_treasury")] {
        targets.push((kind, harness.call(mint, method, &NoArguments).unwrap()));
    }
    for (kind, target) in targets {
        let error = harness.call::<()>(target, "missing", &NoArguments).unwrap_err();
        let mut signatures = error.message().split_once("expected one of").unwrap().1.to_owned();
        while let Some((start, end)) = signatures.find('(').zip(signatures.find(')')) {
            signatures.drain(start..=end);
        }
        let names =
            signatures.split([':', ',', ' ']).filter(|name| !name.is_empty() && !UNLISTED_METHODS.contains(name));
        let listed_names = METHODS.iter().filter(|method| method.0 == kind).map(|method| method.1);
        assert_eq!(BTreeSet::from_iter(names), BTreeSet::from_iter(listed_names), "{kind:?}");
    }
}

#[test]
fn random_calls_stop_no_shard_and_lose_no_unit_or_setting() {
    run_seeds(DEFAULT_SEEDS, |seed| {
        let mut run = Run::new(seed);
        (0..ROUND_COUNT).for_each(|_| run.run_round());
        run.settle_calls();
        run.wait_for_quotas();
        run.check_ledgers();
        (0..ACCOUNT_NAMES.len()).for_each(|client| run.check_account(client));
    });
}
