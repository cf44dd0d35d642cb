//! When the last epochs of a purse have ended, so that a payment from before a revocation still reaches the purse after it.

use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::REVOCATION_TIMES;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_shard_state::Host;

use super::Store;
use super::records::{modify_record, read_record};
use crate::call_times::CallTime;
use crate::ids::{Epoch, PurseKey};

/// A payment that is on its way during more revocations is diverted.
const MAX_EPOCH_COUNT: usize = 8;

/// Each epoch that a revocation has started, with its time. The oldest is first.
type EpochStarts = Vec<(Epoch, CallTime)>;

fn get_revocation_key(purse: PurseKey) -> StateKey {
    StateKey::new(REVOCATION_TIMES, [purse.vat.0, purse.id, 0])
}

pub(super) fn record_revocation(purse: PurseKey, new_epoch: Epoch, host: &mut dyn Host) -> Result<(), StateError> {
    if host.get_format_version() < FORMAT_VERSION_5 {
        return Ok(());
    }
    let start = (new_epoch, CallTime::from_host(host));
    let append_start = |starts: &mut EpochStarts| {
        starts.drain(..(starts.len() + 1).saturating_sub(MAX_EPOCH_COUNT));
        starts.push(start);
    };
    modify_record(get_revocation_key(purse), append_start, host)
}

pub(super) fn delete_revocations(purse: PurseKey, last_epoch: Epoch, host: &mut dyn Host) {
    if last_epoch > 0 && host.get_format_version() >= FORMAT_VERSION_5 {
        host.delete_value(get_revocation_key(purse));
    }
}

impl Store {
    /// Returns when the references to `purse` with `epoch` were revoked, if that is known and no reset of the time has followed.
    pub fn find_revocation_time(
        &self,
        purse: PurseKey,
        epoch: Epoch,
        host: &mut dyn Host,
    ) -> Result<Option<CallTime>, StateError> {
        let starts: EpochStarts = read_record(get_revocation_key(purse), host)?.unwrap_or_default();
        Ok(starts
            .into_iter()
            .find(|start| Some(start.0) == epoch.checked_add(1))
            .map(|(_, time)| time)
            .filter(|time| !time.precedes_reset(host)))
    }
}
