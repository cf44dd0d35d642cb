//! Short, random programs in which up to three sessions use all of a small ledger's features at once.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use futures_util::future::{join_all, try_join_all};
use kenvat_client::Reference;
use kenvat_client::json::{convert_bytes, convert_integer};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::context::{Context, encode_reference, retry_request};
use super::swaps::choose_race_delay_us;
use crate::history::{Action, Amount, MoveMethod, Operation, ProgramCall};

/// After that many, new accounts and vats take over, on other shards.
const PROGRAMS_PER_DEPLOYMENT: usize = 24;
const ROUNDS_PER_PROGRAM: u32 = 2;
/// The time of the check is exponential in this number.
const ACTIONS_PER_PROGRAM: u64 = 16;
const CALLER_COUNT: usize = 3;
/// The callers before this one belong to the issuer's account, and so share their idempotency keys.
const FOREIGN_CALLER: usize = 2;
const INITIAL_COUNT_PER_PURSE: u64 = Action::SUPPLY_COUNT / Action::PURSE_COUNT as u64;
const JOURNAL_ENTRY_COUNT: u32 = 128;
/// Longer than any outage, so that it is neither a policy's timeout nor the end of a spending period.
const WEEK_US: u64 = 7 * 86_400_000_000;
/// The only purse that another account than the issuer's can have created.
const HOLDER_PURSE: usize = Action::PURSE_COUNT - 1;
const WALLET_SUBJECT: &str = "holder";

struct Deployment {
    /// The issuer's. Its session is that of caller 0.
    home: Reference,
    /// The same vat in each caller's session. It passes on the references of each program.
    registries: [Reference; CALLER_COUNT],
    agent: Reference,
    policy: Reference,
    is_foreign_caller_blocked: bool,
}

/// The references of one caller.
struct References {
    purses: Vec<Reference>,
    mint: Reference,
    facet: Reference,
    auditor: Reference,
    agent: Reference,
}

struct Program<'a> {
    context: &'a Context,
    deployment: &'a Deployment,
    id: u64,
    is_fungible: bool,
    has_policy: bool,
    has_journal: bool,
    has_wallet: bool,
    /// The home of the account that has created [`HOLDER_PURSE`], if the program may delete that.
    holder: Option<Reference>,
    references: Vec<References>,
    purse_ids: Vec<Value>,
    /// What `revoke_purse` has returned, in the session of caller 0.
    renewed_purses: RefCell<[Option<Reference>; Action::PURSE_COUNT]>,
}

pub async fn run_until_stopped(context: &Context) -> Result<()> {
    loop {
        let deployment = Deployment::deploy(context).await?;
        for _ in 0..PROGRAMS_PER_DEPLOYMENT {
            if !context.wait_for_random_round(ROUNDS_PER_PROGRAM).await {
                return Ok(());
            }
            Program::deploy(context, &deployment).await?.run_actions().await?;
        }
    }
}

impl Deployment {
    async fn deploy(context: &Context) -> Result<Self> {
        let (home, foreign_home) = tokio::try_join!(context.create_home(), context.create_home())?;
        let spawn_vat = async |module| anyhow::Ok(context.spawn_vat(&home, module).await?.root);
        let (registry, agent, policy) = tokio::try_join!(
            spawn_vat(kenvat_modules::REGISTRY),
            spawn_vat(kenvat_modules::SWAP_AGENT),
            spawn_vat(kenvat_modules::CURRENCY_ISSUER),
        )?;
        let is_foreign_caller_blocked = rand::random_ratio(1, 3);
        let arguments = json!([convert_integer(foreign_home.vat().0), is_foreign_caller_blocked]);
        context.call_method(&policy, "set_blocked", arguments).await?;
        let delegated = context.open_session(&context.export_token(&registry).await?).await?.root();
        let foreign = context.share_reference(&registry, &foreign_home).await?;
        Ok(Self { home, registries: [registry, delegated, foreign], agent, policy, is_foreign_caller_blocked })
    }

    /// Prefers the callers' shards, since a ledger has other paths for those.
    fn choose_placement(&self, context: &Context) -> Value {
        let caller_shard = self.registries[rand::random_range(0..CALLER_COUNT)].session().root().vat().shard().0;
        json!({"spread": if rand::random() { caller_shard } else { context.choose_shard() } - 1})
    }

    async fn create_facet(&self, context: &Context, purse: &Reference, has_wallet: bool) -> Result<Reference> {
        let (limit, period_us) = (Action::FACET_LIMIT, rand::random::<bool>().then_some(WEEK_US));
        if !has_wallet {
            return context.fetch_reference(purse, "create_spending_facet", json!([limit, period_us])).await;
        }
        let purses = json!({"main": {"purse": encode_reference(purse), "limit": limit, "period_us": period_us}});
        let arguments = json!([{"subject": WALLET_SUBJECT, "purses": purses}, true]);
        let wallet = context.fetch_reference(&self.home, "create_wallet", arguments).await?;
        let contents = context.call_method(&wallet, "get_contents", json!([])).await?;
        let slot = contents.to_json()?["purses"]["main"]["spending"]["$ref"].clone();
        let references = (0..3).map(|index| contents.get_reference(index)).collect::<Result<Vec<_>, _>>()?;
        let facet = references.into_iter().find(|reference| slot == reference.slot());
        facet.ok_or_else(|| anyhow::anyhow!("the wallet's contents have no spending facet"))
    }

    async fn share_references(&self, context: &Context, references: &[Reference]) -> Result<Vec<References>> {
        let arguments = json!(["program", convert_bytes(&[]), Vec::from_iter(references.iter().map(encode_reference))]);
        context.call_method(&self.registries[0], "put", arguments).await?;
        let fetch_references = async |registry| {
            let reply = context.call_method(registry, "get", json!(["program"])).await?;
            let [mint, facet, auditor, agent] = [0, 1, 2, 3].map(|index| reply.get_reference(index));
            let purses = (4..references.len()).map(|index| reply.get_reference(index)).collect::<Result<_, _>>()?;
            anyhow::Ok(References { purses, mint: mint?, facet: facet?, auditor: auditor?, agent: agent? })
        };
        try_join_all(self.registries.iter().map(fetch_references)).await
    }
}

impl<'a> Program<'a> {
    async fn deploy(context: &'a Context, deployment: &'a Deployment) -> Result<Self> {
        let (is_fungible, has_policy) = (rand::random_ratio(3, 4), rand::random_ratio(1, 3));
        let (has_journal, has_wallet) = rand::random();
        let last_item = Action::SUPPLY_COUNT - 1;
        let options = json!([{
            "name": "program",
            "supply": match is_fungible {
                true => json!({"units": Action::SUPPLY_COUNT}),
                false => json!({"items": {"first": 0, "last": last_item}}),
            },
            "partition_count": if is_fungible && rand::random_ratio(1, 4) { 2 } else { 1 },
            "policy": has_policy.then(|| encode_reference(&deployment.policy)),
            "policy_timeout_us": has_policy.then_some(WEEK_US),
            "is_seizable": true,
        }]);
        let mint = context.fetch_reference(&deployment.home, "create_ledger", options).await?;
        if has_journal {
            context.call_method(&mint, "enable_journal", json!([JOURNAL_ENTRY_COUNT])).await?;
        }
        let fetch_facet = |method| context.fetch_reference(&mint, method, json!([]));
        let (treasury, auditor) = tokio::try_join!(fetch_facet("get_treasury"), fetch_facet("get_auditor"))?;
        let holder = if rand::random_ratio(1, 6) { Some(context.create_home().await?) } else { None };
        let create_purse = async |purse| {
            let arguments = json!([0, deployment.choose_placement(context)]);
            let Some(holder) = holder.as_ref().filter(|_| purse == HOLDER_PURSE) else {
                return context.fetch_reference(&treasury, "withdraw", arguments).await;
            };
            let shared_treasury = context.share_reference(&treasury, holder).await?;
            let purse = context.fetch_reference(&shared_treasury, "withdraw", arguments).await?;
            context.share_reference(&purse, &deployment.home).await
        };
        let mut purses = try_join_all((1..Action::PURSE_COUNT).map(create_purse)).await?;
        purses.insert(Action::TREASURY, treasury);
        let get_id = async |purse| anyhow::Ok(context.call_method(purse, "get_id", json!([])).await?.to_json()?);
        let (purse_ids, facet) = tokio::try_join!(
            try_join_all(purses.iter().map(get_id)),
            deployment.create_facet(context, &purses[Action::FACET_PURSE], has_wallet),
        )?;
        let references = [vec![mint, facet, auditor, deployment.agent.clone()], purses].concat();
        Ok(Self {
            context,
            deployment,
            id: rand::random_range(0..1 << 53),
            is_fungible,
            has_policy,
            has_journal,
            has_wallet,
            holder,
            references: deployment.share_references(context, &references).await?,
            purse_ids,
            renewed_purses: RefCell::default(),
        })
    }

    async fn run_actions(&self) -> Result<()> {
        let mut generator = ActionGenerator::new(self.is_fungible, self.holder.is_some());
        join_all(generator.list_initial_issues().into_iter().map(|issue| self.send_action(0, issue))).await;
        let only_caller = rand::random_ratio(1, 3).then(|| rand::random_range(0..CALLER_COUNT));
        let actions = (0..ACTIONS_PER_PROGRAM).flat_map(|_| generator.generate_actions(only_caller));
        let (max_delay_us, mut delay_us) = (choose_race_delay_us() / 2, 0);
        let schedule = Vec::from_iter(actions.map(|(caller, action)| {
            // Calls with equal delays are pipelined.
            delay_us += if rand::random_ratio(1, 3) { rand::random_range(0..=max_delay_us) } else { 0 };
            (Duration::from_micros(delay_us), caller, action)
        }));
        let run_action = async |(delay, caller, action)| {
            tokio::time::sleep(delay).await;
            match action {
                Action::Revoke { purse, deletes_account: false } => self.revoke_purse(purse).await,
                Action::Revoke { deletes_account: true, .. } => self.delete_holder().await,
                Action::Audit => self.run_audit(caller).await,
                _ => self.send_action(caller, action).map(Ok).await,
            }
        };
        try_join_all(schedule.into_iter().map(run_action)).await?;
        let read_purse = async |purse| {
            self.read_balance(purse).await;
            if self.has_journal {
                self.send_action(0, Action::ReadStatement { purse }).await;
            }
        };
        tokio::join!(join_all((0..Action::PURSE_COUNT).map(read_purse)), self.send_action(0, Action::ReadLimit));
        self.run_audit(0).await
    }

    async fn revoke_purse(&self, purse: usize) -> Result<()> {
        let operation = self.describe_action(0, Action::Revoke { purse, deletes_account: false });
        let home = &self.deployment.home;
        let arguments = json!([encode_reference(&self.references[0].purses[purse])]);
        if let Ok(reply) = self.context.recorder.send_call(operation, home, "revoke_purse", &arguments).await {
            self.renewed_purses.borrow_mut()[purse] = Some(reply.get_reference(0)?);
            self.read_balance(purse).await;
        }
        Ok(())
    }

    /// The issuer inherits the purse. If it finds none, that counts as a read of an empty one.
    async fn delete_holder(&self) -> Result<()> {
        let (context, home, purse) = (self.context, &self.deployment.home, HOLDER_PURSE);
        let accounts = self.holder.iter().chain([home]).map(|home| convert_integer(home.vat().0));
        let operation = self.describe_action(0, Action::Revoke { purse, deletes_account: true });
        context.call_administration(operation, "delete_account", accounts.collect()).await?;
        let (ledger, mut cursor) = (encode_reference(&self.references[0].mint), Value::Null);
        loop {
            let reply = context.call_method(home, "recover_purses", json!([ledger, cursor])).await?;
            let mut page = reply.to_json()?;
            for index in 0..page["entries"].as_array().map_or(0, Vec::len) {
                let reference = reply.get_reference(index)?;
                // The program can close any other purse meanwhile.
                let id = retry_request(async || reference.call_json("get_id", &json!([])).await?.to_json()).await;
                if id.is_ok_and(|id| id == self.purse_ids[purse]) {
                    self.renewed_purses.borrow_mut()[purse] = Some(reference);
                    self.read_balance(purse).await;
                    return Ok(());
                }
            }
            cursor = page["next"].take();
            if cursor.is_null() {
                let operation = self.describe_action(0, Action::ReadBalance { purse, is_renewed: true });
                context.recorder.write_response(context.recorder.write_request(operation, None), Ok(0.into()));
                return Ok(());
            }
        }
    }

    async fn read_balance(&self, purse: usize) {
        let is_renewed = self.renewed_purses.borrow()[purse].is_some();
        self.send_action(0, Action::ReadBalance { purse, is_renewed }).await;
    }

    async fn run_audit(&self, caller: usize) -> Result<()> {
        let (operation, auditor) = (self.describe_action(caller, Action::Audit), &self.references[caller].auditor);
        let mut progress = Value::Null;
        while progress["report"].is_null() {
            let arguments = json!([progress["run"]]);
            progress = self.context.require_call(operation.clone(), auditor, "audit", arguments).await?.to_json()?;
        }
        Ok(())
    }

    fn describe_action(&self, caller: usize, action: Action) -> Operation {
        use MoveMethod::*;
        let needs_approval =
            matches!(action, Action::Offer { .. } | Action::Move { method: Transfer | Spend | Deposit | Withdraw, .. });
        let is_blocked = self.has_policy && caller == FOREIGN_CALLER && self.deployment.is_foreign_caller_blocked;
        let (program, is_fungible, is_vetoed) = (self.id, self.is_fungible, needs_approval && is_blocked);
        Operation::Program(ProgramCall {
            program,
            caller,
            is_fungible,
            is_vetoed,
            has_wallet: Some(self.has_wallet),
            action,
        })
    }

    /// The check judges the response.
    async fn send_action(&self, caller: usize, action: Action) {
        let (target, method, arguments) = self.encode_action(caller, &action);
        _ = self.context.recorder.send_call(self.describe_action(caller, action), &target, method, &arguments).await;
    }

    fn encode_action(&self, caller: usize, action: &Action) -> (Reference, &'static str, Value) {
        let References { purses, mint, facet, agent, .. } = &self.references[caller];
        let renewed_purses = self.renewed_purses.borrow();
        let get_newest = |purse: usize| renewed_purses[purse].as_ref().unwrap_or(&purses[purse]);
        let (target, method, arguments) = match *action {
            Action::Move { method, id, is_keyed, source, destination, ref amount } => {
                let (memo, key) = (id.to_string(), is_keyed.then(|| id.to_string()));
                let (payer, payee) = (&purses[source], &purses[destination.unwrap_or(source)]);
                match method {
                    MoveMethod::Transfer => (payer, "transfer", json!([encode_reference(payee), amount, memo, key])),
                    MoveMethod::Spend => (facet, "transfer", json!([encode_reference(payee), amount, memo, key])),
                    MoveMethod::Deposit => (payee, "deposit", json!([encode_reference(payer), amount, memo])),
                    MoveMethod::Withdraw => (payer, "withdraw", json!([amount, {"spread": id}, key])),
                    MoveMethod::Issue => (mint, "issue", json!([encode_reference(payee), amount, null, key, memo])),
                    MoveMethod::Redeem => (mint, "redeem", json!([encode_reference(payer), amount, key, memo])),
                    MoveMethod::Seize => (mint, "seize", json!([self.purse_ids[source], amount, memo, key])),
                }
            }
            Action::Offer { offer_key, uses_facet, source, destination, ref amount } => {
                let terms =
                    json!({"give": amount, "want": 0, "data": self.id, "timeout_us": 4 * choose_race_delay_us()});
                let arguments =
                    json!([offer_key, encode_reference(agent), encode_reference(&purses[destination]), terms]);
                (if uses_facet { facet } else { &purses[source] }, "make_offer", arguments)
            }
            Action::Cancel { offer_key, source } => (&purses[source], "cancel_offer", json!([offer_key])),
            Action::ReadBalance { purse, is_renewed } => {
                (if is_renewed { get_newest(purse) } else { &purses[purse] }, "get_balance", json!([]))
            }
            Action::ReadStatement { purse } => (get_newest(purse), "get_statement", json!([])),
            Action::ReadLimit => (facet, "get_spending_limit", json!([])),
            Action::SetFrozen { purse: None, is_frozen } => (mint, "set_frozen", json!([is_frozen])),
            Action::SetFrozen { purse: Some(purse), is_frozen } => {
                (mint, "set_purse_frozen", json!([self.purse_ids[purse], is_frozen]))
            }
            Action::CloseFacet if self.has_wallet => (&self.deployment.home, "delete_wallet", json!([WALLET_SUBJECT])),
            Action::CloseFacet => (facet, "close", json!([])),
            Action::ClosePurse { purse } => (&purses[purse], "close", json!([])),
            Action::Revoke { .. } | Action::Audit => unreachable!("{action:?} takes several calls"),
        };
        (target.clone(), method, arguments)
    }
}

struct ActionGenerator {
    is_fungible: bool,
    has_holder: bool,
    last_id: u64,
    /// The purse of each unit or item, if all moves so far succeed.
    expected_purses: Vec<Option<usize>>,
    /// Actions that belong later in the program, with their callers.
    deferred_actions: Vec<(usize, Action)>,
    is_revocation_generated: bool,
    is_facet_closure_generated: bool,
}

impl ActionGenerator {
    fn new(is_fungible: bool, has_holder: bool) -> Self {
        let get_purse = |item| Some((item / INITIAL_COUNT_PER_PURSE) as usize);
        Self {
            is_fungible,
            has_holder,
            last_id: 0,
            expected_purses: Vec::from_iter((0..Action::SUPPLY_COUNT).map(get_purse)),
            deferred_actions: Vec::new(),
            is_revocation_generated: false,
            is_facet_closure_generated: false,
        }
    }

    fn list_initial_issues(&mut self) -> Vec<Action> {
        let create_issue = |purse| {
            let amount = self.create_amount(self.list_items(purse));
            self.create_move(MoveMethod::Issue, Action::TREASURY, Some(purse), amount)
        };
        (1..Action::PURSE_COUNT).map(create_issue).collect()
    }

    /// Returns the next actions with their callers.
    fn generate_actions(&mut self, only_caller: Option<usize>) -> Vec<(usize, Action)> {
        let caller = only_caller.unwrap_or_else(|| rand::random_range(0..CALLER_COUNT));
        let mut actions = Vec::from_iter(self.deferred_actions.extract_if(.., |_| rand::random()));
        let (purse, other_purse) = (choose_purse(), rand::random_range(1..Action::PURSE_COUNT));
        let action = match rand::random_range(0..64) {
            0..12 => Action::ReadBalance { purse, is_renewed: false },
            12..15 => Action::ReadLimit,
            15..19 => {
                let purse = rand::random::<bool>().then_some(other_purse);
                self.deferred_actions.push((caller, Action::SetFrozen { purse, is_frozen: false }));
                Action::SetFrozen { purse, is_frozen: true }
            }
            kind @ (19..21 | 31..40)
                if (kind < 21 || self.has_holder) && !std::mem::replace(&mut self.is_revocation_generated, true) =>
            {
                let purse = if self.has_holder { HOLDER_PURSE } else { other_purse };
                return [actions, vec![(0, Action::Revoke { purse, deletes_account: self.has_holder })]].concat();
            }
            21 if !std::mem::replace(&mut self.is_facet_closure_generated, true) => {
                return [actions, vec![(0, Action::CloseFacet)]].concat();
            }
            22..24 => {
                let items = self.list_items(other_purse);
                let amount = self.move_items(items, Some(Action::TREASURY));
                actions
                    .push((caller, self.create_move(MoveMethod::Redeem, other_purse, Some(Action::TREASURY), amount)));
                Action::ClosePurse { purse: other_purse }
            }
            24 => Action::Audit,
            25..28 => self.generate_offer(caller),
            28..31 => {
                actions.push((caller, self.generate_offer(caller)));
                self.generate_offer(caller)
            }
            _ => self.generate_move(caller, only_caller),
        };
        actions.push((caller, action));
        actions
    }

    fn generate_offer(&mut self, caller: usize) -> Action {
        let (offer_key, uses_facet) = (rand::random_range(0..1 << 53), rand::random_ratio(1, 3));
        let source = if uses_facet { Action::FACET_PURSE } else { choose_purse() };
        if rand::random_ratio(1, 4) {
            self.deferred_actions.push((caller, Action::Cancel { offer_key, source }));
        }
        let amount = self.choose_amount(source, Some(source));
        Action::Offer { offer_key, uses_facet, source, destination: choose_purse(), amount }
    }

    fn generate_move(&mut self, caller: usize, only_caller: Option<usize>) -> Action {
        use MoveMethod::*;
        let methods = [Transfer, Transfer, Transfer, Spend, Spend, Deposit, Withdraw, Issue, Issue, Redeem, Seize];
        let method = *methods.choose(&mut rand::rng()).expect("`methods` is not empty");
        let source = match method {
            Issue => Action::TREASURY,
            Spend => Action::FACET_PURSE,
            Redeem | Seize => rand::random_range(1..Action::PURSE_COUNT),
            Transfer | Deposit | Withdraw => choose_purse(),
        };
        let destination = match method {
            Withdraw => None,
            Redeem | Seize => Some(Action::TREASURY),
            _ => Some((source + rand::random_range(1..Action::PURSE_COUNT)) % Action::PURSE_COUNT),
        };
        let amount = self.choose_amount(source, destination);
        let mut action = self.create_move(method, source, destination, amount);
        let can_repeat = method != Deposit && caller != FOREIGN_CALLER;
        if let Action::Move { is_keyed, .. } = &mut action
            && can_repeat
            && rand::random_ratio(1, 3)
        {
            *is_keyed = true;
            let repeating_caller = only_caller.unwrap_or_else(|| rand::random_range(0..FOREIGN_CALLER));
            self.deferred_actions.push((repeating_caller, action.clone()));
        }
        action
    }

    fn create_move(&mut self, method: MoveMethod, source: usize, destination: Option<usize>, amount: Amount) -> Action {
        self.last_id += 1;
        Action::Move { method, id: self.last_id, is_keyed: false, source, destination, amount }
    }

    fn list_items(&self, purse: usize) -> Vec<u64> {
        (0..Action::SUPPLY_COUNT).filter(|&item| self.expected_purses[item as usize] == Some(purse)).collect()
    }

    /// The amount is not empty, and often the purse's whole expected balance or a little more.
    fn choose_amount(&mut self, source: usize, destination: Option<usize>) -> Amount {
        let available_items = self.list_items(source);
        let mut items =
            Vec::from_iter(available_items.choose_multiple(&mut rand::rng(), rand::random_range(1..6)).copied());
        let extra_item = rand::random_range(0..Action::SUPPLY_COUNT);
        if items.is_empty() || (!items.contains(&extra_item) && rand::random_ratio(1, 6)) {
            items.push(extra_item);
            return self.create_amount(items);
        }
        self.move_items(items, destination)
    }

    fn move_items(&mut self, items: Vec<u64>, destination: Option<usize>) -> Amount {
        items.iter().for_each(|&item| self.expected_purses[item as usize] = destination);
        self.create_amount(items)
    }

    fn create_amount(&self, mut items: Vec<u64>) -> Amount {
        items.sort_unstable();
        if self.is_fungible { Amount::Units(items.len() as u64) } else { Amount::Items(items) }
    }
}

fn choose_purse() -> usize {
    rand::random_range(0..Action::PURSE_COUNT)
}
