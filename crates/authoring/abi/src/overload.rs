//! Why a call was refused with [`Status::Overloaded`](crate::Status::Overloaded).

use core::fmt;

/// The error's text names the cause after this, and a closing parenthesis follows.
const TEXT_PREFIX: &str = "overloaded (";

define_codes! {
    /// The limit that refused a call. `docs/flow-control.md` says what to do about each.
    OverloadCause {
        /// The account calls faster than its share of the target permits.
        OverRate = 1,
        /// Too many of the account's messages, or of the target's, are not consumed.
        QueueFull = 2,
        /// Many accounts together send more than the cluster, or the target's shard, can run.
        LoadShedding = 9,
        /// The worker has no memory to spare for the operation.
        MemoryBudget = 10,
        /// The vat is starting or being upgraded.
        VatBusy = 11,
    }
}

impl OverloadCause {
    pub fn list_causes() -> impl Iterator<Item = Self> {
        (1..=Self::VatBusy as u32).filter_map(Self::from_code)
    }

    pub const fn name(self) -> &'static str {
        match self {
            Self::OverRate => "over_rate",
            Self::QueueFull => "queue_full",
            Self::LoadShedding => "load_shedding",
            Self::MemoryBudget => "memory_budget",
            Self::VatBusy => "vat_busy",
        }
    }

    /// Finds the cause in the text of an error, which keeps it when contracts pass the error on.
    pub fn from_message(message: &str) -> Option<Self> {
        let (name, _) = message.split_once(TEXT_PREFIX)?.1.split_once(')')?;
        match name {
            // The names of codes 1 and 2 in a contract that was built with version 0.3.0 or earlier.
            "flow_queue" => Some(Self::OverRate),
            "queue_size" => Some(Self::QueueFull),
            _ => Self::list_causes().find(|cause| cause.name() == name),
        }
    }
}

impl fmt::Display for OverloadCause {
    /// Writes what [`Self::from_message`] finds.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        [TEXT_PREFIX, self.name(), ")"].into_iter().try_for_each(|text| formatter.write_str(text))
    }
}
