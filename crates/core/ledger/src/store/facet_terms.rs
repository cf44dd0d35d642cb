//! The period and the subject of a spending facet. A facet with neither has no such record, and costs no read.
//!
//! The facet's row has what remains of the limit in the stored period. The first debit of a later period renews it.

use kenvat_protocol::AccountId;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::FACET_TERMS;
use kenvat_shard_state::Host;
use serde::{Deserialize, Serialize};

use super::Store;
use super::records::{put_record, read_record};
use super::rows::{HAS_FACET_TERMS, Row};
use crate::ids::PurseKey;

/// What the record is charged, besides the facet's row.
pub(super) const FACET_TERMS_BYTES: u64 = 128;

#[derive(Serialize, Deserialize)]
struct FacetTerms {
    period: Option<Period>,
    /// With the account that has named the subject.
    subject: Option<(AccountId, String)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Period {
    limit: u64,
    length_us: u64,
    /// The steady time at which period 0 began.
    origin_us: u64,
    /// The period that the row counts.
    index: u32,
}

impl Period {
    fn get_current_index(self, host: &dyn Host) -> u32 {
        let index = host.get_steady_time_us().saturating_sub(self.origin_us) / self.length_us;
        u32::try_from(index).unwrap_or(u32::MAX).max(self.index)
    }
}

pub(super) fn get_terms_key(facet: PurseKey) -> StateKey {
    facet.get_record_key(FACET_TERMS, 0)
}

#[inline]
fn read_terms((facet, row): (PurseKey, &Row), host: &mut dyn Host) -> Result<Option<FacetTerms>, StateError> {
    if row.has_flag(HAS_FACET_TERMS) { read_record(get_terms_key(facet), host) } else { Ok(None) }
}

/// Returns the index of the facet's current period, and what remains of its limit in that one.
#[inline]
pub(super) fn read_allowance((facet, row): (PurseKey, &Row), host: &mut dyn Host) -> Result<(u32, u64), StateError> {
    let Some(period) = read_terms((facet, row), host)?.and_then(|terms| terms.period) else {
        return Ok((0, row.value));
    };
    let index = period.get_current_index(host);
    Ok((index, if index == period.index { row.value } else { period.limit }))
}

/// Makes the row of a facet count its current period. It must accompany each debit.
#[inline]
pub(super) fn advance_period((facet, row): (PurseKey, &Row), host: &mut dyn Host) -> Result<(), StateError> {
    if let Some(FacetTerms { period: Some(period), subject }) = read_terms((facet, row), host)?
        && period.get_current_index(host) != period.index
    {
        let period = Some(Period { index: period.get_current_index(host), ..period });
        put_record(get_terms_key(facet), &FacetTerms { period, subject }, host);
    }
    Ok(())
}

impl Store {
    /// Gives a new spending facet its period and its subject.
    pub fn set_facet_terms(
        &mut self,
        facet: PurseKey,
        period_us: Option<u64>,
        subject: Option<String>,
        owner: crate::ids::Owner,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let Some(row) = self.find_facet_row(facet, host)?.filter(|_| period_us.is_some() || subject.is_some()) else {
            return Ok(());
        };
        let origin_us = host.get_steady_time_us();
        let period = period_us.map(|length_us| Period { limit: row.value, length_us, origin_us, index: 0 });
        let subject = subject.map(|subject| (owner.account, subject));
        put_record(get_terms_key(facet), &FacetTerms { period, subject }, host);
        owner.charge_bytes(FACET_TERMS_BYTES.cast_signed(), host)?;
        self.write_row(facet.into(), &Row { flags: row.flags | HAS_FACET_TERMS, ..row }, host)
    }

    /// Returns the subject of a call of `account` through `facet`. A subject has a meaning only within the account that has
    /// named it, so the call of another account has none.
    #[inline]
    pub fn read_subject(
        &mut self,
        facet: Option<PurseKey>,
        account: AccountId,
        host: &mut dyn Host,
    ) -> Result<Option<String>, StateError> {
        let Some(facet) = facet else { return Ok(None) };
        let Some(row) = self.find_facet_row(facet, host)? else { return Ok(None) };
        let subject = read_terms((facet, &row), host)?.and_then(|terms| terms.subject);
        Ok(subject.filter(|(author, _)| *author == account).map(|(_, subject)| subject))
    }
}
