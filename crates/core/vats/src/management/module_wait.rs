//! Defers a contract's new calls while the module of its upgrade is on its way from another shard.
//!
//! The wait is a [drain](super::drain) that has no upgrade yet. It ends at the default timeout, so that an unavailable shard
//! does not stop the vat. The upgrade then starts whenever its module arrives.

use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{VatId, tables};
use kenvat_shard_state::Refusal;

use super::drain::DrainPolicy;
use super::upgrade::check_is_upgradable;
use crate::state::keys::{decode_vat, encode_vat};
use crate::state::vat::Vat;
use crate::{Shared, VatContext, Vats};

/// No vat has the first part of these keys.
fn get_wait_key(vat: VatId) -> StateKey {
    StateKey::new(tables::DRAIN_POLICIES, [u64::MAX, encode_vat(vat), 0])
}

impl Vat {
    #[inline]
    pub fn is_awaiting_module(&self) -> bool {
        self.drain.is_some() && self.upgrade.is_none()
    }
}

impl Vats {
    /// Fails if an upgrade of `id` cannot start now. It could otherwise start later, after calls that it has not deferred.
    pub fn begin_module_wait(
        &mut self,
        id: VatId,
        context: &mut VatContext,
    ) -> Result<Result<(), Refusal>, StateError> {
        Ok(self.find_vat(id, context)?.and_then(|(vat, shared)| {
            check_is_upgradable(vat)?;
            if vat.drain.is_none() {
                shared.begin_drain(vat, DrainPolicy::default(), context.clock.now);
                shared.overlay.put_record(get_wait_key(id), &());
            }
            Ok(())
        }))
    }

    /// Must follow the outcome of the request for the module.
    pub fn end_module_wait(&mut self, id: VatId) {
        if let Some(vat) = self.table.get_mut(&id) {
            self.shared.end_module_wait(vat);
            self.shared.schedule_vat(vat);
        }
    }

    pub(crate) fn open_module_waits(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        let range = StateKey::get_prefix_range(tables::DRAIN_POLICIES, &[u64::MAX]);
        for (key, _) in self.shared.overlay.scan_bytes(context.state, range, usize::MAX)? {
            let (vat, shared) = self.load_vat(decode_vat(self.shared.shard, key.parts[1]), context)?;
            shared.resume_drain(vat, DrainPolicy::default(), context)?;
            shared.schedule_vat(vat);
        }
        Ok(())
    }
}

impl Shared {
    pub fn end_module_wait(&mut self, vat: &mut Vat) {
        if vat.is_awaiting_module() {
            self.end_drain(vat);
            self.overlay.delete(get_wait_key(vat.id));
        }
    }
}
