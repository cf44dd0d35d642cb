//! Reads a cut of an archive back, to verify it or to write it into a new cluster.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::mem::take;
use std::pin::pin;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::future::try_join;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use kenvat_kernel::restore::is_counter_key;
use kenvat_protocol::ShardId;
use kenvat_protocol::backup::{MAX_FRAGMENT_BYTES, RestoreSettings, TokenPolicy, is_portable_key};
use kenvat_protocol::codec::{Reader, decode_value, encode_value};
use kenvat_protocol::state::{StateKey, read_operation};
use kenvat_storage::compact_batches;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::Archive;
use super::catalog::{Catalog, Cut, RestorableRange, ShardPlan, Target, format_time_us, suggest_cut};
use super::layout::{Base, Segment};
use super::objects::ObjectCodec;
use crate::counters::{CounterTables, LaterFormat, ShardCounters, check_channels, filter_batch};
use crate::manifest::SKIPPED_TOKEN_GENERATION_COUNT;
use crate::parts::map_shards;
use crate::shard_writer::{READ_AHEAD_CHUNK_COUNT, Restore};
use crate::transport::get_cluster_map;
use crate::{Progress, Transport};

/// The objects of one shard that are downloaded and decoded at once.
const CONCURRENT_PART_COUNT: usize = 2;
const CONCURRENT_SEGMENT_COUNT: usize = 8;
/// A restore compacts this much of a shard's log before it commits it.
const WINDOW_BYTES: usize = 32 << 20;
/// Shards whose logs end this much later show that the newest cut is limited by more than the uploads in flight.
const MAX_ORDINARY_SPREAD_US: u64 = 10_000_000;
const MAX_NAMED_OBJECT_COUNT: usize = 20;

/// What operators are told about one cut of an archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ArchiveSummary {
    pub id: String,
    /// The cut has every turn that was saved before this time, by the cluster's clock.
    pub unix_time_s: u64,
    pub shard_count: u32,
    /// Of the objects that were read.
    pub size_bytes: u64,
    pub is_encrypted: bool,
    /// The shards that keep the newest cut far behind the logs of the others.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lagging_shards: Vec<ShardId>,
    /// Only after a verification of the whole archive. Each interruption is a gap.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ranges: Vec<RestorableRange>,
}

/// Each shard of the new cluster commits this first, so that a repeated restore cannot continue with other chunks.
#[derive(PartialEq, Serialize, Deserialize)]
struct RestoreSource {
    cut: u64,
    unix_time_us: u64,
    base_id: Option<u64>,
    kenvat_version: String,
}

/// An object that is missing or damaged.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Defect {
    /// The first cut that needs it.
    cut: u64,
    shard: ShardId,
    description: String,
}

struct StoredObject {
    name: String,
    cut: u64,
}

struct ArchiveReader<'a> {
    archive: &'a Archive<'a>,
    codec: ObjectCodec,
    progress: &'a Progress,
    defects: RefCell<Vec<Defect>>,
}

impl Archive<'_> {
    /// Returns the setting of a cluster into which every cut can be restored, and the generation of its administrator token.
    pub(crate) async fn read_restore_settings(&self) -> Result<(RestoreSettings, u64)> {
        let (catalog, cut) = Catalog::search_cut(self, Target::Newest).await?;
        let shard_count = cut.map_or_else(|| catalog.check_cut(self, Target::Newest, None), Ok)?.shard_count;
        let bases = catalog.shards.values().flat_map(|shard| &shard.bases);
        let token_generation = bases.map(|base| base.admin_token_generation).max().unwrap_or(0);
        Ok((RestoreSettings { backup_id: self.id(), shard_count }, token_generation + SKIPPED_TOKEN_GENERATION_COUNT))
    }

    pub async fn list_ranges(&self) -> Result<Vec<RestorableRange>> {
        Ok(Catalog::load_without_damage(self).await?.list_ranges())
    }

    /// Reads what a restore to `to_time_us` needs, or else to the newest time, and checks that its shards agree on every channel.
    pub async fn verify_cut(&self, to_time_us: Option<u64>, progress: &Progress) -> Result<ArchiveSummary> {
        let target = to_time_us.map_or(Target::Newest, Target::UnixTimeUs);
        let (catalog, cut) = Catalog::search_cut(self, target).await?;
        let cut = catalog.check_cut(self, target, cut)?;
        ArchiveReader::new(self, progress)?.verify_cut(&catalog, cut).await?;
        Ok(self.summarize_cut(&catalog, cut, target))
    }

    /// Checks every cut like [`Self::verify_cut`], and returns their number. Its time is quadratic, so it suits only small archives.
    pub async fn verify_each_cut(&self) -> Result<usize> {
        let (catalog, progress) = (Catalog::load_whole(self).await?, &Progress::default());
        for &cut in &catalog.cuts {
            ArchiveReader::new(self, progress)?.verify_cut(&catalog, cut).await?;
        }
        Ok(catalog.cuts.len())
    }

    /// Reads every object, and checks the newest cut like [`Self::verify_cut`].
    pub async fn verify_all(&self, progress: &Progress) -> Result<ArchiveSummary> {
        let (reader, catalog) = (&ArchiveReader::new(self, progress)?, Catalog::load_whole(self).await?);
        let cut = catalog.check_cut(self, Target::Newest, catalog.find_cut(Target::Newest))?;
        reader.verify_cut(&catalog, cut).await?;
        let shards = catalog.shards.values();
        let size_bytes = shards.map(|shard| sum_sizes(&shard.bases, &shard.segments)).sum();
        let summary = self.summarize_cut(&catalog, cut, Target::Newest);
        progress.start_copy(size_bytes);
        progress.add_bytes(summary.size_bytes as usize);
        let verify_older_objects = async |shard| {
            let Some(shard_catalog) = catalog.shards.get(&shard) else { return Ok(()) };
            let plan = shard_catalog.find_plan(cut.number);
            let read_segments = BTreeSet::from_iter(plan.iter().flat_map(|plan| &plan.segments));
            let bases = shard_catalog.bases.iter().filter(|&&base| plan.as_ref().is_none_or(|plan| plan.base != base));
            let segments = shard_catalog.segments.iter().filter(|segment| !read_segments.contains(segment));
            let objects = reader.read_base_and_log(shard, bases, segments, |_| false);
            objects.map_ok(drop).try_collect::<()>().await
        };
        map_shards(catalog.shards.keys().last().map_or(0, |shard| shard.0 as usize), &verify_older_objects).await?;
        let interruptions = catalog.list_interruptions(self);
        reader.defects.borrow_mut().extend(interruptions.map(|(shard, start, description)| Defect {
            shard,
            cut: start.cut,
            description,
        }));
        // The retention of a running archive may have deleted what the listing had.
        let defective_shards = BTreeSet::from_iter(reader.defects.borrow().iter().map(|defect| defect.shard));
        for shard in defective_shards {
            let first_cut = self.list_bases(shard).await?.first().map_or(0, |base| base.stamp.cut);
            reader.defects.borrow_mut().retain(|defect| defect.shard != shard || defect.cut >= first_cut);
        }
        if let Some((_, description)) = reader.describe_defects() {
            bail!("{description}; the newest time, {}, is intact", format_time_us(cut.unix_time_us));
        }
        Ok(ArchiveSummary { size_bytes, ranges: catalog.list_ranges(), ..summary })
    }

    /// Fails unless the cluster was created for this archive. Returns its setting.
    pub async fn check_restore_target(&self, transport: &impl Transport) -> Result<RestoreSettings> {
        let settings = get_cluster_map(transport).await?.0.restore;
        settings.filter(|settings| settings.backup_id == self.id()).context(
            "the cluster was not created for this archive; create a new one with `kenvat cluster create --restore-from LOCATION`",
        )
    }

    /// Writes the cut of `to_time_us`, or else the newest one, into a formed cluster that was created for this archive. It
    /// verifies the cut before it writes anything. A repetition continues an interrupted restore, and changes nothing after a complete one.
    pub async fn restore_cut(
        &self,
        transport: &impl Transport,
        to_time_us: Option<u64>,
        token_policy: TokenPolicy,
        progress: &Progress,
    ) -> Result<ArchiveSummary> {
        let (reader, settings) = (&ArchiveReader::new(self, progress)?, self.check_restore_target(transport).await?);
        let restore = &Restore { transport, backup_id: settings.backup_id, token_policy };
        let started_source = restore.create_writer(ShardId::ROOT).read_source().await?;
        let started_source = started_source.map(|source| decode_value::<RestoreSource>(&source)).transpose()?;
        let started_target = started_source.as_ref().map(|source| Target::Number(source.cut));
        let target = to_time_us.map(Target::UnixTimeUs).or(started_target).unwrap_or(Target::Newest);
        let (catalog, cut) = Catalog::search_cut(self, target).await?;
        let cut = catalog.check_cut(self, target, cut)?;
        if let Some(source) = started_source.filter(|source| source.cut != cut.number) {
            let time = format_time_us(source.unix_time_us);
            bail!("this cluster restores {time}; repeat the command without --to-time, or create a new cluster");
        }
        ensure!(
            cut.shard_count <= settings.shard_count,
            "the archive has grown to {} shards, but the cluster was created with {}; create a new one",
            cut.shard_count,
            settings.shard_count
        );
        let mut counters = reader.verify_cut(&catalog, cut).await?;
        // Shards that were added after the cut start empty.
        counters.resize_with(settings.shard_count as usize, ShardCounters::default);

        let summary = self.summarize_cut(&catalog, cut, target);
        progress.start_copy(summary.size_bytes);
        let find_plan = |shard: ShardId| (shard.0 <= cut.shard_count).then(|| get_plan(&catalog, shard, cut));
        let begin_shard = async |shard| {
            let (base_id, kenvat_version) =
                (find_plan(shard).map(|plan| plan.base.id), env!("CARGO_PKG_VERSION").into());
            let source = RestoreSource { cut: cut.number, unix_time_us: cut.unix_time_us, base_id, kenvat_version };
            let mut writer = restore.create_writer(shard);
            writer.commit_source(encode_value(&source).into()).await.map(|()| writer)
        };
        // The root shard decides among concurrent commands.
        begin_shard(ShardId::ROOT).await?;
        let write_shard = async |shard| {
            let (writer, (sender, chunks)) = (begin_shard(shard).await?, mpsc::channel(READ_AHEAD_CHUNK_COUNT));
            Ok(try_join(reader.read_chunks(shard, find_plan(shard), sender), writer.write_chunks(chunks)).await?.1)
        };
        let chunk_counts = map_shards(counters.len(), &write_shard).await?;
        restore.finish_shards(&chunk_counts, &counters).await.map(|()| summary)
    }

    fn summarize_cut(&self, catalog: &Catalog, cut: Cut, target: Target) -> ArchiveSummary {
        let (limiting_shards, latest_time_us) = catalog.find_limiting_shards(cut);
        let is_lagging = target == Target::Newest && latest_time_us > cut.unix_time_us + MAX_ORDINARY_SPREAD_US;
        ArchiveSummary {
            id: format!("{:016x}", self.id()),
            unix_time_s: cut.unix_time_us / 1_000_000,
            shard_count: cut.shard_count,
            size_bytes: get_cut_bytes(catalog, cut),
            is_encrypted: self.is_encrypted(),
            lagging_shards: if is_lagging { limiting_shards } else { Vec::new() },
            ranges: Vec::new(),
        }
    }
}

impl<'a> ArchiveReader<'a> {
    fn new(archive: &'a Archive<'a>, progress: &'a Progress) -> Result<Self> {
        Ok(Self { archive, codec: archive.create_codec()?, progress, defects: RefCell::default() })
    }

    async fn verify_cut(&self, catalog: &Catalog, cut: Cut) -> Result<Vec<ShardCounters>> {
        self.progress.start_copy(get_cut_bytes(catalog, cut));
        let read_counters = async |shard| {
            let (plan, mut tables) = (get_plan(catalog, shard, cut), CounterTables::default());
            let mut batches = pin!(self.read_base_and_log(shard, [&plan.base], &plan.segments, is_counter_key));
            while let Some(batch) = batches.try_next().await? {
                batch.iter().try_for_each(|batch| tables.apply_chunk(batch))?;
            }
            Ok(tables.into_counters(shard))
        };
        let counters = map_shards(cut.shard_count as usize, &read_counters).await?;
        let (first_unusable_cut, error) = match self.describe_defects() {
            Some((defect_cut, description)) => (defect_cut, anyhow!(description)),
            None => match counters.into_iter().collect::<Result<Vec<_>>>() {
                Ok(counters) if let Err(error) = check_channels(&counters) => (cut.number, error),
                result => return result,
            },
        };
        let catalog = Catalog::load_whole(self.archive).await?;
        let previous = catalog.cuts.iter().rfind(|earlier| earlier.number < first_unusable_cut);
        bail!("{error:#}{}", suggest_cut(previous, "newest time before"))
    }

    /// Returns the first cut that needs a defective object, and the objects' names.
    fn describe_defects(&self) -> Option<(u64, String)> {
        let defects = &mut *self.defects.borrow_mut();
        defects.sort();
        // Both the listing and a read find a missing part.
        defects.dedup();
        let named_defects = defects.iter().take(MAX_NAMED_OBJECT_COUNT);
        let mut descriptions = Vec::from_iter(named_defects.map(|defect| defect.description.clone()));
        if defects.len() > MAX_NAMED_OBJECT_COUNT {
            descriptions.push(format!("{} more objects have such faults", defects.len() - MAX_NAMED_OBJECT_COUNT));
        }
        Some((defects.first()?.cut, descriptions.join("; ")))
    }

    /// Sends the chunks that give the shard's state. Equal plans give equal chunks.
    async fn read_chunks(&self, shard: ShardId, plan: Option<ShardPlan>, output: mpsc::Sender<Bytes>) -> Result<()> {
        let Some(plan) = plan else { return Ok(()) };
        let check_batch = |batch: Option<Bytes>| batch.with_context(|| self.describe_defects().unwrap_or_default().1);
        let mut parts = pin!(self.read_base_and_log(shard, [&plan.base], [], is_portable_key));
        while let Some(part) = parts.try_next().await? {
            send_chunks(check_batch(part)?, &output).await?;
        }
        let mut segments = pin!(self.read_base_and_log(shard, [], &plan.segments, is_portable_key).enumerate());
        let (mut window, mut window_bytes) = (Vec::new(), 0);
        while let Some((index, segment)) = segments.next().await {
            let segment = check_batch(segment?)?;
            window_bytes += segment.len();
            window.push(segment);
            if window_bytes >= WINDOW_BYTES || index + 1 == plan.segments.len() {
                let batches = take(&mut window);
                let compact = move || compact_batches(&batches, is_portable_key);
                send_chunks(self.archive.store.run_computation(compact).await?, &output).await?;
                window_bytes = 0;
            }
        }
        Ok(())
    }

    /// Yields each object's operations on the keys that pass `is_needed`, or `None` after it has recorded a defect.
    fn read_base_and_log<'b>(
        &self,
        shard: ShardId,
        bases: impl IntoIterator<Item = &'b Base>,
        segments: impl IntoIterator<Item = &'b Segment>,
        is_needed: fn(StateKey) -> bool,
    ) -> impl Stream<Item = Result<Option<Bytes>>> {
        let parts = bases.into_iter().flat_map(move |base| {
            let part_names = (0..base.part_count).map(move |index| base.get_part_name(shard, index));
            [base.get_name(shard)].into_iter().chain(part_names).map(|name| StoredObject { name, cut: base.stamp.cut })
        });
        let segments = segments
            .into_iter()
            .map(move |segment| StoredObject { name: segment.get_name(shard), cut: segment.start.cut });
        let read_object = move |object| self.read_object(shard, object, is_needed);
        let parts = stream::iter(parts).map(read_object).buffered(CONCURRENT_PART_COUNT);
        parts.chain(stream::iter(segments).map(read_object).buffered(CONCURRENT_SEGMENT_COUNT))
    }

    async fn read_object(
        &self,
        shard: ShardId,
        StoredObject { name, cut }: StoredObject,
        is_needed: fn(StateKey) -> bool,
    ) -> Result<Option<Bytes>> {
        let (store, codec) = (self.archive.store, self.codec.clone());
        let path = store.describe_object(&name);
        let description = match store.read_object(&name).await? {
            None => format!("{path} is missing"),
            Some(contents) => {
                self.progress.add_bytes(contents.len());
                let decode = move || filter_batch(&codec.decode_object(&name, &contents)?, is_needed);
                match store.run_computation(decode).await {
                    Ok(batch) => return Ok(Some(batch)),
                    Err(error) if error.is::<LaterFormat>() => format!("{path} is unreadable: {error}"),
                    Err(error) => format!("{path} is damaged: {error:#}"),
                }
            }
        };
        self.defects.borrow_mut().push(Defect { shard, cut, description });
        Ok(None)
    }
}

fn get_plan(catalog: &Catalog, shard: ShardId, cut: Cut) -> ShardPlan {
    catalog.shards[&shard].find_plan(cut.number).expect("every shard of a cut has a plan")
}

fn get_cut_bytes(catalog: &Catalog, cut: Cut) -> u64 {
    let plans = (1..=cut.shard_count).map(|shard| get_plan(catalog, ShardId(shard), cut));
    plans.map(|plan| sum_sizes(&[plan.base], &plan.segments)).sum()
}

fn sum_sizes(bases: &[Base], segments: &[Segment]) -> u64 {
    bases.iter().map(|base| base.size_bytes).chain(segments.iter().map(|segment| segment.size_bytes)).sum()
}

/// Divides `batch` into chunks that each fit one request, unless they are a single operation.
async fn send_chunks(batch: Bytes, output: &mpsc::Sender<Bytes>) -> Result<()> {
    let (mut reader, mut chunk_start) = (Reader::new(&batch), 0);
    while !reader.is_empty() {
        let offset = batch.len() - reader.remaining().len();
        read_operation(&mut reader)?;
        if offset > chunk_start && batch.len() - reader.remaining().len() - chunk_start > MAX_FRAGMENT_BYTES {
            output.send(batch.slice(std::mem::replace(&mut chunk_start, offset)..offset)).await?;
        }
    }
    if chunk_start < batch.len() {
        output.send(batch.slice(chunk_start..)).await?;
    }
    Ok(())
}
