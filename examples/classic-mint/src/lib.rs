//! The mint of Dr. SES (Miller, Van Cutsem and Tulloh, 2013): money that rests on unforgeable references alone.
//!
//! It uses no ledger, so holders trust this code and the holder of the root object, who can create money.

use kenvat::{Exported, Result, ensure};

#[derive(Default)]
struct Mint {
    /// The sum of all balances, so none of them can overflow.
    supply: u64,
}

#[kenvat::object]
impl Mint {
    /// Creates money in a new purse.
    pub fn issue(&mut self, amount: u64) -> Result<Exported<Purse>> {
        self.supply = self.supply.checked_add(amount).ok_or("the supply would overflow")?;
        Ok(Exported::new(Purse { balance: amount }))
    }
}

struct Purse {
    balance: u64,
}

#[kenvat::object]
impl Purse {
    pub fn get_balance(&self) -> u64 {
        self.balance
    }

    /// Creates an empty purse of the same currency.
    pub fn create_purse(&self) -> Exported<Purse> {
        Exported::new(Purse { balance: 0 })
    }

    /// Moves `amount` from `source` into this purse. The type of `source` admits only a purse of this mint.
    pub fn deposit(&mut self, source: Exported<Purse>, amount: u64) -> Result {
        let mut source = source.try_borrow_mut().map_err(|_| "`source` is the receiving purse")?;
        ensure!(amount <= source.balance, "amount {amount} exceeds the balance of `source`");
        source.balance -= amount;
        self.balance += amount;
        Ok(())
    }
}

kenvat::export_contract!(Mint: Default);
