//! Sends the quota overrides of a shard's homes to the shards that were added after the operator set them.

use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId};

use super::{BuiltInObjects, PeerRequest};
use crate::services::quota_progress::{COVERED_SHARD_COUNT_KEY, Pass, QuotaDistribution};

pub(super) const FIRST_ACCOUNT: AccountId = AccountId(1);
/// One step sends at most this many requests, or those of one account.
const STEP_REQUEST_COUNT: u32 = 256;

impl BuiltInObjects<'_, '_> {
    /// Runs one step of bounded size, unless every known shard is covered.
    pub fn distribute_quotas(&mut self) -> Result<(), StateError> {
        let QuotaDistribution { covered_shard_count, pass } = self.services.quota_distribution;
        let (own_shard, shard_count) =
            (self.services.shard, self.services.known_shard_count.max(self.context.shard_count));
        let mut pass = pass.unwrap_or(Pass { shard_count, next_account: FIRST_ACCOUNT, has_sent_request: false });
        if pass.shard_count <= covered_shard_count {
            return Ok(());
        }
        let limit = STEP_REQUEST_COUNT.div_ceil(pass.shard_count - covered_shard_count) as usize;
        let context = &mut self.context.as_vat_context();
        let overrides = self.services.vats.list_quota_overrides(pass.next_account, limit, context)?;
        for &(account, ref quotas) in overrides.iter().filter(|(account, _)| account.home_vat().shard() == own_shard) {
            let request = PeerRequest::ExchangeQuotas { account, quotas: quotas.clone() };
            for shard in (covered_shard_count + 1..=pass.shard_count).map(ShardId).filter(|&shard| shard != own_shard) {
                self.send_request(account, shard, &request, None);
            }
            pass.has_sent_request = true;
        }
        if let Some((last_account, _)) = overrides.get(limit - 1) {
            self.services.quota_distribution.pass = Some(Pass { next_account: AccountId(last_account.0 + 1), ..pass });
            return Ok(());
        }
        self.services.quota_distribution = QuotaDistribution { covered_shard_count: pass.shard_count, pass: None };
        // A lower stored count only causes repeated requests, so a shard without overrides writes nothing.
        if pass.has_sent_request {
            // Every later change must reach the covered shards.
            self.record_shard_count(pass.shard_count);
            self.services.overlay.put_record(COVERED_SHARD_COUNT_KEY, &pass.shard_count);
        }
        Ok(())
    }
}
