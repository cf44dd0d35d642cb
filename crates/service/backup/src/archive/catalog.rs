//! Finds the cuts that an archive can restore, from the names of its objects.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_protocol::ShardId;
use kenvat_protocol::archive::{CutStamp, MAX_INTERVAL_S};
use kenvat_protocol::problem::format_ids;
use serde::Serialize;

use super::Archive;
use super::layout::{Base, Segment, Stop};

const MAX_CONCURRENT_LIST_COUNT: usize = 32;
/// Times are shown in whole seconds, and each shown time must select its cut.
const SECOND_US: u64 = 1_000_000;
/// Unless the cluster is down or its clocks jump.
const MAX_CUT_DURATION_US: u64 = 2 * MAX_INTERVAL_S as u64 * SECOND_US;
/// A shorter cut is an ordinary one, even within a [`Stop`].
const MIN_STOPPED_CUT_DURATION_US: u64 = 2 * SECOND_US;
/// The last second of the year 9999, which is the last that RFC 3339 can show.
const MAX_SHOWN_TIME_S: u64 = 253_402_300_799;

pub fn format_time_us(unix_time_us: u64) -> String {
    let time_s = (unix_time_us / SECOND_US).min(MAX_SHOWN_TIME_S);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time_s)).to_string()
}

/// A cut for which every shard has a base and the log after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Cut {
    pub number: u64,
    /// The first number at which some shard has another state.
    next_number: u64,
    /// The cut has every turn that was saved before this time.
    pub unix_time_us: u64,
    pub shard_count: u32,
}

/// Every time from the first to the last can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RestorableRange {
    pub first_unix_time_s: u64,
    pub last_unix_time_s: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Target {
    Newest,
    /// The first cut with every turn before this time.
    UnixTimeUs(u64),
    Number(u64),
}

/// What restores one shard's state of a cut.
pub(super) struct ShardPlan {
    pub base: Base,
    pub segments: Vec<Segment>,
}

/// The state on which a segment can be applied.
#[derive(Clone, Copy)]
enum Predecessor {
    Base(Base),
    /// An index of [`ShardCatalog::usable_segments`].
    Segment(usize),
}

/// Why a log does not continue, other than a gap that its uploader has left.
#[derive(Clone, PartialEq, Eq)]
enum Interruption {
    /// The parts of a base are not as its name says, and no earlier base reaches its cut. It has the description.
    DamagedBase(String),
    /// A later segment continues one that is not there.
    Missing,
    /// Two different segments cover one cut, so a restore could mix two histories.
    Forked,
}

/// Some or all of one shard's objects.
#[derive(Default)]
pub(super) struct ShardCatalog {
    pub bases: Vec<Base>,
    /// Describes the damaged ones of `bases`.
    defects: BTreeMap<Base, String>,
    pub segments: Vec<Segment>,
    /// Those that follow a base without a gap, oldest first.
    usable_segments: Vec<(Segment, Predecessor)>,
    /// Each with the start of its segment.
    interruptions: Vec<(CutStamp, Interruption)>,
}

impl ShardCatalog {
    /// Lists the segments from the base `first_index` up to `last_cut`, and the parts of those bases. It starts at an earlier
    /// base if that one is damaged. Also returns whether it has omitted no earlier base.
    pub async fn load(
        archive: &Archive<'_>,
        shard: ShardId,
        mut bases: Vec<Base>,
        (mut first_index, last_cut): (usize, u64),
    ) -> Result<(Self, bool)> {
        let mut defects = BTreeMap::new();
        for (index, base) in bases.iter().enumerate().rev().filter(|(_, base)| base.stamp.cut <= last_cut) {
            if index < first_index && !defects.contains_key(&bases[first_index]) {
                break;
            }
            defects.extend(archive.find_base_defect(shard, base).await?.map(|defect| (*base, defect)));
            first_index = first_index.min(index);
        }
        bases.drain(..first_index);
        let segments = match bases.first() {
            Some(base) => archive.list_segments(shard, base.stamp.cut..=last_cut).await?,
            None => Vec::new(),
        };
        Ok((Self::new(bases, defects, segments), first_index == 0))
    }

    /// Both lists are oldest first.
    fn new(bases: Vec<Base>, defects: BTreeMap<Base, String>, segments: Vec<Segment>) -> Self {
        let intact_bases = bases.iter().filter(|base| !defects.contains_key(base));
        let mut predecessors = BTreeMap::from_iter(intact_bases.map(|&base| (base.stamp, Predecessor::Base(base))));
        let (mut usable_segments, mut interruptions) = (Vec::new(), Vec::new());
        let mut last_end = bases.first().map(|base| base.stamp);
        // Two leaders may both have written a segment.
        let mut groups =
            segments.chunk_by(|first, second| (first.start, first.end) == (second.start, second.end)).peekable();
        while let Some(&[segment, ..]) = groups.next() {
            let missing_start = last_end.filter(|end| end.cut < segment.start.cut && !segment.is_first);
            interruptions.extend(missing_start.map(|start| (start, Interruption::Missing)));
            let is_forked = last_end.is_some_and(|end| segment.start.cut < end.cut)
                || groups.peek().is_some_and(|next| next[0].start.cut < segment.end.cut);
            last_end = last_end.map(|end| end.max(segment.end));
            if is_forked {
                interruptions.push((segment.start, Interruption::Forked));
            } else if let Some(predecessor) = predecessors.remove(&segment.start) {
                predecessors.entry(segment.end).or_insert(Predecessor::Segment(usable_segments.len()));
                usable_segments.push((segment, predecessor));
            }
        }
        let mut catalog = Self { bases, defects: defects.clone(), segments, usable_segments, interruptions };
        for (base, description) in defects {
            if catalog.find_segment_index(base.stamp.cut).is_none() {
                catalog.interruptions.push((base.stamp, Interruption::DamagedBase(description)));
            }
        }
        catalog
    }

    /// Returns this catalog without the objects `damaged_names`.
    fn exclude_objects(mut self, shard: ShardId, damaged_names: &BTreeSet<String>) -> Self {
        for base in &self.bases {
            let mut names = (0..base.part_count).map(|index| base.get_part_name(shard, index));
            let name = names.find(|name| damaged_names.contains(name));
            self.defects.extend(name.map(|name| (*base, format!("{name} is damaged"))));
        }
        self.segments.retain(|segment| !damaged_names.contains(&segment.get_name(shard)));
        Self::new(self.bases, self.defects, self.segments)
    }

    /// Returns the start and a description of each base or segment that is damaged, missing or forked.
    pub fn list_interruptions(
        &self,
        archive: &Archive<'_>,
        shard: ShardId,
    ) -> impl Iterator<Item = (CutStamp, String)> {
        self.interruptions.iter().map(move |(start, interruption)| {
            let name = archive.store.describe_object(&Segment::get_name_prefix(shard, *start));
            let description = match interruption {
                Interruption::DamagedBase(description) => description.clone(),
                Interruption::Missing => format!("{name}* is missing"),
                Interruption::Forked => {
                    format!("{name}* overlaps another history, as from a running copy of the cluster")
                }
            };
            (*start, description)
        })
    }

    pub fn find_last_usable_segment(&self) -> Option<Segment> {
        self.usable_segments.last().map(|(segment, _)| *segment)
    }

    fn find_segment_index(&self, cut: u64) -> Option<usize> {
        let index = self.usable_segments.partition_point(|(segment, _)| segment.start.cut <= cut).checked_sub(1)?;
        (cut < self.usable_segments[index].0.end.cut).then_some(index)
    }

    pub fn find_plan(&self, cut: u64) -> Option<ShardPlan> {
        let (mut predecessor, mut segments) = (Predecessor::Segment(self.find_segment_index(cut)?), Vec::new());
        loop {
            match predecessor {
                Predecessor::Segment(index) => {
                    segments.push(self.usable_segments[index].0);
                    predecessor = self.usable_segments[index].1;
                }
                Predecessor::Base(base) => {
                    segments.reverse();
                    return Some(ShardPlan { base, segments });
                }
            }
        }
    }
}

pub(super) struct Catalog {
    pub shards: BTreeMap<ShardId, ShardCatalog>,
    /// Oldest first.
    pub cuts: Vec<Cut>,
    /// The numbers of the cuts that do not restore every time since their predecessor's.
    range_starts: BTreeSet<u64>,
    /// Whether it has all segments that any base needs.
    is_whole: bool,
}

impl Catalog {
    fn new(shards: BTreeMap<ShardId, ShardCatalog>, stops: &[Stop], is_whole: bool) -> Self {
        let segments = shards.values().flat_map(|shard| &shard.usable_segments);
        let numbers = BTreeSet::from_iter(segments.map(|(segment, _)| segment.start.cut));
        let find_cut = |number| {
            let mut cut = Cut { number, next_number: u64::MAX, unix_time_us: u64::MAX, shard_count: 0 };
            let mut covered_shards = Vec::new();
            for (shard, catalog) in &shards {
                let Some(index) = catalog.find_segment_index(number) else { continue };
                let segment @ Segment { end, .. } = catalog.usable_segments[index].0;
                cut.next_number = cut.next_number.min(end.cut);
                cut.unix_time_us = cut.unix_time_us.min(end.unix_time_us);
                // An empty shard belongs to the cut only if another one knows it.
                if !segment.is_origin() {
                    cut.shard_count = cut.shard_count.max(end.shard_count).max(shard.0);
                }
                covered_shards.push(shard.0);
            }
            let last_index = (cut.shard_count as usize).checked_sub(1)?;
            (covered_shards.get(last_index) == Some(&cut.shard_count)).then_some(cut)
        };
        let cuts = Vec::from_iter(numbers.into_iter().filter_map(find_cut));
        Self { range_starts: find_range_starts(&cuts, stops), cuts, shards, is_whole }
    }

    /// Lists each shard's segments from `base_count` bases before `target` to as many after it.
    async fn load(archive: &Archive<'_>, target: Target, base_count: usize) -> Result<Self> {
        let load_shard = async |shard| {
            let bases = archive.list_bases(shard).await?;
            let is_before = |base: &Base| match target {
                Target::Newest => true,
                Target::UnixTimeUs(time_us) => base.stamp.unix_time_us < time_us,
                Target::Number(number) => base.stamp.cut <= number,
            };
            let earlier_count = bases.iter().rposition(is_before).map_or(0, |index| index + 1);
            let last_base = bases.get(earlier_count.saturating_add(base_count - 1));
            let last_cut = last_base.map_or(u64::MAX, |base| base.stamp.cut);
            let window = (earlier_count.saturating_sub(base_count), last_cut);
            let (catalog, has_first_base) = ShardCatalog::load(archive, shard, bases, window).await?;
            anyhow::Ok(((shard, catalog), has_first_base && last_cut == u64::MAX))
        };
        let loads = stream::iter(archive.list_shards().await?).map(&load_shard);
        let (shards, whole_flags): (_, Vec<bool>) = loads.buffered(MAX_CONCURRENT_LIST_COUNT).try_collect().await?;
        // A stop is recorded before the segments that span it, so it must be listed after them.
        Ok(Self::new(shards, &archive.list_stops().await?, !whole_flags.contains(&false)))
    }

    pub async fn load_whole(archive: &Archive<'_>) -> Result<Self> {
        Self::load(archive, Target::Newest, usize::MAX).await
    }

    /// Like [`Self::load_whole`], without the objects that leaders have found damaged.
    pub async fn load_without_damage(archive: &Archive<'_>) -> Result<Self> {
        let exclude_damage = async |(shard, catalog): (ShardId, ShardCatalog)| {
            let names = archive.list_damaged_objects(shard).await?;
            anyhow::Ok((shard, if names.is_empty() { catalog } else { catalog.exclude_objects(shard, &names) }))
        };
        let shards = stream::iter(Self::load_whole(archive).await?.shards).map(&exclude_damage);
        let shards = shards.buffered(MAX_CONCURRENT_LIST_COUNT).try_collect().await?;
        Ok(Self::new(shards, &archive.list_stops().await?, true))
    }

    /// Lists only as much as it takes to find `target`. The cut is `None` if the whole archive lacks it.
    pub async fn search_cut(archive: &Archive<'_>, target: Target) -> Result<(Self, Option<Cut>)> {
        let mut base_count = 1_usize;
        loop {
            let catalog = Self::load(archive, target, base_count).await?;
            let cut = catalog.find_cut(target);
            // A jump of the time can be that of a wrong clock, so that the unlisted segments have `target` too.
            let is_close = |cut: Cut| match target {
                Target::UnixTimeUs(time_us) => {
                    let previous = catalog.cuts.iter().find(|previous| previous.next_number == cut.number);
                    cut.unix_time_us - previous.map_or(time_us, |previous| previous.unix_time_us.min(time_us))
                        <= MAX_CUT_DURATION_US
                }
                Target::Newest | Target::Number(_) => true,
            };
            if catalog.is_whole || cut.is_some_and(is_close) {
                return Ok((catalog, cut));
            }
            base_count = base_count.saturating_mul(4);
        }
    }

    pub fn find_cut(&self, target: Target) -> Option<Cut> {
        match target {
            Target::Newest => self.cuts.last().copied(),
            Target::Number(number) => self.cuts.iter().find(|cut| cut.number == number).copied(),
            Target::UnixTimeUs(time_us) => {
                let next_cut = find_previous_index(&self.cuts, time_us).and_then(|index| self.cuts.get(index + 1));
                let shown_times_us = time_us..time_us.saturating_add(SECOND_US);
                let find_shown_cut = || self.cuts.iter().find(|cut| shown_times_us.contains(&cut.unix_time_us));
                next_cut.filter(|cut| !self.range_starts.contains(&cut.number)).or_else(find_shown_cut).copied()
            }
        }
    }

    /// Fails with the reason why `target` has no cut, or why the newest one is older than the archive once was.
    pub fn check_cut(&self, archive: &Archive<'_>, target: Target, cut: Option<Cut>) -> Result<Cut> {
        let location = archive.store.location();
        let is_earlier = |cut: &&Cut| !matches!(target, Target::UnixTimeUs(time_us) if cut.unix_time_us >= time_us);
        let previous = self.cuts.iter().rfind(is_earlier);
        let next = self.cuts.iter().find(|cut| previous.is_none_or(|previous| previous.number < cut.number));
        let is_in_gap = |start: &CutStamp| {
            previous.is_none_or(|cut| cut.number < start.cut) && next.is_none_or(|cut| start.cut < cut.number)
        };
        let interruption = self.list_interruptions(archive).find(|(_, start, _)| is_in_gap(start));
        let cause = match (cut, target, interruption) {
            (Some(cut), Target::UnixTimeUs(_) | Target::Number(_), _) | (Some(cut), _, None) => return Ok(cut),
            (.., Some((.., description))) => description,
            (_, Target::Number(number), _) => bail!("{location} no longer has the cut {number}"),
            (_, Target::UnixTimeUs(time_us), _) if !self.cuts.is_empty() => {
                format!("{location} cannot restore {}", format_time_us(time_us))
            }
            _ => format!("{location} has no restorable time: {}", self.explain_lack_of_cuts()),
        };
        bail!("{cause}{}{}", suggest_cut(previous, "newest time before"), suggest_cut(next, "oldest time after"))
    }

    pub fn list_interruptions(&self, archive: &Archive<'_>) -> impl Iterator<Item = (ShardId, CutStamp, String)> {
        self.shards.iter().flat_map(|(&shard, catalog)| {
            catalog.list_interruptions(archive, shard).map(move |(start, description)| (shard, start, description))
        })
    }

    fn explain_lack_of_cuts(&self) -> String {
        let bases = self.shards.values().flat_map(|shard| &shard.bases);
        let shards = (1..=bases.map(|base| base.stamp.shard_count).max().unwrap_or(1)).map(ShardId);
        let lacks_base = |shard: &ShardId| self.shards.get(shard).is_none_or(|shard| shard.usable_segments.is_empty());
        match format_ids(shards.filter(lacks_base)) {
            ids if ids.is_empty() => "the logs of its shards do not overlap".to_owned(),
            ids => format!("shards {ids} have no base"),
        }
    }

    /// Returns the shards whose logs end at `cut`, and the latest time that any other reaches.
    pub fn find_limiting_shards(&self, cut: Cut) -> (Vec<ShardId>, u64) {
        let ends = self.shards.values().filter_map(ShardCatalog::find_last_usable_segment).map(|segment| segment.end);
        let shards = (1..=ends.clone().map(|end| end.shard_count).max().unwrap_or(0)).map(ShardId);
        let latest_time_us = ends.map(|end| end.unix_time_us).max().unwrap_or(0);
        let lacks_next_cut = |shard: &ShardId| {
            self.shards.get(shard).and_then(|shard| shard.find_segment_index(cut.next_number)).is_none()
        };
        (shards.filter(lacks_next_cut).collect(), latest_time_us)
    }

    pub fn list_ranges(&self) -> Vec<RestorableRange> {
        let runs = self.cuts.chunk_by(|_, next| !self.range_starts.contains(&next.number));
        Vec::from_iter(runs.map(|cuts| RestorableRange {
            first_unix_time_s: cuts[0].unix_time_us / SECOND_US,
            last_unix_time_s: cuts.iter().map(|cut| cut.unix_time_us / SECOND_US).max().unwrap_or(0),
        }))
    }
}

/// Returns the numbers of the cuts that do not restore every time since their predecessor's.
fn find_range_starts(cuts: &[Cut], stops: &[Stop]) -> BTreeSet<u64> {
    let (mut numbers, mut earliest_later_cut) = (BTreeSet::new(), None::<&Cut>);
    for index in (1..cuts.len()).rev() {
        let (previous, cut) = (&cuts[index - 1], &cuts[index]);
        let (start_us, end_us) = (previous.unix_time_us, cut.unix_time_us);
        let duration_us = end_us.saturating_sub(start_us);
        let previous_duration_us = start_us.saturating_sub(cuts[index.saturating_sub(2)].unix_time_us);
        let is_jump = duration_us >= 2 * previous_duration_us + MIN_STOPPED_CUT_DURATION_US;
        // After a stop, a cut has far later turns than most of its times. A stop that ends before it starts has ended while the
        // clocks were behind, so its times are among those that their repair has skipped.
        let has_stop = stops.iter().any(|stop| {
            let is_in_period = start_us < stop.end_time_us && duration_us >= MIN_STOPPED_CUT_DURATION_US;
            let is_skipped = is_jump && stop.end_time_us < stop.start_time_us && start_us < stop.start_time_us;
            stop.start_time_us < end_us && (is_in_period || is_skipped)
        });
        if previous.next_number != cut.number || has_stop {
            numbers.insert(cut.number);
        }
        // The clocks were ahead from `cut` until `repaired`. The turns of the times that they have skipped are in later cuts.
        if let Some(repaired) =
            earliest_later_cut.filter(|later| is_jump && (start_us..end_us).contains(&later.unix_time_us))
        {
            numbers.extend([cut.number, repaired.number]);
        }
        earliest_later_cut = earliest_later_cut.filter(|later| later.unix_time_us < end_us).or(Some(cut));
    }
    numbers
}

/// Returns the last cut before `time_us`. Searching from the newest skips a period in which the clocks were ahead.
fn find_previous_index(mut cuts: &[Cut], time_us: u64) -> Option<usize> {
    loop {
        let index = cuts.iter().rposition(|cut| cut.unix_time_us < time_us)?;
        let Some(later_index) = cuts[..index].iter().rposition(|cut| cut.unix_time_us >= time_us) else {
            return Some(index);
        };
        // The clocks were behind instead if they have jumped back, and then forward beyond their earlier time. If they have not
        // reached `time_us` again, only the earlier period has it.
        let were_behind = cuts.get(index + 1).is_none_or(|next| {
            next.unix_time_us - cuts[index].unix_time_us > MAX_CUT_DURATION_US
                && next.unix_time_us > cuts[later_index].unix_time_us
        });
        if !were_behind {
            return Some(index);
        }
        cuts = &cuts[..=later_index];
    }
}

pub(super) fn suggest_cut(cut: Option<&Cut>, description: &str) -> String {
    cut.map_or_else(String::new, |cut| {
        format!("; the {description} it is --to-time {}", format_time_us(cut.unix_time_us))
    })
}
