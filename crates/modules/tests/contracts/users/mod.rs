//! Wallets, expiring tokens, a home's lists, and disabled and deleted accounts.

mod closure;
mod holdings;
mod returned_references;
mod wallet_changes;
mod wallets;

use std::collections::BTreeMap;

use kenvat_harness::HarnessOptions;
use kenvat_interface::{Allowance, ByteString, Decode, DecodeOwned, Handle, Result, WalletContents, WalletOptions};
use kenvat_protocol::{ShardId, Token, TokenHash};

use crate::market::Market;

const DAY_US: u64 = 86_400_000_000;

#[derive(Decode)]
#[value(crate = kenvat_interface)]
struct ListPage<T> {
    items: Vec<T>,
    next: Option<String>,
}

fn create_faulty_market(seed: u64) -> Market {
    Market::new(HarnessOptions { seed, faults: kenvat_harness::Faults::FREQUENT, ..HarnessOptions::default() })
}

fn list_items<T: DecodeOwned>(market: &mut Market, home: Handle, method: &str) -> Vec<T> {
    let (mut items, mut cursor) = (Vec::new(), None);
    loop {
        let page: ListPage<T> = market.call(home, method, &(&cursor,)).unwrap();
        items.extend(page.items);
        cursor = page.next;
        if cursor.is_none() {
            return items;
        }
    }
}

/// Returns the options of a wallet whose only purse has the name `cash`.
fn create_options(subject: &str, purse: Handle, limit: Option<u64>, period_us: Option<u64>) -> WalletOptions {
    let purses = BTreeMap::from([("cash".into(), Allowance { purse, limit, period_us })]);
    WalletOptions { subject: subject.into(), purses, references: None }
}

/// `seed` must differ from that of every other token of the test.
fn export_expiring_token(market: &mut Market, target: Handle, seed: u8, lifetime_us: u64) -> Result<Token> {
    let (home, secret, expiry_us) = (market.home, [seed; 32], market.get_time_us() + lifetime_us);
    let hash = ByteString(TokenHash::from_secret(&secret).0.into());
    let location: BTreeMap<String, u32> = market.call(home, "export_token", &(target, hash, "login", expiry_us))?;
    Ok(Token { shard: ShardId(location["shard"]), secret })
}

/// Returns the wallet in a new session of its user, and its contents.
fn log_in(market: &mut Market, wallet: Handle, seed: u8, lifetime_us: u64) -> Result<(Handle, WalletContents)> {
    let token = export_expiring_token(market, wallet, seed, lifetime_us)?;
    let wallet = market.open_session(token)?;
    Ok((wallet, market.query(wallet, "get_contents")))
}

/// Returns the account's new home.
fn rotate_token(market: &mut Market, name: &str) -> Handle {
    let admin_token = market.cluster().admin_token();
    let administration = market.open_session(admin_token).unwrap();
    let token = market.request_token(administration, "rotate_token", &name).unwrap();
    market.open_session(token).unwrap()
}
