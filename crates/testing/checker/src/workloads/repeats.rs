//! Two sessions of one account that request each transfer under the same idempotency key, at once and again much later.

use anyhow::Result;
use futures_util::future::try_join_all;
use kenvat_client::Reference;
use rand::seq::IndexedRandom;
use serde_json::json;

use super::context::{Context, encode_reference, retry_request};
use super::market::{LEDGER_COUNT, Trader};
use super::swaps::choose_part;
use crate::history::{Amount, Operation};

const ROUNDS_PER_CONFLICT: u32 = 8;

pub struct RepeatedTransfers {
    pub traders: [Trader; 2],
    /// The traders' purses by session, trader and ledger.
    references: [Vec<Vec<Reference>>; 2],
}

#[derive(Clone)]
struct KeyedTransfer {
    key: u64,
    ledger_index: usize,
    payer_index: usize,
    amount: Amount,
}

impl RepeatedTransfers {
    /// The purses of `traders` are in the session of `home`.
    pub async fn deploy(context: &Context, home: &Reference, traders: [Trader; 2]) -> Result<Self> {
        let second_home = context.open_session(&context.export_token(home).await?).await?.root();
        let mut references = [Vec::new(), Vec::new()];
        for trader in &traders {
            let purses = || trader.purses.iter().map(|purse| &purse.reference);
            references[0].push(purses().cloned().collect());
            references[1].push(try_join_all(purses().map(|purse| context.share_reference(purse, &second_home))).await?);
        }
        Ok(Self { traders, references })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let mut transfers = Vec::new();
        while context.wait_for_next_round().await {
            let ledger_index = rand::random_range(0..LEDGER_COUNT);
            let purses = self.traders.iter().map(|trader| &trader.purses[ledger_index]);
            let balances = try_join_all(purses.map(|purse| purse.read_balance(context))).await?;
            // Half of the transfers of items name the payee's. They must fail again when the payer has those.
            let amount = choose_part(&balances[rand::random_range(0..2)]);
            let transfer =
                KeyedTransfer { key: rand::random(), ledger_index, payer_index: rand::random_range(0..2), amount };
            tokio::join!(self.send_transfer(context, 0, &transfer), self.send_transfer(context, 1, &transfer));
            transfers.push(transfer);

            let mut repeat = transfers.choose(&mut rand::rng()).expect("a transfer was added").clone();
            if rand::random_ratio(1, ROUNDS_PER_CONFLICT) {
                repeat.amount = match repeat.amount {
                    Amount::Units(unit_count) => Amount::Units(unit_count + 1),
                    Amount::Items(items) => Amount::Items([items, vec![1 << 40]].concat()),
                };
            }
            self.send_transfer(context, rand::random_range(0..2), &repeat).await;
        }
        Ok(())
    }

    /// The check judges the response.
    async fn send_transfer(&self, context: &Context, session_index: usize, transfer: &KeyedTransfer) {
        let KeyedTransfer { key, ledger_index, payer_index, amount } = transfer.clone();
        let trader_indexes = [payer_index, 1 - payer_index];
        let [source, destination] = trader_indexes.map(|index| self.traders[index].purses[ledger_index].name);
        let [target, payee] = trader_indexes.map(|index| &self.references[session_index][index][ledger_index]);
        let arguments = json!([encode_reference(payee), amount, null, key.to_string()]);
        let operation = Operation::KeyedTransfer { key, source, destination, amount };
        let recorder = &context.recorder;
        _ = retry_request(async || recorder.send_call(operation.clone(), target, "transfer", &arguments).await).await;
    }
}
