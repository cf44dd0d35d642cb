//! Why a call was refused with [`Status::Overloaded`](crate::Status::Overloaded).

use core::fmt;

/// The error's text names the cause after this, and a closing parenthesis follows.
const TEXT_PREFIX: &str = "overloaded (";

define_codes! {
    /// The limit that refused a call. `docs/flow-control.md` says what to do about each.
    OverloadCause {
        /// The account's calls to the target's shard wait longer than the limit.
        FlowQueue = 1,
        /// The account's waiting messages take too much space.
        QueueSize = 2,
        /// Many accounts together send more than the target's shard can take.
        ShardBacklog = 3,
        /// The account's share of the target's inbox is full.
        InboxShare = 4,
        /// The account, or the target's owner, is at its `max_queued_messages`.
        QueueQuota = 5,
        /// The target is a client that has too many unconfirmed events or references.
        SessionFull = 6,
        /// The account has not consumed its earlier replies.
        UnconsumedReplies = 7,
        /// The account has caused too much work in built-in objects or ledgers.
        WorkRate = 8,
        /// The call was made outside the admission window of an overloaded cluster.
        LoadShedding = 9,
        /// The worker has no memory to spare for the operation.
        MemoryBudget = 10,
        /// The vat is starting or being upgraded.
        VatBusy = 11,
    }
}

impl OverloadCause {
    pub fn list_causes() -> impl Iterator<Item = Self> {
        (1..).map_while(Self::from_code)
    }

    pub const fn name(self) -> &'static str {
        match self {
            Self::FlowQueue => "flow_queue",
            Self::QueueSize => "queue_size",
            Self::ShardBacklog => "shard_backlog",
            Self::InboxShare => "inbox_share",
            Self::QueueQuota => "queue_quota",
            Self::SessionFull => "session_full",
            Self::UnconsumedReplies => "unconsumed_replies",
            Self::WorkRate => "work_rate",
            Self::LoadShedding => "load_shedding",
            Self::MemoryBudget => "memory_budget",
            Self::VatBusy => "vat_busy",
        }
    }

    /// Finds the cause in the text of an error, which keeps it when contracts pass the error on.
    pub fn from_message(message: &str) -> Option<Self> {
        let (name, _) = message.split_once(TEXT_PREFIX)?.1.split_once(')')?;
        Self::list_causes().find(|cause| cause.name() == name)
    }
}

impl fmt::Display for OverloadCause {
    /// Writes what [`Self::from_message`] finds.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        [TEXT_PREFIX, self.name(), ")"].into_iter().try_for_each(|text| formatter.write_str(text))
    }
}
