//! Gives a shard the quota overrides of all accounts before anything on it can be called.
//!
//! The homes [send theirs](super::quota_distribution) only once they know of the shard. So a shard that creates a vat or an
//! account on another first sends the overrides that it has itself. It knows of that shard from then on, and tells each
//! home that changes a quota. A shard that is asked for its first purse requests them from the shard that asks.

use kenvat_ledger::is_registration_request;
use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{ACCOUNTS, QUOTA_OVERRIDES};
use kenvat_protocol::{AccountId, ShardId};
use kenvat_shard_state::object_ids::{OPERATOR_ACCOUNT, get_kernel_vat};
use kenvat_shard_state::{MessageSink, QuotaOverrides};
use serde::{Deserialize, Serialize};

use super::quota_distribution::FIRST_ACCOUNT;
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, REPLY_NULL};
use crate::services::quota_progress::{PROGRESS_KEY, Progress};

/// The first two parts of the keys of the replies that wait for the last page.
const HELD_REPLY_PREFIX: [u64; 2] = [0, 3];
/// The same for a ledger's requests to register this shard.
const HELD_REGISTRATION_PREFIX: [u64; 2] = [0, 4];
const PAGE_ACCOUNT_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub enum QuotaCopyRequest {
    /// Asks for the page that starts at `first_account` to be sent to `receiver`.
    SendPage {
        receiver: ShardId,
        first_account: AccountId,
    },
    StorePage {
        source: ShardId,
        overrides: Vec<(AccountId, QuotaOverrides)>,
        next_account: Option<AccountId>,
    },
}

impl BuiltInObjects<'_, '_> {
    /// Must precede each request that creates a vat or an account on `shard`.
    pub(super) fn offer_quota_copy(&mut self, shard: ShardId) -> Result<(), StateError> {
        self.record_shard_count(shard.0);
        if [ShardId::ROOT, self.services.shard].contains(&shard)
            || !self.services.quota_copy.offered_shards.insert(shard)
        {
            return Ok(());
        }
        if self.services.quota_copy.is_in_progress() {
            let request = QuotaCopyRequest::StorePage {
                source: ShardId::ROOT,
                overrides: Vec::new(),
                next_account: Some(FIRST_ACCOUNT),
            };
            self.send_copy_request(shard, request);
            return Ok(());
        }
        self.send_quota_page(shard, FIRST_ACCOUNT, false)
    }

    pub(super) fn handle_quota_copy_request(&mut self, request: QuotaCopyRequest) -> MethodResult {
        match request {
            QuotaCopyRequest::SendPage { .. } if self.services.quota_copy.is_in_progress() => {
                self.send_copy_request(ShardId::ROOT, request);
            }
            QuotaCopyRequest::SendPage { receiver, first_account } => {
                self.record_shard_count(receiver.0);
                self.send_quota_page(receiver, first_account, true)?;
            }
            QuotaCopyRequest::StorePage { .. } if self.services.quota_copy.progress == Progress::Complete => {}
            QuotaCopyRequest::StorePage { source, overrides, next_account } => {
                for (account, quotas) in overrides {
                    // Overrides are never removed, and those that the home has sent are at least as new.
                    let context = &mut self.context.as_vat_context();
                    let own_overrides = self.services.vats.list_quota_overrides(account, 1, context)?;
                    if own_overrides.first().is_none_or(|&(own_account, _)| own_account != account) {
                        self.set_overrides(account, &quotas)?;
                    }
                }
                if let Some(first_account) = next_account {
                    if !self.is_in_use()? {
                        self.save_copy_progress(Progress::Running);
                    }
                    let receiver = self.services.shard;
                    self.send_copy_request(source, QuotaCopyRequest::SendPage { receiver, first_account });
                } else {
                    self.finish_quota_copy()?;
                }
            }
        }
        REPLY_NULL
    }

    /// Delays the successful `outcome` of `call` until this shard has all overrides.
    pub(super) fn hold_reply_during_copy(&mut self, call: &Call<'_>, outcome: Outcome) -> Outcome {
        let (Outcome::Reply(value), Some(target), true) =
            (&outcome, call.caller.reply, self.services.quota_copy.is_in_progress())
        else {
            return outcome;
        };
        self.hold_message(
            HELD_REPLY_PREFIX,
            &value.to_reply(get_kernel_vat(self.services.shard), call.caller.account, target),
        );
        Outcome::Deferred
    }

    /// Returns whether `message`, which is for the ledger service, would give this shard its first purses before it has all
    /// overrides. The service then gets it after the copy.
    #[cold]
    pub fn hold_registration(&mut self, message: &Message) -> Result<bool, StateError> {
        if !self.services.quota_copy.is_in_progress() && self.is_in_use()? {
            self.services.quota_copy.may_lack_overrides = false;
            return Ok(false);
        }
        if !is_registration_request(message) {
            return Ok(false);
        }
        if !self.has_format_version_5() {
            self.services.quota_copy.may_lack_overrides = false;
            return Ok(false);
        }
        self.hold_message(HELD_REGISTRATION_PREFIX, message);
        // Each sender is asked, so that none waits for the outage of another.
        let source = message.sender.shard();
        if self.services.quota_copy.asked_shards.insert(source) {
            let request = QuotaCopyRequest::SendPage { receiver: self.services.shard, first_account: FIRST_ACCOUNT };
            self.send_copy_request(source, request);
        }
        Ok(true)
    }

    fn hold_message(&mut self, [first_part, second_part]: [u64; 2], message: &Message) {
        let mut encoded = Vec::new();
        message.encode(&mut encoded);
        let parts = [first_part, second_part, self.services.allocate_serial()];
        self.services.overlay.put_bytes(StateKey::new(QUOTA_OVERRIDES, parts), encoded.into());
    }

    fn take_held_messages(&mut self, prefix: [u64; 2]) -> Result<Vec<Message>, StateError> {
        let range = StateKey::get_prefix_range(QUOTA_OVERRIDES, &prefix);
        let entries = self.services.overlay.scan_bytes(self.context.state, range, usize::MAX)?;
        entries.iter().for_each(|&(key, _)| self.services.overlay.delete(key));
        entries.iter().map(|(_, encoded)| Ok(Message::decode(encoded)?)).collect()
    }

    /// A shard that had a vat or a home before its first page has been sent every change since, so it need not wait for the copy.
    fn is_in_use(&mut self) -> Result<bool, StateError> {
        let range = StateKey::get_prefix_range(ACCOUNTS, &[]);
        Ok(!self.services.vats.is_empty()
            || !self.services.overlay.scan_bytes(self.context.state, range, 1)?.is_empty())
    }

    fn send_quota_page(
        &mut self,
        receiver: ShardId,
        first_account: AccountId,
        is_requested: bool,
    ) -> Result<(), StateError> {
        let context = &mut self.context.as_vat_context();
        let mut overrides = self.services.vats.list_quota_overrides(first_account, PAGE_ACCOUNT_COUNT + 1, context)?;
        let next_account = overrides.get(PAGE_ACCOUNT_COUNT).map(|&(account, _)| account);
        overrides.truncate(PAGE_ACCOUNT_COUNT);
        if is_requested || !overrides.is_empty() {
            let source = self.services.shard;
            self.send_copy_request(receiver, QuotaCopyRequest::StorePage { source, overrides, next_account });
        }
        Ok(())
    }

    fn send_copy_request(&mut self, shard: ShardId, request: QuotaCopyRequest) {
        self.send_request(OPERATOR_ACCOUNT, shard, &PeerRequest::QuotaCopy(request), None);
    }

    fn save_copy_progress(&mut self, progress: Progress) {
        self.services.quota_copy.progress = progress;
        self.services.overlay.put_record(PROGRESS_KEY, &progress);
        self.services.vats.set_starts_held(progress == Progress::Running);
    }

    fn finish_quota_copy(&mut self) -> Result<(), StateError> {
        self.save_copy_progress(Progress::Complete);
        self.services.quota_copy.may_lack_overrides = false;
        self.take_held_messages(HELD_REPLY_PREFIX)?.into_iter().for_each(|reply| self.services.router.send(reply));
        for mut message in self.take_held_messages(HELD_REGISTRATION_PREFIX)? {
            let origin = message.sender.shard();
            self.services
                .call_ledger(self.context, |ledger, host| ledger.handle_message(origin, 0, &mut message, host))?;
        }
        Ok(())
    }
}
