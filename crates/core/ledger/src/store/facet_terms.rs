//! The period, the subject and the expiry of a spending facet. A facet with none of them has no such record, and costs no read.
//!
//! The facet's row has what remains of the limit in the stored period. The first debit of a later period renews it.

use kenvat_interface::PurseId;
use kenvat_protocol::codec::decode_trailer;
use kenvat_protocol::message::Expiry;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{ADOPTED_KEY_SCOPES, FACET_TERMS};
use kenvat_protocol::{AccountId, Status};
use kenvat_shard_state::{Failure, Host};
use serde::{Deserialize, Serialize};

use super::records::{put_record, read_record};
use super::rows::{HAS_FACET_TERMS, Row};
use super::{MINT_SCOPE, Store};
use crate::ids::PurseKey;

/// What the record is charged, besides the facet's row.
pub(super) const FACET_TERMS_BYTES: u64 = 128;

#[derive(Serialize, Deserialize)]
struct FacetTerms {
    period: Option<Period>,
    /// With the account that has named the subject.
    subject: Option<(AccountId, String)>,
    /// For a wallet's facet, what replaces its id in the hashes of its idempotency keys.
    #[serde(deserialize_with = "decode_trailer")]
    key_scope: Option<KeyScope>,
    /// That of the reference that has created the facet. `recover_purses` returns references without it.
    #[serde(deserialize_with = "decode_trailer")]
    expiry: Expiry,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct KeyScope {
    /// For new keys.
    pub id: PurseId,
    /// The further facets of a wallet from format version 4 that had the purse under several names.
    pub earlier_ids: Vec<PurseId>,
}

impl From<PurseId> for KeyScope {
    fn from(id: PurseId) -> Self {
        Self { id, earlier_ids: Vec::new() }
    }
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

/// Returns the index of the facet's current period, and fails if the facet has expired.
#[inline]
pub(super) fn resolve_period((facet, row): (PurseKey, &Row), host: &mut dyn Host) -> Result<u32, Failure> {
    let Some(FacetTerms { period, expiry, .. }) = read_terms((facet, row), host)? else { return Ok(0) };
    if expiry != Expiry::Never && expiry.has_passed(host.get_time()) {
        let reason = "the spending facet has expired with the reference that created it";
        return Err(Failure::new_refusal(Status::Forbidden, reason));
    }
    Ok(period.map_or(0, |period| period.get_current_index(host)))
}

/// Makes the row of a facet count its current period. It must accompany each debit.
#[inline]
pub(super) fn advance_period((facet, row): (PurseKey, &Row), host: &mut dyn Host) -> Result<(), StateError> {
    if let Some(terms @ FacetTerms { period: Some(period), .. }) = read_terms((facet, row), host)?
        && period.get_current_index(host) != period.index
    {
        let period = Some(Period { index: period.get_current_index(host), ..period });
        put_record(get_terms_key(facet), &FacetTerms { period, ..terms }, host);
    }
    Ok(())
}

impl Store {
    /// Gives a new spending facet its period, its expiry and its subject.
    pub fn set_facet_terms(
        &mut self,
        facet: PurseKey,
        (period_us, expiry): (Option<u64>, &Expiry),
        subject: Option<String>,
        owner: crate::ids::Owner,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let has_terms = period_us.is_some() || subject.is_some() || *expiry != Expiry::Never;
        let Some(row) = self.find_facet_row(facet, host)?.filter(|_| has_terms) else {
            return Ok(());
        };
        self.may_have_periods |= period_us.is_some();
        let origin_us = host.get_steady_time_us();
        let period = period_us.map(|length_us| Period { limit: row.value, length_us, origin_us, index: 0 });
        let subject = subject.map(|subject| (owner.account, subject));
        put_record(
            get_terms_key(facet),
            &FacetTerms { period, subject, key_scope: None, expiry: expiry.clone() },
            host,
        );
        owner.charge_bytes(FACET_TERMS_BYTES.cast_signed(), host)?;
        self.write_row(facet.into(), &Row { flags: row.flags | HAS_FACET_TERMS, ..row }, host)
    }

    /// Returns what stands for `scope`, which is a purse, a spending facet or a mint, in the hashes of its keys.
    #[inline]
    pub(super) fn find_key_scope(&mut self, scope: PurseKey, host: &mut dyn Host) -> Result<KeyScope, StateError> {
        let row = if scope.id == MINT_SCOPE { None } else { self.find_facet_row(scope, host)? };
        let terms = row.map(|row| read_terms((scope, &row), host)).transpose()?.flatten();
        Ok(terms.and_then(|terms| terms.key_scope).unwrap_or_else(|| scope.id.into()))
    }

    /// Makes the keys of a wallet's open `facet` those of all wallets' facets with its purse, account and subject.
    ///
    /// Their scope is a hash of these three, which needs no record. A facet of format version 4 `has_own_keys`, so its id
    /// becomes the scope for good, or one of its [`KeyScope::earlier_ids`].
    pub fn share_subject_keys(
        &mut self,
        facet: PurseKey,
        has_own_keys: bool,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let Some(row) = self.find_facet_row(facet, host)? else { return Ok(()) };
        let terms = read_terms((facet, &row), host)?.filter(|terms| terms.key_scope.is_none());
        let Some(terms) = terms else { return Ok(()) };
        let (Some((account, subject)), purse) = (&terms.subject, row.get_facet_purse()) else { return Ok(()) };
        // No purse, facet or mint has such an id.
        let subject_hash = 1 << 63 | self.locate_key(purse, *account, subject, host)?.checksum >> 2;
        let adoption_key = purse.get_record_key(ADOPTED_KEY_SCOPES, subject_hash);
        let mut adopted_ids: Vec<PurseId> = read_record(adoption_key, host)?.unwrap_or_default();
        if !has_own_keys {
            let mut ids = adopted_ids.into_iter();
            let key_scope = Some(KeyScope { id: ids.next().unwrap_or(subject_hash), earlier_ids: ids.collect() });
            put_record(get_terms_key(facet), &FacetTerms { key_scope, ..terms }, host);
        } else if !adopted_ids.contains(&facet.id) {
            adopted_ids.push(facet.id);
            put_record(adoption_key, &adopted_ids, host);
        }
        Ok(())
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
