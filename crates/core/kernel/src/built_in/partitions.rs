//! Creates a ledger with a `partition_count`, which has a vat id on several shards.
//!
//! The home reserves the vats. The first partition's shard chooses their ids, and registers the ledger once all have
//! started. Only the first partition can be called by its id, and it starts last, so no message of the ledger can reach a
//! partition that does not exist yet.

use super::peer::create_request_message;
use bytes::Bytes;
use kenvat_interface::{Handle, LedgerOptions, decode_payload, encode_payload};
use kenvat_protocol::abi::{MAX_PARTITIONED_LEDGERS_PER_SHARD, MAX_PARTITIONS_PER_SHARD, create_partition_vat_id};
use kenvat_protocol::message::{Message, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{LEDGER_PARTITIONS, create_key};
use kenvat_protocol::{AccountId, ShardId, Status, VatId};
use kenvat_shard_state::{Failure, References, Value};
use kenvat_vats::{SpawnRequest, VatCode};
use serde::{Deserialize, Serialize};

use super::code::CodeSource;
use super::peer::{Caller, Continuation, PendingCall};
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, REPLY_NULL};
use crate::work_budget::CALL_COST;

const LAST_SERIAL_KEY: StateKey = create_key(LEDGER_PARTITIONS, 0);

/// The key of the number of partitions in the account's ledgers that this shard has admitted, and that have not started.
fn get_starting_count_key(account: AccountId) -> StateKey {
    StateKey::new(LEDGER_PARTITIONS, [account.0, 2, 0])
}

/// Where a ledger's partitions are: on consecutive shards, which are led by different workers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PartitionLayout {
    first_shard: ShardId,
    serial: u32,
    partition_count: u32,
    /// The number of shards when the ledger was created.
    shard_count: u32,
}

impl PartitionLayout {
    fn get_vat(self, partition: u32) -> VatId {
        let shard = (self.first_shard.0 - 1 + partition) % self.shard_count + 1;
        VatId(create_partition_vat_id(self.first_shard.0, self.serial, shard, partition / self.shard_count))
    }

    /// Returns the smallest layout that has `vats`, which are partitions of `ledger`.
    fn from_vats(ledger: VatId, vats: &[VatId]) -> Self {
        let (first_shard, ordinal_count) = (ledger.shard(), u64::from(MAX_PARTITIONS_PER_SHARD));
        let serial = (ledger.index() / ordinal_count % u64::from(MAX_PARTITIONED_LEDGERS_PER_SHARD)) as u32;
        let shard_count = vats.iter().map(|vat| vat.shard().0).fold(first_shard.0, u32::max);
        let get_partition = |vat: &VatId| {
            (vat.index() % ordinal_count) as u32 * shard_count
                + (vat.shard().0 + shard_count - first_shard.0) % shard_count
        };
        Self { first_shard, serial, partition_count: vats.iter().map(get_partition).fold(0, u32::max) + 1, shard_count }
    }

    fn get_upgrade_lock_key(self) -> StateKey {
        StateKey::new(LEDGER_PARTITIONS, [self.get_vat(0).0, 1, 0])
    }

    pub fn list_vats(self) -> Vec<u64> {
        (0..self.partition_count).map(|partition| self.get_vat(partition).0).collect()
    }
}

/// A partitioned ledger that its home has reserved.
#[derive(Clone, Serialize, Deserialize)]
pub struct PartitionParameters {
    account: AccountId,
    layout: PartitionLayout,
    /// The encoded [`LedgerOptions`].
    options: Bytes,
}

#[derive(Serialize, Deserialize)]
pub enum PartitionRequest {
    /// At the first shard, which chooses the serial number.
    StartAll(PartitionParameters),
    Start(PartitionParameters, u32),
    Register(AccountId, PartitionLayout),
}

/// A built-in method that waits for partitions.
#[derive(Serialize, Deserialize)]
pub enum PartitionTask {
    Start {
        account: AccountId,
        layout: PartitionLayout,
        missing_reply_count: u32,
    },
    /// Only releases up to 0.3.0 have stored it, during the upgrade of a Wasm ledger.
    Upgrade {
        layout: PartitionLayout,
        partition: u32,
        code: CodeSource,
    },
    /// Waits for all partitions but the first, which is then started with `references`.
    StartOthers {
        parameters: PartitionParameters,
        references: Vec<ObjectReference>,
        missing_reply_count: u32,
    },
    /// Follows the failure of a start, which has answered the caller. Each further failure releases another vat.
    FailedStart {
        account: AccountId,
        missing_reply_count: u32,
    },
}

/// Returns the options of a call of `create_ledger` that asks for partitions. An ordinary ledger checks its own.
pub fn decode_partitioned_options(call: &Call<'_>) -> Option<LedgerOptions> {
    let create_handle = |index| Handle { kind: Handle::SLOT, value: index as u64 };
    let mut handles = Vec::from_iter((0..call.references.len()).map(create_handle));
    let (options,): (LedgerOptions,) = decode_payload(call.payload, &mut handles).ok()?;
    options.partition_count.is_some_and(|count| count != 1).then_some(options)
}

impl BuiltInObjects<'_, '_> {
    pub(super) fn create_partitioned_ledger(&mut self, call: &Call<'_>, options: &LedgerOptions) -> MethodResult {
        options.check_values().map_err(|error| Failure::new_refusal(error.status(), error.message()))?;
        let (account, shard_count) = (call.owner_account(), self.context.shard_count);
        let partition_count = options.partition_count.unwrap_or(1);
        if partition_count > MAX_PARTITIONS_PER_SHARD * shard_count {
            return Err(Failure::new_invalid_argument(format!(
                "`partition_count` {partition_count} exceeds {MAX_PARTITIONS_PER_SHARD} for each of the {shard_count} shards"
            )));
        }
        let record = self.reserve_vats(account, partition_count.into())?;
        self.charge_work(call, CALL_COST * partition_count);
        let layout = PartitionLayout { first_shard: self.choose_shard(), serial: 0, partition_count, shard_count };
        self.admit_request(call, layout.first_shard)?;
        self.services.placement_cursor = layout.get_vat(partition_count - 1).shard().0;
        for partition in 0..partition_count.min(shard_count) {
            self.share_quotas(account, layout.get_vat(partition).shard())?;
        }
        self.save_account(account, &record);
        // Encoding the options again bounds what is copied for each partition.
        let (options, handles) = encode_payload(options);
        let references =
            References::from_iter(handles.iter().map(|handle| call.references[handle.value as usize].clone()));
        let request = PartitionRequest::StartAll(PartitionParameters { account, layout, options: options.into() });
        self.forward_call(
            &Call { references: &references, ..*call },
            layout.first_shard,
            &PeerRequest::Partition(request),
        )
    }

    pub(super) fn handle_partition_request(&mut self, call: &Call<'_>, request: PartitionRequest) -> MethodResult {
        match request {
            PartitionRequest::StartAll(parameters) => self.start_partitions(call, parameters),
            PartitionRequest::Start(PartitionParameters { account, layout, options }, partition) => {
                let vat = layout.get_vat(partition);
                if self.services.vats.describe(vat, &mut self.context.as_vat_context())?.is_some() {
                    let reason = format!(
                        "vat {vat} exists, because shard {} has lost committed state; retry",
                        layout.first_shard
                    );
                    return Err(Failure::new_refusal(Status::Application, reason));
                }
                if self.services.router.is_ledger_native {
                    if partition == 0 {
                        self.insert_ledger(
                            call,
                            account,
                            &options,
                            layout.list_vats().into_iter().map(VatId).collect(),
                        )?;
                    } else {
                        self.services.vats.insert_ledger_record(vat, account, &mut self.context.as_vat_context())?;
                    }
                    return REPLY_NULL;
                }
                let (payload, _) =
                    Value::Array(vec![Value::Data(options.into()), Value::from_data(layout.list_vats())]).encode();
                let (code, references) = (VatCode::Partition(vat), call.references.clone());
                let request =
                    SpawnRequest { code, account, is_upgradable: false, payload, references, reply: call.caller.reply };
                self.services.vats.spawn(request, &mut self.context.as_vat_context())??;
                Ok(Outcome::Deferred)
            }
            PartitionRequest::Register(account, layout) => {
                self.services.overlay.put_record(create_key(LEDGER_PARTITIONS, layout.get_vat(0).0), &layout);
                self.register_ledger(layout.get_vat(0), account)
            }
        }
    }

    /// Makes the last check that can refuse the ledger, so that either all partitions start or none does.
    fn allocate_ledger_serial(&mut self, account: AccountId) -> Result<u32, Failure> {
        let (shard, serial) = (self.services.shard, self.read_record::<u32>(LAST_SERIAL_KEY)?.unwrap_or(0) + 1);
        let starting_count = self.read_record(get_starting_count_key(account))?.unwrap_or(0);
        self.services.vats.check_ledger_quotas(account, starting_count, &mut self.context.as_vat_context())??;
        if serial >= MAX_PARTITIONED_LEDGERS_PER_SHARD {
            let reason = format!("shard {shard} has created {MAX_PARTITIONED_LEDGERS_PER_SHARD} partitioned ledgers");
            return Err(Failure::new_refusal(Status::LimitExceeded, reason));
        }
        self.services.overlay.put_record(LAST_SERIAL_KEY, &serial);
        Ok(serial)
    }

    /// A ledger that version 0.2.0 has admitted was never added to the count.
    fn update_starting_count(&mut self, account: AccountId, difference: i64) -> Result<(), StateError> {
        let key = get_starting_count_key(account);
        match self.read_record::<u64>(key)?.unwrap_or(0).saturating_add_signed(difference) {
            0 => self.services.overlay.delete(key),
            count => self.services.overlay.put_record(key, &count),
        }
        Ok(())
    }

    fn start_partitions(&mut self, call: &Call<'_>, mut parameters: PartitionParameters) -> MethodResult {
        let (account, partition_count) = (parameters.account, parameters.layout.partition_count);
        parameters.layout.serial = self
            .allocate_ledger_serial(account)
            .inspect_err(|_| (0..partition_count).for_each(|_| self.report_released_vat(account)))?;
        self.update_starting_count(account, partition_count.into())?;
        let references = Vec::from_iter(call.references.iter().filter_map(|reference| match reference {
            Reference::Object(object) => Some(object.clone()),
            Reference::Reply(_) => None,
        }));
        let reply = self.allocate_reply_target();
        for partition in 1..partition_count {
            self.offer_quota_copy(parameters.layout.get_vat(partition).shard())?;
            self.request_start(Caller { reply: Some(reply), ..call.caller }, &parameters, &references, partition);
        }
        let task = PartitionTask::StartOthers { parameters, references, missing_reply_count: partition_count - 1 };
        self.save_pending_call(reply.call_id, &PendingCall::new(call, Continuation::Partitions(task)));
        Ok(Outcome::Deferred)
    }

    fn request_start(
        &mut self,
        caller: Caller,
        parameters: &PartitionParameters,
        references: &[ObjectReference],
        partition: u32,
    ) {
        let request = PeerRequest::Partition(PartitionRequest::Start(parameters.clone(), partition));
        let message =
            create_request_message(self.services.shard, caller, parameters.layout.get_vat(partition).shard(), &request);
        let references = references.iter().cloned().map(Reference::Object).collect();
        self.send_request_message(Message { references, ..message });
    }

    /// Returns the layout of a partitioned ledger, on the root shard.
    pub(super) fn read_layout(&mut self, ledger: VatId) -> Result<Option<PartitionLayout>, StateError> {
        if ledger.is_partition() { self.read_record(create_key(LEDGER_PARTITIONS, ledger.0)) } else { Ok(None) }
    }

    /// Extends the layout of the ledger of `vat`, which the root shard may have lost, so that it has that partition.
    pub(super) fn include_partition(&mut self, vat: VatId) -> Result<(), StateError> {
        let ledger = vat.get_ledger_vat();
        let mut vats =
            Vec::from_iter(self.read_layout(ledger)?.into_iter().flat_map(PartitionLayout::list_vats).map(VatId));
        if vat.is_partition() && !vats.contains(&vat) {
            vats.push(vat);
            let layout = PartitionLayout::from_vats(ledger, &vats);
            self.services.overlay.put_record(create_key(LEDGER_PARTITIONS, ledger.0), &layout);
        }
        Ok(())
    }

    /// Handles the `reply` of one partition, and returns whether `task` waits for more replies with the same call id.
    pub(super) fn continue_partition_task(
        &mut self,
        task: &mut PartitionTask,
        caller: Caller,
        (target, status, reply): (ReplyTarget, Status, &Message),
    ) -> Result<bool, StateError> {
        match *task {
            PartitionTask::Start { account, layout, missing_reply_count }
            | PartitionTask::StartOthers {
                parameters: PartitionParameters { account, layout, .. },
                missing_reply_count,
                ..
            } if status != Status::Ok => {
                if matches!(task, PartitionTask::StartOthers { .. }) {
                    // The first partition is never started.
                    self.report_released_vat(account);
                }
                self.update_starting_count(account, -i64::from(layout.partition_count))?;
                self.forward_error(caller, status, reply);
                *task = PartitionTask::FailedStart { account, missing_reply_count };
                return self.continue_partition_task(task, caller, (target, status, reply));
            }
            PartitionTask::FailedStart { account, ref mut missing_reply_count } => {
                if status != Status::Ok {
                    self.report_released_vat(account);
                }
                *missing_reply_count -= 1;
                return Ok(*missing_reply_count > 0);
            }
            PartitionTask::StartOthers { ref parameters, ref references, ref mut missing_reply_count } => {
                *missing_reply_count -= 1;
                if *missing_reply_count == 0 {
                    self.request_start(Caller { reply: Some(target), ..caller }, parameters, references, 0);
                    let PartitionParameters { account, layout, .. } = *parameters;
                    *task = PartitionTask::Start { account, layout, missing_reply_count: 1 };
                }
                return Ok(true);
            }
            PartitionTask::Start { account, layout, ref mut missing_reply_count } => {
                *missing_reply_count -= 1;
                if *missing_reply_count > 0 {
                    return Ok(true);
                }
                self.update_starting_count(account, -i64::from(layout.partition_count))?;
                let request = PeerRequest::Partition(PartitionRequest::Register(account, layout));
                self.send_request(caller.account, ShardId::ROOT, &request, caller.reply);
            }
            PartitionTask::Upgrade { layout, .. } => {
                self.services.overlay.delete(layout.get_upgrade_lock_key());
                let payload = "the ledger was converted during its upgrade, and needs none".into();
                self.forward_error(caller, Status::Application, &Message { payload, ..reply.clone() });
            }
        }
        Ok(false)
    }
}
