//! Holds purses under keys that its owner chooses, and trades with them.
//!
//! Most methods pass the call on together with the right to reply. The ledger then answers the caller directly, and
//! the trader keeps no state for the call.
#![no_std]

extern crate alloc;

use alloc::string::String;
use alloc::vec::Vec;

use kenvat::rights::limits::MAX_PAGE_ENTRY_COUNT;
use kenvat::rights::{Amount, Outcome, PurseRef, Receipt, Terms};
use kenvat::{CallSet, Contract, Encoded, Error, IdMap, List, Page, Reference, Reply, Response, Result, Role, Shared};
use kenvat::{ensure, format_error};

/// The key, status code and message of an entry that `open_purses` did not open.
type Failure = (u64, u32, String);

#[derive(Default)]
struct Trader {
    purses: IdMap<PurseRef>,
    /// The keys that are reserved while `open_purses` waits for their purses.
    opening_keys: IdMap<()>,
    paid_count: u64,
}

fn describe_failure(key: u64, error: &Error) -> Failure {
    (key, error.status() as u32, error.message().into())
}

#[kenvat::object]
impl Trader {
    /// Offers from the purse `give_key`, with the payout going to the purse `want_key`.
    pub fn make_offer(
        &self,
        offer_key: u64,
        agent: Reference,
        give_key: u64,
        want_key: u64,
        terms: Encoded<'_, Terms>,
        reply: &mut Reply<Receipt>,
    ) -> Result {
        self.get_purse(give_key)?.make_offer(offer_key, &agent, self.get_purse(want_key)?, terms).forward(reply)
    }

    pub fn cancel_offer(&self, give_key: u64, offer_key: u64, reply: &mut Reply) -> Result {
        self.get_purse(give_key)?.cancel_offer(offer_key).forward(reply)
    }

    pub fn transfer(
        &self,
        source_key: u64,
        destination_key: u64,
        amount: Encoded<'_, Amount>,
        memo: Option<&str>,
        reply: &mut Reply,
    ) -> Result {
        self.get_purse(source_key)?.transfer(self.get_purse(destination_key)?, amount, memo).forward(reply)
    }

    pub fn get_balance(&self, key: u64, reply: &mut Reply<Amount>) -> Result {
        self.get_purse(key)?.get_balance().forward(reply)
    }

    /// Like `make_offer`, but the trader itself receives the receipt, and then answers with it.
    pub fn trade(
        &self,
        offer_key: u64,
        agent: Reference,
        give_key: u64,
        want_key: u64,
        terms: Encoded<'_, Terms>,
        reply: &mut Reply<Receipt>,
    ) -> Result {
        self.get_purse(give_key)?.make_offer(offer_key, &agent, self.get_purse(want_key)?, terms).relay(reply)
    }

    /// Like `trade`, written as most contracts would: a task awaits the receipt, and stays in the heap until then.
    pub async fn await_trade(
        this: Shared<Self>,
        offer_key: u64,
        agent: Reference,
        give_key: u64,
        want_key: u64,
        terms: Terms,
    ) -> Result<Receipt> {
        let promise = {
            let trader = this.borrow();
            trader.get_purse(give_key)?.make_offer(offer_key, &agent, trader.get_purse(want_key)?, &terms).start()?
        };
        let receipt = promise.await?;
        this.borrow_mut().paid_count += u64::from(receipt.outcome == Outcome::Paid);
        Ok(receipt)
    }

    /// Returns how many `trade` and `await_trade` calls were paid.
    pub fn get_paid_count(&self) -> u64 {
        self.paid_count
    }

    /// Withdraws each amount from its source into a new purse, and returns the entries that failed.
    pub fn open_purses(
        this: Shared<Self>,
        entries: List<'_, (u64, PurseRef, Encoded<'_, Amount>)>,
        reply: &mut Reply<Vec<Failure>>,
    ) {
        let mut keys = Vec::with_capacity(entries.remaining_count());
        let (mut calls, mut failures, mut reply) = (CallSet::default(), Vec::new(), reply.take());
        for entry in entries {
            // The panic undoes the withdrawals of the earlier entries.
            let (key, source, amount) = entry.unwrap_or_else(|error| panic!("`entries`: {error}"));
            let mut trader = this.borrow_mut();
            match trader.check_new_purse(key, &source).and_then(|()| calls.start_call(source.withdraw(amount))) {
                Ok(_) => {
                    trader.opening_keys.insert(key, ());
                    keys.push(key);
                }
                Err(error) => failures.push(describe_failure(key, &error)),
            }
        }
        kenvat::spawn(async move {
            while let Some((index, result)) = calls.receive_result().await {
                let mut trader = this.borrow_mut();
                trader.opening_keys.remove(keys[index]);
                match result {
                    Ok(purse) => _ = trader.purses.insert(keys[index], purse),
                    Err(error) => failures.push(describe_failure(keys[index], &error)),
                }
            }
            reply.send_value(failures);
        });
    }

    /// Stores a purse, or a facet of one.
    pub fn add_purse(&mut self, key: u64, purse: PurseRef) -> Result {
        self.check_new_purse(key, &purse)?;
        self.purses.insert(key, purse);
        Ok(())
    }

    pub fn get_purse(&self, key: u64) -> Result<&PurseRef> {
        self.purses.get(key).ok_or_else(|| create_key_error(key))
    }

    pub fn remove_purse(&mut self, key: u64) -> Result<PurseRef> {
        self.purses.remove(key).ok_or_else(|| create_key_error(key))
    }

    pub fn get_deposit_facet(&self, key: u64, reply: &mut Reply<PurseRef>) -> Result {
        self.get_purse(key)?.get_deposit_facet().forward(reply)
    }

    /// Reads up to `max_count` balances from their ledgers. Facets that cannot read are left out.
    pub fn get_balances(
        &self,
        cursor: Option<u64>,
        max_count: usize,
        reply: &mut Reply<Page<(u64, Amount)>>,
    ) -> Result {
        let mut purses = self.purses.iter_from(cursor.unwrap_or(0));
        let (mut calls, mut keys) = (CallSet::default(), Vec::new());
        for (key, purse) in purses.by_ref().take(max_count.clamp(1, MAX_PAGE_ENTRY_COUNT)) {
            calls.start_call(purse.get_balance())?;
            keys.push(key);
        }
        let next = purses.next().map(|(key, _)| IdMap::<PurseRef>::get_position(key));
        let mut reply = reply.take();
        kenvat::spawn(async move {
            let mut entries = Vec::with_capacity(keys.len());
            while let Some((index, result)) = calls.receive_result().await {
                match result {
                    Ok(balance) => entries.push((keys[index], balance)),
                    Err(error) if error.status() == kenvat::Status::Forbidden => {}
                    Err(error) => return reply.send_error(error),
                }
            }
            reply.send_value(Page { entries, next });
        });
        Ok(())
    }

    fn check_new_purse(&self, key: u64, purse: &PurseRef) -> Result {
        let is_used = self.purses.contains_key(key) || self.opening_keys.contains_key(key);
        ensure!(!is_used, InvalidArgument, "key {key} is in use");
        ensure!(purse.has_role(Role::Ledger), InvalidArgument, "the purse for key {key} is not in a genuine ledger");
        Ok(())
    }
}

#[cold]
fn create_key_error(key: u64) -> Error {
    format_error!(InvalidArgument, "the trader has no purse with key {key}")
}

impl Contract for Trader {
    type Arguments = ();

    const ERRORS_HAVE_NO_EFFECT: bool = true;

    fn start((): ()) -> Result<Self> {
        Ok(Self::default())
    }

    /// Completes `trade`.
    fn handle_relayed_reply(&mut self, response: Response<'_>, reply: Reply) {
        let result = response.decode::<Receipt>();
        self.paid_count += u64::from(matches!(result, Ok(Receipt { outcome: Outcome::Paid, .. })));
        reply.cast().send_result(result);
    }
}

kenvat::export_contract!(Trader);
