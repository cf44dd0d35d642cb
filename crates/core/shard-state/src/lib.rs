//! What all services of a shard share: uncommitted writes, the output gate, time, accounts, quotas and refusals.
//!
//! A service runs ahead of the disk. It reaches the rest of its shard only through [`Host`], [`Admission`] and [`MessageSink`],
//! so it depends on no other service.

mod account_status;
mod accounts;
mod admission;
pub mod batch_limits;
mod call_checks;
mod clock;
pub mod cost;
mod cost_limiter;
mod disk_pool;
mod failure;
mod flow;
mod format_version;
mod gate;
mod host;
mod id_skip;
pub mod keys;
mod message_size;
pub mod object_ids;
pub mod outgoing;
mod overlay;
mod override_index;
mod quotas;
mod refusal;
mod refusal_rule;
mod steady_clock;
mod storage_allowance;
pub mod testing;
mod usage_log;
mod user_share;
mod value;
pub mod work_meter;

pub use self::account_status::AccountStatus;
pub use self::accounts::{
    Accounts, DEFAULTS_ACCOUNT, SYSTEM_ACCOUNT, Usage, get_account_key, get_overrides_key, list_account_keys,
};
pub use self::admission::{Admission, MessageSink};
pub use self::call_checks::{check_restriction, send_attestation};
pub use self::clock::{ResetOutcome, ShardClock};
pub use self::cost_limiter::{AccountRates, CostLimiter, DebtId, Payer, Priority, WorkKind};
pub use self::disk_pool::{DiskPool, DiskUsage, DiskUse};
pub use self::failure::{Failure, check_size};
pub use self::flow::{
    Charge, Class, Flow, MAX_SMALL_REPLY_BYTES, StopReason, WINDOW_OVERHEAD_BYTES, is_trusted, select_stop,
};
pub use self::format_version::ShardFormat;
pub use self::gate::{GatedOutput, OutputGate};
pub use self::host::{Host, VatStatus};
pub use self::id_skip::{build_id_skip_batch, choose_restored_number, read_id_epoch};
pub use self::message_size::{BYTES_PER_WEIGHT, get_body_bytes, get_content_bytes, get_weight};
pub use self::object_ids::{is_service_vat, is_system_contract};
pub use self::overlay::{ScanPage, StateOverlay};
pub use self::quotas::{AccountQuotas, DEFAULT_TURN_FUEL, NamedValues, QuotaOverrides, Quotas, check_lowered_limit};
pub use self::refusal::{
    GROUP_OFFER_METHOD, OFFER_METHOD, Refusal, create_overload_refusal, create_report_target, format_report,
    is_refusal_report, refuse_message, report_one_way_error, truncate_reason,
};
pub use self::refusal_rule::RefusalRule;
pub use self::steady_clock::{ClockContinuity, MIN_CHECKPOINT_INTERVAL, SteadyClock};
pub use self::storage_allowance::{ENTRY_BYTES, MIN_SHARD_RESERVE_BYTES, QUEUED_MESSAGE_BYTES, StorageAllowance};
pub use self::usage_log::UsageLog;
pub use self::user_share::get_user_share;
pub use self::value::{References, Value};
