//! Measures the CPU time that one node's indexes need for a bulk load, writes and searches.
//!
//! `cargo run --release -p raftsearch-index --example node_benchmark -- --directory DIRECTORY`

mod measurement;
mod recall;
mod workload;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use raftsearch_analyzer::Analyzer;
use raftsearch_blockfile::BlockReader;
use raftsearch_index::{
    Backlog, CombinedIndex, HitLocation, Index, IndexOptions, IndexReader, Query, View, prefetch_hits,
};
use raftsearch_model::json::decode_filter;
use raftsearch_model::{Change, CollectionSettings, LogIndex, Metric, Operation, ShardId};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::Runtime;
use raftsearch_vector::InstructionSet;
use raftsearch_workload::{Corpus, CorpusKind, CorpusSpec};

use measurement::{
    compute_mean, format_distribution, get_memory_bytes, get_process_time, get_thread_time, measure_time,
};
use recall::{Node, Recall};
use workload::Workload;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const IDLE_INTERVAL: Duration = Duration::from_millis(200);
const FETCHED_HIT_COUNT: usize = 10;
/// A node of the reference deployment applies about this many writes between two maintenances.
const WRITES_PER_MAINTENANCE: u64 = 200;

#[derive(Parser)]
struct Arguments {
    /// Holds the indexes. If an earlier run has loaded them, they are opened instead.
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    documents: u64,
    /// The shards on the node.
    #[arg(long, default_value_t = 12)]
    shards: u32,
    /// The shards of the whole collection; by default --shards.
    #[arg(long)]
    collection_shards: Option<u32>,
    #[arg(long, default_value_t = 64)]
    dimensions: usize,
    #[arg(long)]
    single_tenant: bool,
    /// A directory with documents.jsonl and queries.jsonl, whose `text` replaces the generated text.
    #[arg(long)]
    text: Option<PathBuf>,
    /// Divides each text into the fields `subject`, `body` and, in a third of the documents, `note`.
    #[arg(long)]
    fields: bool,
    #[arg(long, default_value = "standard")]
    analyzer: String,
    #[arg(long, default_value_t = Analyzer::CURRENT_VERSION)]
    analyzer_version: u32,
    /// The documents of one log entry of the load.
    #[arg(long, default_value_t = 100)]
    entry_documents: usize,
    #[arg(long, default_value_t = 4)]
    load_threads: usize,
    /// The writes before the searches. With 0, no write runs between searches either.
    #[arg(long, default_value_t = 100_000)]
    writes: u64,
    /// Repeats the writes and the searches, which shows how the cost of a search varies between large merges.
    #[arg(long, default_value_t = 1)]
    rounds: u64,
    /// The searches of each kind.
    #[arg(long, default_value_t = 20_000)]
    searches: u64,
    #[arg(long, value_delimiter = ',', default_value = "hybrid,keyword,vector")]
    kinds: Vec<SearchKind>,
    #[arg(long, default_value_t = 50)]
    limit: usize,
    /// The limit of the keyword ranking; by default --limit.
    #[arg(long)]
    keyword_limit: Option<usize>,
    /// The writes for each 1,000 searches. A node has 24 if each search asks 30 of 90 nodes.
    #[arg(long, default_value_t = 240)]
    write_rate: u64,
    /// avx512, avx2, neon or scalar. The default is the fastest that the CPU supports.
    #[arg(long)]
    instruction_set: Option<InstructionSet>,
    /// The searches that are compared with exact ones after each round.
    #[arg(long, default_value_t = 0)]
    checked_searches: u64,
    /// For those searches, divides the shards among this many nodes, which gives the hybrid recall too. By default,
    /// the vector recall is estimated for --collection-shards.
    #[arg(long)]
    checked_nodes: Option<usize>,
    /// Joins the text of this many searches in each query.
    #[arg(long, default_value_t = 1)]
    joined_searches: u64,
    /// Replaces the filter of every search by this JSON.
    #[arg(long)]
    filter: Option<String>,
    /// Searches every shard directly, however many there are.
    #[arg(long)]
    no_combined_index: bool,
    /// Runs every other search without the combined index, and reports those separately.
    #[arg(long)]
    alternate: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum SearchKind {
    Hybrid,
    Keyword,
    Vector,
    /// This and the following kinds are keyword searches with one option.
    Total,
    Facet,
    And,
    Phrase,
    Prefix,
    Fuzzy,
    Weighted,
    /// Hides the note of --fields.
    Hidden,
    /// Requires the first word in the subject of --fields.
    Subject,
}

struct Shard {
    number: u32,
    index: Index,
    log_index: LogIndex,
}

impl Shard {
    fn apply_entry(&mut self, operations: impl IntoIterator<Item = Operation>) -> anyhow::Result<()> {
        self.log_index += 1;
        for Operation { key, change, .. } in operations {
            match change {
                Change::Put(content) => self.index.put(&key, content, self.log_index),
                Change::Patch(patch) => self.index.patch_metadata(&key, &patch.metadata, self.log_index),
                Change::Delete => self.index.delete(&key),
                Change::Edit(_)
                | Change::Versioned { .. }
                | Change::VersionedOrEqual { .. }
                | Change::Copied { .. }
                | Change::Guarded(_) => {
                    unreachable!("the generator has no such change")
                }
            }?;
        }
        self.index.finish_entry(self.log_index);
        self.index.publish(self.log_index);
        Ok(())
    }

    fn wait_until(&self, condition: impl Fn(&Index) -> bool) {
        while !condition(&self.index) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

struct Benchmark {
    arguments: Arguments,
    workload: Workload,
    shard_map: ShardMap,
    shards: Vec<Shard>,
    write_count: u64,
}

impl Benchmark {
    fn get_manifest_path(&self, shard: u32) -> PathBuf {
        self.arguments.directory.join(format!("{shard}.manifest"))
    }

    fn get_settings(&self) -> CollectionSettings {
        CollectionSettings {
            vector_type: Default::default(),
            max_shard_documents: None,
            field_weights: Default::default(),
            dimensions: self.arguments.dimensions as u32,
            metric: Metric::Cosine,
            shards: self.arguments.collection_shards.unwrap_or(self.arguments.shards),
            replicas: 1,
            multi_tenant: !self.arguments.single_tenant,
            routing: Default::default(),
            analyzer: self.arguments.analyzer.clone(),
            analyzer_version: self.arguments.analyzer_version,
        }
    }

    /// Returns whether the shards were loaded earlier.
    fn open_shards(&mut self, runtime: &Runtime) -> anyhow::Result<bool> {
        let settings = self.get_settings();
        for number in 0..self.arguments.shards {
            let manifest = std::fs::read(self.get_manifest_path(number)).ok();
            let directory = self.arguments.directory.join(number.to_string());
            let index =
                Index::open(runtime.clone(), &directory, &settings, IndexOptions::default(), manifest.as_deref())?;
            self.shards.push(Shard { number, log_index: index.get_reader().get_view().get_log_index(), index });
        }
        Ok(self.get_manifest_path(0).exists())
    }

    fn load_documents(&mut self, runtime: &Runtime) -> anyhow::Result<()> {
        let Self { arguments, workload, shards, .. } = self;
        let start_time = get_process_time();
        let chunks = shards.chunks_mut((arguments.shards as usize).div_ceil(arguments.load_threads));
        let (apply_time, loader_time) = std::thread::scope(|scope| {
            let threads: Vec<_> =
                chunks.map(|shards| scope.spawn(|| load_shards(arguments, workload, shards))).collect();
            threads.into_iter().try_fold((0.0, 0.0), |(apply_sum, loader_sum), thread| {
                let (apply_time, loader_time) = thread.join().expect("a loader has panicked")?;
                anyhow::Ok((apply_sum + apply_time, loader_sum + loader_time))
            })
        })?;
        self.finish_builds();
        let load_end_time = get_process_time();
        for shard in &mut self.shards {
            shard.index.compact();
            shard.index.publish(shard.log_index);
        }
        self.finish_builds();
        let count = self.arguments.documents as f64;
        println!(
            "load, µs per document: apply {:.2}, builds {:.2}, final compaction {:.2}",
            apply_time / count,
            (load_end_time - start_time - loader_time) / count,
            (get_process_time() - load_end_time) / count
        );
        let mut section_bytes = BTreeMap::<String, u64>::new();
        for shard in 0..self.arguments.shards {
            let checkpoint = self.shards[shard as usize].index.begin_checkpoint().run()?;
            std::fs::write(self.get_manifest_path(shard), checkpoint.manifest)?;
            for name in checkpoint.files {
                let path = self.arguments.directory.join(shard.to_string()).join(&name);
                for (section, length) in BlockReader::open(&name, runtime.disk.open_file(&path)?)?.list_sections() {
                    *section_bytes.entry(section.to_owned()).or_default() += length;
                }
            }
        }
        section_bytes.values_mut().for_each(|bytes| *bytes /= self.arguments.documents);
        println!("section bytes per document: {section_bytes:?}");
        Ok(())
    }

    fn finish_builds(&self) {
        self.shards.iter().for_each(|shard| shard.wait_until(|index| !index.has_pending_builds()));
    }

    fn apply_write(&mut self, total_time: &mut f64) -> anyhow::Result<()> {
        let corpus = &self.workload.corpus;
        let mut operation = corpus.generate_operation(&corpus.generate_write(self.write_count));
        if let Change::Put(content) = operation.change {
            operation.change = Change::Put(self.workload.adapt_content(content, !self.write_count));
        }
        self.write_count += 1;
        let shard = &mut self.shards[self.shard_map.find_shard(&operation.key) as usize];
        measure_time(total_time, || shard.apply_entry([operation]))?;
        // At real write rates, most builds finish before the next seal.
        shard.wait_until(|index| !index.has_pending_builds());
        Ok(())
    }

    fn pin_views(&self) -> Vec<(ShardId, Arc<View>)> {
        self.shards.iter().map(|shard| (shard.number, shard.index.get_reader().get_view())).collect()
    }

    /// Returns the power of ten of the rows of the tenant of search `index`.
    fn get_size_class(&self, index: u64) -> u64 {
        let corpus = &self.workload.corpus;
        let tenant = corpus.get_search_tenant(index * self.arguments.joined_searches);
        10u64.pow(corpus.get_tenant_size(tenant).max(1).ilog10())
    }

    fn generate_query(&self, kind: SearchKind, index: u64) -> anyhow::Result<Query> {
        let Arguments { joined_searches, limit, keyword_limit, ref filter, .. } = self.arguments;
        let mut query = self.workload.generate_query(kind, index, joined_searches, limit);
        query.keyword.iter_mut().for_each(|keyword| keyword.limit = keyword_limit.unwrap_or(limit));
        query.filter = filter.as_deref().map(decode_filter).transpose()?.or(query.filter);
        Ok(query)
    }

    fn measure_writes(&mut self, combined: &Arc<CombinedIndex>) -> anyhow::Result<()> {
        let readers: Vec<_> = self.shards.iter().map(|shard| shard.index.get_reader()).collect();
        let (start_time, mut apply_time, mut follow_time) = (get_process_time() - get_thread_time(), 0.0, 0.0);
        for index in 1..=self.arguments.writes {
            self.apply_write(&mut apply_time)?;
            if index.is_multiple_of(WRITES_PER_MAINTENANCE) && !self.arguments.no_combined_index {
                measure_time(&mut follow_time, || combined.start_maintenance(|| self.pin_views()));
            }
            if combined.count_shards() > 0 {
                run_search(combined, &readers, &Query::default(), &mut follow_time, &mut 0.0)?;
            }
        }
        let build_time = get_process_time() - get_thread_time() - start_time;
        let count = self.arguments.writes as f64;
        let [apply_time, follow_time, build_time] = [apply_time, follow_time, build_time].map(|time| time / count);
        println!("writes, µs each: apply and publish {apply_time:.2}, follow {follow_time:.2}, builds {build_time:.2}");
        Ok(())
    }

    fn create_combined_index(&self) -> CombinedIndex {
        let shard_map = ShardMap::create_hashed(self.arguments.shards).into();
        CombinedIndex::new(
            self.get_settings(),
            shard_map,
            IndexOptions::default(),
            self.arguments.directory.join("combined"),
        )
    }

    /// Maintains the index of each of `nodes` until it has finished its builds.
    fn build_combined_indexes(&self, nodes: &[Node]) {
        let is_building = || nodes.iter().any(|node| node.combined.get_tenant_index_status().1);
        let (start_time, mut previous_time, mut idle_count) = (get_process_time(), 0.0, 0);
        while (idle_count < 5 || is_building()) && !self.arguments.no_combined_index {
            nodes.iter().for_each(|node| node.combined.start_maintenance(|| node.views.clone()));
            std::thread::sleep(IDLE_INTERVAL);
            let busy_time = get_process_time() - std::mem::replace(&mut previous_time, get_process_time());
            idle_count = if busy_time < IDLE_INTERVAL.as_micros() as f64 / 20.0 { idle_count + 1 } else { 0 };
        }
        let build_time = (get_process_time() - start_time) / self.arguments.documents as f64;
        let shard_count: usize = nodes.iter().map(|node| node.combined.count_shards()).sum();
        let row_count: u64 = nodes.iter().map(|node| node.combined.get_tenant_index_status().0).sum();
        println!(
            "combined index: {shard_count} shards, {row_count} rows of tenant indexes, {build_time:.2} µs per document"
        );
    }

    fn measure_searches(
        &mut self,
        combined: &CombinedIndex,
        kind: SearchKind,
        first_search: u64,
    ) -> anyhow::Result<()> {
        let readers: Vec<_> = self.shards.iter().map(|shard| shard.index.get_reader()).collect();
        let mut class_times = BTreeMap::<u64, [Vec<f64>; 2]>::new();
        let (mut search_times, mut fetch_time, mut score_sum) = (Vec::new(), 0.0, 0.0);
        let empty = self.create_combined_index();
        let write_rate = if self.arguments.writes > 0 { self.arguments.write_rate } else { 0 };
        for index in first_search..first_search + self.arguments.searches {
            let (query, mut search_time) = (self.generate_query(kind, index)?, 0.0);
            let is_direct = self.arguments.alternate && index % 2 == 1;
            let combined = if is_direct { &empty } else { combined };
            score_sum += run_search(combined, &readers, &query, &mut search_time, &mut fetch_time)?;
            search_times.push(search_time);
            if !is_direct {
                let times = class_times.entry(self.get_size_class(index)).or_default();
                times[usize::from(query.filter.is_some())].push(search_time);
            }
            for _ in index * write_rate / 1000..(index + 1) * write_rate / 1000 {
                self.apply_write(&mut 0.0)?;
            }
        }
        let fetch_time = fetch_time / self.arguments.searches as f64;
        if self.arguments.alternate {
            let mut is_direct = (first_search..).map(|index| index % 2 == 1);
            let mut direct_times: Vec<_> = search_times.extract_if(.., |_| is_direct.next() == Some(true)).collect();
            println!("{kind:?} search without the combined index, µs: {}", format_distribution(&mut direct_times));
        }
        let distribution = format_distribution(&mut search_times);
        println!("{kind:?} search, µs: {distribution}; fetch {fetch_time:.1}; keyword score sum {score_sum:.6}");
        for (row_count, times) in class_times {
            let [unfiltered, filtered] = times.each_ref().map(|times| compute_mean(times));
            let times = times.concat();
            let (percent, mean) = (100 * times.len() / search_times.len(), compute_mean(&times));
            println!(
                "  from {row_count:>8} rows, {percent:>3}%: {mean:.1} (unfiltered {unfiltered:.1}, filtered {filtered:.1})"
            );
        }
        Ok(())
    }

    /// Prints the recall@10 for each class of tenant sizes, without and with a filter.
    fn measure_recall(&self, combined: &Arc<CombinedIndex>) -> anyhow::Result<()> {
        let mut nodes = vec![Node { views: self.pin_views(), combined: combined.clone() }];
        if let Some(node_count) = self.arguments.checked_nodes.filter(|&count| count > 1) {
            let create_node = |index| Node {
                views: self.pin_views().into_iter().skip(index).step_by(node_count).collect(),
                combined: Arc::new(self.create_combined_index()),
            };
            nodes = (0..node_count).map(create_node).collect();
            self.build_combined_indexes(&nodes);
        }
        let share = f64::from(self.arguments.shards) / f64::from(self.get_settings().shards);
        let mut recalls = BTreeMap::<(u64, bool), [Recall; 2]>::new();
        for index in 0..self.arguments.checked_searches {
            let query = self.generate_query(SearchKind::Hybrid, index)?;
            let recalls = recalls.entry((self.get_size_class(index), query.filter.is_some())).or_default();
            match self.arguments.checked_nodes {
                Some(_) => recall::measure_cluster_recall(&nodes, &query, recalls)?,
                None => recall::estimate_share_recall(&nodes[0], share, &query, &mut recalls[0])?,
            }
        }
        for ((row_count, is_filtered), recalls) in recalls {
            let [vector, hybrid] = recalls.map(Recall::get_value);
            println!(
                "recall@10 from {row_count:>8} rows, filtered {is_filtered:<5}: vector {vector:.3}, hybrid {hybrid:.3}"
            );
        }
        Ok(())
    }

    fn print_storage(&self) {
        let summaries: Vec<_> =
            self.shards.iter().map(|shard| shard.index.get_reader().get_view().get_storage_summary()).collect();
        let count = self.arguments.documents as f64;
        println!(
            "{} segments, {} memtable rows; bytes per document: disk {:.0}, process heap {:.0}, mapped {:.0}",
            summaries.iter().map(|summary| summary.segment_count).sum::<u64>(),
            summaries.iter().map(|summary| summary.memtable_row_count).sum::<u64>(),
            summaries.iter().map(|summary| summary.segment_bytes).sum::<u64>() as f64 / count,
            get_memory_bytes("RssAnon") / count,
            get_memory_bytes("RssFile") / count
        );
    }
}

/// Loads the documents of the adjacent `shards`. Returns the CPU time of the index calls and that of the whole thread.
fn load_shards(arguments: &Arguments, workload: &Workload, shards: &mut [Shard]) -> anyhow::Result<(f64, f64)> {
    let mut entries = vec![Vec::new(); shards.len()];
    let mut apply_time = 0.0;
    let mut apply_entry = |shard: &mut Shard, entry: &mut Vec<Operation>| {
        shard.wait_until(|index| index.get_backlog() == Backlog::Normal);
        measure_time(&mut apply_time, || shard.apply_entry(entry.drain(..)))
    };
    let shard_map = ShardMap::create_hashed(arguments.shards);
    for document in (0..arguments.documents).map(|position| workload.corpus.get_load_index(position)) {
        let key = workload.corpus.get_key(document);
        let slot = shard_map.find_shard(&key).wrapping_sub(shards[0].number) as usize;
        let Some(entry) = entries.get_mut(slot) else { continue };
        let content = workload.adapt_content(workload.corpus.generate_content(document), document);
        entry.push(Operation { key, change: Change::Put(content), if_version: None });
        if entry.len() >= arguments.entry_documents {
            apply_entry(&mut shards[slot], entry)?;
        }
    }
    shards.iter_mut().zip(&mut entries).try_for_each(|(shard, entry)| apply_entry(shard, entry))?;
    Ok((apply_time, get_thread_time()))
}

/// Searches and fetches the best hits. Returns the sum of the keyword scores, by which runs can be compared.
#[inline(never)]
fn run_search(
    combined: &CombinedIndex,
    readers: &[IndexReader],
    query: &Query,
    search_time: &mut f64,
    fetch_time: &mut f64,
) -> anyhow::Result<f64> {
    let (views, candidates) = measure_time(search_time, || {
        let views: Vec<_> = readers.iter().map(IndexReader::get_view).collect();
        let (shards, references): (Vec<_>, Vec<&View>) = (0..).zip(views.iter().map(AsRef::as_ref)).unzip();
        let candidates = combined.search_views(&shards, &references, query, |_| true)?.unwrap_or_default();
        anyhow::Ok((views, candidates))
    })?;
    let keyword_hits = candidates.keyword.iter().map(|hit| &hit.candidate);
    let hits = keyword_hits.clone().take(FETCHED_HIT_COUNT / 2).chain(&candidates.vector).take(FETCHED_HIT_COUNT);
    let locations = hits.map(|hit| HitLocation { view: &views[hit.view as usize], row: hit.row, id: &hit.id });
    measure_time(fetch_time, || {
        prefetch_hits(&query.tenant, locations.clone());
        for location in locations {
            black_box(location.fetch_document(&query.tenant, &raftsearch_index::DocumentParts::WithoutVectors)?);
        }
        anyhow::Ok(())
    })?;
    Ok(keyword_hits.map(|hit| hit.score).sum())
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    arguments.instruction_set.into_iter().for_each(InstructionSet::set_as_default);
    let executor = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let runtime = executor.block_on(async { raftsearch_runtime::system::create_runtime() });
    let kind = if arguments.single_tenant { CorpusKind::SingleTenant } else { CorpusKind::Helpdesk };
    let corpus =
        Corpus::new(CorpusSpec { dimensions: arguments.dimensions, ..CorpusSpec::new(kind, arguments.documents) });
    let mut workload = Workload::new(
        corpus,
        arguments.text.as_deref(),
        Analyzer::new(&arguments.analyzer, arguments.analyzer_version)?,
    )?;
    workload.has_fields = arguments.fields;
    let mut benchmark = Benchmark {
        shard_map: ShardMap::create_hashed(arguments.shards),
        arguments,
        workload,
        shards: Vec::new(),
        write_count: 0,
    };

    let start_time = Instant::now();
    if benchmark.open_shards(&runtime)? {
        println!("opened in {:.1?}", start_time.elapsed());
    } else {
        benchmark.load_documents(&runtime)?;
    }
    benchmark.print_storage();
    // It loads every block, as a node that has served for a while has done.
    benchmark.shards.iter().try_for_each(|shard| shard.index.get_reader().get_view().preload_segments(|| true))?;
    let combined = Arc::new(benchmark.create_combined_index());
    benchmark.build_combined_indexes(&[Node { views: benchmark.pin_views(), combined: combined.clone() }]);
    let mut search_count = 0;
    for _ in 0..benchmark.arguments.rounds {
        if benchmark.arguments.writes > 0 {
            benchmark.measure_writes(&combined)?;
        }
        for kind in benchmark.arguments.kinds.clone() {
            benchmark.measure_searches(&combined, kind, search_count)?;
            search_count += benchmark.arguments.searches;
        }
        benchmark.measure_recall(&combined)?;
        benchmark.print_storage();
    }
    Ok(())
}
