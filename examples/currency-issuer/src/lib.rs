//! Issues a right from its mint. Named as the ledger's policy, it also vetoes blocked accounts and agents.
#![no_std]

use kenvat::rights::{Amount, LedgerRef, MintRef, Policy, PolicyRequest, PurseRef};
use kenvat::{Contract, Encoded, IdMap, Reply, Result, Role, ensure, format_error};

#[derive(Default)]
struct CurrencyIssuer {
    mint: Option<MintRef>,
    /// Account ids and vat ids, which share one number space.
    blocked_ids: IdMap<()>,
}

#[kenvat::object(Policy)]
impl CurrencyIssuer {
    /// Takes the mint that `create_ledger` returned, and returns the treasury purse.
    pub fn set_mint(&mut self, mint: MintRef, reply: &mut Reply<PurseRef>) -> Result {
        ensure!(self.mint.is_none(), Forbidden, "the issuer already has a mint");
        ensure!(mint.has_role(Role::Ledger), InvalidArgument, "`mint` is not in a genuine ledger");
        mint.get_treasury().forward(reply)?;
        self.mint = Some(mint);
        Ok(())
    }

    /// Returns the public facet, through which anyone creates purses.
    pub fn get_ledger(&self, reply: &mut Reply<LedgerRef>) -> Result {
        self.get_mint()?.get_ledger().forward(reply)
    }

    pub fn get_treasury(&self, reply: &mut Reply<PurseRef>) -> Result {
        self.get_mint()?.get_treasury().forward(reply)
    }

    pub fn issue(
        &self,
        destination: PurseRef,
        amount: Encoded<'_, Amount>,
        metadata: Option<&str>,
        reply: &mut Reply,
    ) -> Result {
        self.get_mint()?.issue(destination, amount, metadata).forward(reply)
    }

    pub fn redeem(&self, source: PurseRef, amount: Encoded<'_, Amount>, reply: &mut Reply) -> Result {
        self.get_mint()?.redeem(source, amount).forward(reply)
    }

    /// Makes the policy veto, or again approve, the operations of an account or the offers to an agent's vat.
    pub fn set_blocked(&mut self, id: u64, is_blocked: bool) {
        if is_blocked {
            self.blocked_ids.insert(id, ());
        } else {
            self.blocked_ids.remove(id);
        }
    }

    fn get_mint(&self) -> Result<&MintRef> {
        self.mint.as_ref().ok_or_else(|| format_error!(Forbidden, "the issuer has no mint; call set_mint first"))
    }
}

impl Policy for CurrencyIssuer {
    fn approve(&mut self, request: PolicyRequest) -> Result {
        ensure!(!self.blocked_ids.contains_key(request.account), "the account is blocked");
        ensure!(!request.agent.is_some_and(|agent| self.blocked_ids.contains_key(agent)), "the agent is blocked");
        Ok(())
    }
}

impl Contract for CurrencyIssuer {
    type Arguments = ();

    const ERRORS_HAVE_NO_EFFECT: bool = true;

    fn start((): ()) -> Result<Self> {
        Ok(Self::default())
    }
}

kenvat::export_contract!(CurrencyIssuer);
