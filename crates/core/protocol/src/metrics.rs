//! The registry of the metrics that workers and shards report.
//!
//! Code names a metric by its [`Metric`], so the compiler finds a misspelled or removed one. Only the encoding and the
//! operator's tools use its name.

use std::collections::BTreeMap;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::OverloadCause;

/// Measurements by Prometheus name, without a prefix. It keeps the names that only another version of a node knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Metrics(BTreeMap<String, u64>);

impl Metrics {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn add(&mut self, metric: Metric, value: u64) {
        self.add_by_name(metric.name(), value);
    }

    /// Adds to the part of [`Metric::OverloadedCallsTotal`] that has `cause`.
    pub fn add_overload_count(&mut self, cause: OverloadCause, call_count: u64) {
        self.add_by_name(&format!("overloaded_{}_total", cause.name()), call_count);
    }

    /// Adds to the part of [`Metric::OverloadedCallsTotal`] that the rule `rule_name` has refused.
    pub fn add_refusal_count(&mut self, rule_name: &str, call_count: u64) {
        self.add_by_name(&format!("refused_by_{rule_name}_total"), call_count);
    }

    /// For tools that sum whatever the nodes report.
    pub fn add_by_name(&mut self, name: &str, value: u64) {
        *self.0.entry(name.to_owned()).or_default() += value;
    }

    pub fn find_value(&self, metric: Metric) -> Option<u64> {
        self.0.get(metric.name()).copied()
    }

    /// Returns 0 if `metric` was not reported.
    pub fn get_value(&self, metric: Metric) -> u64 {
        self.find_value(metric).unwrap_or(0)
    }
}

impl FromIterator<(Metric, u64)> for Metrics {
    fn from_iter<T: IntoIterator<Item = (Metric, u64)>>(values: T) -> Self {
        let mut metrics = Self::new();
        values.into_iter().for_each(|(metric, value)| metrics.add(metric, value));
        metrics
    }
}

impl Deref for Metrics {
    type Target = BTreeMap<String, u64>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

macro_rules! define_metrics {
    ($($variant:ident = $name:literal, $description:literal;)*) => {
        /// A metric whose name ends in `_total` is a counter, and any other a gauge.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Metric {
            $(#[doc = $description] $variant,)*
        }

        impl Metric {
            /// Two metrics with one name would make an arm of this unreachable, which the compiler reports.
            pub fn from_name(name: &str) -> Option<Self> {
                match name {
                    $($name => Some(Self::$variant),)*
                    _ => None,
                }
            }

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            pub fn description(self) -> &'static str {
                match self {
                    $(Self::$variant => $description,)*
                }
            }
        }
    };
}

define_metrics! {
    // Shard: turns and vats
    TurnsTotal = "turns_total", "Turns, including failed ones";
    FailedTurnsTotal = "failed_turns_total", "Turns that were undone";
    LongTurnsTotal = "long_turns_total", "Turns that were passed to a job";
    FuelTotal = "fuel_total", "Fuel that turns have used";
    Vats = "vats", "Existing vats";
    ResidentVats = "resident_vats", "Vats in memory";
    ResidentVatBytes = "resident_vat_bytes", "Memory of the resident vats";
    VatLoadsTotal = "vat_loads_total", "Loads of a vat from the stored state";
    VatEvictionsTotal = "vat_evictions_total", "Evictions of a vat from memory";
    VatReloadsPerMille = "vat_reloads_per_mille", "Of 1,000 recent turns, those that loaded a vat while vats in use were being evicted";
    AdoptedVatsTotal = "adopted_vats_total", "Vats that the leader took over from its standby";
    AdoptedVatBytesTotal = "adopted_vat_bytes_total", "Memory that the leader took over from its standby";
    BlockedVats = "blocked_vats", "Vats with an input that is being retried";
    InboxMessages = "inbox_messages", "Messages that wait for a turn";
    InboxMemoryBytes = "inbox_memory_bytes", "The part of the inboxes that is in memory";
    DeferredMessages = "deferred_messages", "Messages that a suspension or a drain set aside";
    RunnableMessages = "runnable_messages", "Messages that wait for a turn or for room in a batch";
    ReclamationJobs = "reclamation_jobs", "Key ranges that are still being deleted";
    GrantedDiskBytes = "granted_disk_bytes", "Disk space that accounts can fill without passing a quota again";
    StorageAllowanceBytes = "storage_allowance_bytes", "What each quota permits while a replica's disk is nearly full";

    // Shard: escrow
    OpenOffers = "open_offers", "Offers that are open in the escrow";
    EscrowMessagesTotal = "escrow_messages_total", "Messages that the escrow has handled";
    EscrowFuelTotal = "escrow_fuel_total", "Fuel that was charged for the escrow's work";

    // Shard: ledger service
    LedgerCalls = "ledger_calls", "Unfinished calls of the shard's contracts and sessions to ledgers, apart from open offers";
    WaitingOffers = "waiting_offers", "The part of ledger_calls that is funded offers, which wait for the window to their escrow";
    LedgerSteps = "ledger_steps", "Calls that wait, or have reserved an amount, at the shard's purses";
    LedgerCallsTakenTotal = "ledger_calls_taken_total", "Calls of the shard's contracts and sessions to ledgers";
    LedgerMessagesTotal = "ledger_messages_total", "Calls and messages that the ledger service has handled";
    LedgerFuelTotal = "ledger_fuel_total", "Fuel that was charged for the ledger service's work";
    ConvertingShards = "converting_shards", "1 while the shard waits for the conversion of Wasm ledgers";
    LedgerConversionMs = "ledger_conversion_ms", "How long the conversion of the cluster's Wasm ledgers took, on shard 1";
    UnbalancedConvertedLedgers = "unbalanced_converted_ledgers", "Wasm ledgers whose purses and holds did not add up to their supply, on shard 1";
    DiscardedPayouts = "discarded_payouts", "Payouts that were discarded after a loss of committed state";

    // Shard: batches and sessions
    BatchesTotal = "batches_total", "Batches that the kernel has produced";
    BatchBytesTotal = "batch_bytes_total", "Size of all batches";
    LargestBatchBytes = "largest_batch_bytes", "Size of the largest batch";
    UncommittedBytes = "uncommitted_bytes", "Size of the batches that have not committed";
    BuiltInWorkNsTotal = "built_in_work_ns_total", "Work that was charged for built-in methods and session requests";
    BackgroundWorkNsTotal = "background_work_ns_total", "Work that was charged for expiries and the scans of audits";
    ThrottledAccounts = "throttled_accounts", "Accounts whose turns wait for the cost limiter's pool, plus those whose requests do";
    ResidentSessions = "resident_sessions", "Sessions in memory";
    DroppedRequestsTotal = "dropped_requests_total", "Client requests that were dropped, which their clients repeat";

    // Shard: channels and flow control
    OutboxMessages = "outbox_messages", "Messages that another shard has not acknowledged";
    OutboxSpilledBytes = "outbox_spilled_bytes", "The part of the outboxes that is only on disk";
    OutboxResidentBytes = "outbox_resident_bytes", "The part of the outboxes that is in memory";
    ChannelSentMessagesTotal = "channel_sent_messages_total", "Messages that have entered a channel";
    ChannelTransmittedMessagesTotal = "channel_transmitted_messages_total", "Transmissions of messages, including repeated ones";
    ChannelPacketsTotal = "channel_packets_total", "Packets that channels have sent";
    ChannelPacketBytesTotal = "channel_packet_bytes_total", "Size of the packets that channels have sent";
    ChannelTimeoutsTotal = "channel_timeouts_total", "Retransmission timeouts of channels";
    DroppedPacketsTotal = "dropped_packets_total", "Received packets that were dropped, which their senders repeat";
    MalformedPacketsTotal = "malformed_packets_total", "Received packets that could not be decoded";
    WaitingMessages = "waiting_messages", "Messages that wait for a window or a stopped flow";
    WaitingBytes = "waiting_bytes", "Size of the messages that wait for a window or a stopped flow";
    WaitedMessagesTotal = "waited_messages_total", "Messages that have waited for a window or a stopped flow";
    StoppedFlows = "stopped_flows", "Flows that their receivers have stopped";
    OverloadedCallsTotal = "overloaded_calls_total", "Calls that were refused with Overloaded";
    PressurePercent = "pressure_percent", "Mean fill of the queues that the worker's messages meet";

    // Worker
    ClusterShards = "cluster_shards", "Shards in the worker's cluster map, including the control group";
    ActiveFormatVersion = "active_format_version", "The cluster's format version";
    NewestFormatVersion = "newest_format_version", "The newest format version that the node's executable supports";
    DiskAvailableBytes = "disk_available_bytes", "Free space of the data directory's disk, less what a merge needs";
    DiskSizeBytes = "disk_size_bytes", "Size of the data directory's disk";
    KernelThreads = "kernel_threads", "Threads on which the worker can run turns";
    LedShards = "led_shards", "Shards that the worker leads";
    StandbyVats = "standby_vats", "Vats that the worker holds ready for shards that it follows";
    StandbyBytes = "standby_bytes", "Memory of the worker's standbys";
    LoopIterationsTotal = "loop_iterations_total", "Iterations of the worker's event loop";
    LoopBusyMicrosecondsTotal = "loop_busy_microseconds_total", "Time in which the busiest of the worker's threads did not wait for events";

    // Worker: network
    OpenLinks = "open_links", "Open connections to other workers";
    FailedLinks = "failed_links", "Links to other workers that count as failed";
    LinkFailuresTotal = "link_failures_total", "Failures of links to other workers";
    NodeSilencesTotal = "node_silences_total", "Times that another node's heartbeats were overdue";
    RoundMicroseconds = "round_microseconds", "The length of a round, in which a loaded cluster does a commit and its hops";
    HopsTotal = "hops_total", "Received frames with routed records";
    HopDelayMicrosecondsTotal = "hop_delay_microseconds_total", "Time from sending those frames to reading them, beyond the shortest network delay";
    ClusterTimeLagMicroseconds = "cluster_time_lag_microseconds", "How far the worker's time may be behind the median of the clocks, which delays deadlines";
    SlowWorkers = "slow_workers", "1 if the worker's node reads its frames so late that other nodes relay and lead in its place";
    PeerFramesSentTotal = "peer_frames_sent_total", "Frames for other workers";
    PeerBytesSentTotal = "peer_bytes_sent_total", "Size of the frames for other workers";
    PeerRecordsDroppedTotal = "peer_records_dropped_total", "Records for other workers that were dropped";
    ClientConnections = "client_connections", "Open connections of clients";
    SentFramesTotal = "sent_frames_total", "Frames that were passed to the network";
    SentBytesTotal = "sent_bytes_total", "Size of the frames that were passed to the network";
    DroppedFramesTotal = "dropped_frames_total", "Frames that the network layer dropped";

    // Worker: storage
    LogBytesTotal = "log_bytes_total", "Size of the log records";
    LogDiskBytesTotal = "log_disk_bytes_total", "Size of the log records with block headers and padding";
    LogSyncsTotal = "log_syncs_total", "Group commits of the log";
    LogSizeBytes = "log_size_bytes", "Size of the log";
    StorageEntryCacheBytes = "storage_entry_cache_bytes", "Memory of the cached log entries";
    StorageMemtableBytes = "storage_memtable_bytes", "Memory of the changes that are not in a table yet";
    StorageTables = "storage_tables", "Table files";
    StorageTableBytes = "storage_table_bytes", "Size of the table files";
    StorageIndexBytes = "storage_index_bytes", "Memory of the tables' indexes and filters";
    StorageOpenFiles = "storage_open_files", "Open files";
    StorageFlushesTotal = "storage_flushes_total", "Flushes of memtables";
    StorageFlushedBytesTotal = "storage_flushed_bytes_total", "Bytes that flushes wrote";
    StorageMergesTotal = "storage_merges_total", "Merges of tables";
    StorageMergedBytesTotal = "storage_merged_bytes_total", "Bytes that merges wrote";
    StorageRecycledTablesTotal = "storage_recycled_tables_total", "Tables that overwrote a spare file";
    StorageInstallsTotal = "storage_installs_total", "Snapshots that were installed";
    StorageReadsTotal = "storage_reads_total", "Reads of the page store";
    StoragePassedDeletionsTotal = "storage_passed_deletions_total", "Deleted keys that reads have passed";
    StorageBackpressureTicksTotal = "storage_backpressure_ticks_total", "Ticks of 100 ms in which commits waited for background work";
    StorageScrubPassesTotal = "storage_scrub_passes_total", "Complete verifications of the stored files";
    StorageDamageReportsTotal = "storage_damage_reports_total", "Damage found since the start";

    // Worker: replication
    ReplicationReplicas = "replication_replicas", "Replicas on the worker";
    ReplicationActiveReplicas = "replication_active_replicas", "Replicas that are not idle";
    ReplicationRejoiningReplicas = "replication_rejoining_replicas", "Replicas that may not vote yet";
    ReplicationLeaders = "replication_leaders", "Replicas that lead";
    ReplicationUncommittedBytes = "replication_uncommitted_bytes", "Size of the leaders' uncommitted entries";
    ReplicationSnapshotDownloads = "replication_snapshot_downloads", "Snapshots that replicas wait for or receive";
    ReplicationUnreachablePeers = "replication_unreachable_peers", "Replication partners that do not answer";
    ReplicationProposedBatchesTotal = "replication_proposed_batches_total", "Batches that leaders have proposed";
    ReplicationProposedBytesTotal = "replication_proposed_bytes_total", "Size of the proposed batches";
    ReplicationAppliedEntriesTotal = "replication_applied_entries_total", "Entries that replicas have applied";
    ReplicationSentMessagesTotal = "replication_sent_messages_total", "Replication messages that were sent";
    ReplicationSentBytesTotal = "replication_sent_bytes_total", "Size of the replication messages that were sent";
    ReplicationMalformedMessagesTotal = "replication_malformed_messages_total", "Received replication messages that were invalid";
    ReplicationCatchUpBytesTotal = "replication_catch_up_bytes_total", "Bytes that were sent to lagging replicas";
    ReplicationCampaignsTotal = "replication_campaigns_total", "Elections that replicas have started";
    ReplicationElectionsWonTotal = "replication_elections_won_total", "Elections that replicas have won";
    ReplicationHandoversTotal = "replication_handovers_total", "Leaderships that were passed to another replica";
    ReplicationMembershipChangesTotal = "replication_membership_changes_total", "Changes of a group's members";
    ReplicationDemotionsTotal = "replication_demotions_total", "Silent voters that were made learners";
    ReplicationRejoinsTotal = "replication_rejoins_total", "Rejoins of replicas";
    ReplicationRepairsTotal = "replication_repairs_total", "Replicas that were discarded, to be rebuilt from their peers";
    ReplicationForksTotal = "replication_forks_total", "Peers whose logs were found to contradict a replica's";
    ReplicationTakeoversTotal = "replication_takeovers_total", "Restarts of all rejoins under a new fencing epoch";
    ReplicationInstalledSnapshotsTotal = "replication_installed_snapshots_total", "Snapshots that replicas have installed";

    // Worker: archive
    ArchiveLagMicroseconds = "archive_lag_microseconds", "Age of the newest restorable time of the led or leaderless shard that is furthest behind";
    ArchiveFirstCut = "archive_first_cut", "A shard's archive has no gap from this cut on";
    ArchiveEndCut = "archive_end_cut", "The cut that follows a shard's archive";
    ArchiveUploadedBytesTotal = "archive_uploaded_bytes_total", "Bytes of logs and bases that were written to the archive";
    ArchiveGapsTotal = "archive_gaps_total", "Times that a shard's log was truncated before it was archived";

    // Process
    ProcessCpuMicrosecondsTotal = "process_cpu_microseconds_total", "CPU time of the process";
    ProcessResidentBytes = "process_resident_bytes", "Resident memory of the process";
    SandboxModules = "sandbox_modules", "Loaded modules";
    SandboxCompiledModules = "sandbox_compiled_modules", "Modules with native code";
    SandboxQueuedCompilations = "sandbox_queued_compilations", "Modules that wait for the compiler";
    SandboxFailedCompilationsTotal = "sandbox_failed_compilations_total", "Compilations that failed or exceeded a limit";
    SandboxMappings = "sandbox_mappings", "Memory mappings of the sandbox";
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode_value, encode_value};

    #[test]
    fn encoding_is_a_map_by_name_that_keeps_unknown_metrics() {
        let encoded = encode_value(&BTreeMap::from([("future_total", 3_u64), ("turns_total", 7)]));
        let metrics: Metrics = decode_value(&encoded).unwrap();
        assert_eq!([Metric::TurnsTotal, Metric::Vats].map(|metric| metrics.find_value(metric)), [Some(7), None]);
        assert_eq!(encode_value(&metrics), encoded);
    }
}
