//! The names of an archive's objects. They and the parts' sizes are all that a search for a cut needs, so a search only lists.

use kenvat_protocol::ShardId;
use kenvat_protocol::archive::CutStamp;
use serde::Serialize;

/// The segments of this many cuts share a directory, so that no listing needs all of them.
pub(super) const DIRECTORY_CUT_COUNT: u64 = 3600;
pub(super) const STOP_DIRECTORY: &str = "stops";

/// A shard's batches from one stamp up to the next. After them, the shard has its state of the cuts `start.cut..end.cut`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Segment {
    pub start: CutStamp,
    pub end: CutStamp,
    /// The log index of the batch with `end`.
    pub end_index: u64,
    /// Whether its uploader has not continued another segment. Any other has a predecessor.
    pub is_first: bool,
    pub size_bytes: u64,
}

/// A shard's state at some batch of the segment that starts with `stamp`. Applying that whole segment completes it, because
/// a repeated operation changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(super) struct Base {
    pub stamp: CutStamp,
    /// Random, so that two attempts share no part.
    pub id: u64,
    pub part_count: u64,
    pub size_bytes: u64,
    pub admin_token_generation: u64,
}

/// A period in which the archive may have been stopped. No cut begins while it is, so one cut can have turns of the whole period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stop {
    pub start_time_us: u64,
    pub end_time_us: u64,
}

pub(super) fn get_shard_directory(shard: ShardId) -> String {
    format!("shard-{:05}", shard.0)
}

pub(super) fn parse_shard_directory(name: &str) -> Option<ShardId> {
    name.strip_prefix("shard-")?.parse().ok().filter(|&id| id > 0).map(ShardId)
}

/// Returns the number that names the directory of the segments that start at `cut`.
pub(super) fn get_directory_number(cut: u64) -> u64 {
    cut / DIRECTORY_CUT_COUNT
}

pub(super) fn get_log_directory(shard: ShardId, number: u64) -> String {
    format!("{}/log/{number}", get_shard_directory(shard))
}

fn format_stamp(stamp: CutStamp) -> String {
    format!("{}-{}-{}", stamp.cut, stamp.unix_time_us, stamp.shard_count)
}

fn create_stamp(cut: u64, unix_time_us: u64, shard_count: u64) -> Option<CutStamp> {
    Some(CutStamp { cut, unix_time_us, shard_count: shard_count.try_into().ok()? })
}

fn parse_numbers<const N: usize>(name: &str) -> Option<[u64; N]> {
    name.split('-').map(|field| field.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

impl Segment {
    /// Whether it says that the shard was empty before `end`, which is the stamp of its first batch.
    pub fn is_origin(&self) -> bool {
        self.start == CutStamp::default()
    }

    /// Returns the start of the name of the segment that starts with `start`.
    pub fn get_name_prefix(shard: ShardId, start: CutStamp) -> String {
        format!("{}/{}-", get_log_directory(shard, get_directory_number(start.cut)), format_stamp(start))
    }

    pub fn get_name(&self, shard: ShardId) -> String {
        let (prefix, end) = (Self::get_name_prefix(shard, self.start), format_stamp(self.end));
        format!("{prefix}{end}-{}-{}", self.end_index, u8::from(self.is_first))
    }

    pub fn parse(file_name: &str, size_bytes: u64) -> Option<Self> {
        let [cut, time_us, count, end_cut, end_time_us, end_count, end_index, is_first] = parse_numbers(file_name)?;
        let (start, end) = (create_stamp(cut, time_us, count)?, create_stamp(end_cut, end_time_us, end_count)?);
        (cut < end_cut).then_some(Self { start, end, end_index, is_first: is_first == 1, size_bytes })
    }
}

impl Base {
    /// Returns the name of the object that is written after all parts.
    pub fn get_name(&self, shard: ShardId) -> String {
        let Self { stamp, id, part_count, size_bytes, admin_token_generation } = *self;
        let (directory, stamp) = (get_shard_directory(shard), format_stamp(stamp));
        format!("{directory}/bases/{stamp}-{id}-{part_count}-{size_bytes}-{admin_token_generation}")
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let [cut, time_us, count, id, part_count, size_bytes, admin_token_generation] = parse_numbers(file_name)?;
        Some(Self { stamp: create_stamp(cut, time_us, count)?, id, part_count, size_bytes, admin_token_generation })
    }

    pub fn get_part_name(&self, shard: ShardId, part_index: u64) -> String {
        format!("{}/{part_index:06}", self.get_part_directory(shard))
    }

    pub fn get_part_directory(&self, shard: ShardId) -> String {
        format!("{}/parts/{}-{}", get_shard_directory(shard), self.stamp.cut, self.id)
    }

    /// Returns the cut in the name of a directory of parts.
    pub fn parse_part_directory(name: &str) -> Option<u64> {
        parse_numbers(name).map(|[cut, _]| cut)
    }
}

impl Stop {
    pub fn get_name(&self) -> String {
        format!("{STOP_DIRECTORY}/{}-{}", self.start_time_us, self.end_time_us)
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        parse_numbers(file_name).map(|[start_time_us, end_time_us]| Self { start_time_us, end_time_us })
    }
}
