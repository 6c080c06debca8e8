//! Measures the encoding time, search time and recall of one node's vectors, on one thread.
//!
//! Run `cargo run --release -p raftsearch-vector --example vector_bench -- --help` for the options.

mod recall;
mod tenant_index;

use std::error::Error;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::Parser;
use raftsearch_blockfile::{BlockCache, BlockFile, BlockFileWriter, BlockReader};
use raftsearch_model::{FormatVersion, Metric, VectorSlice};
use raftsearch_runtime::Disk;
use raftsearch_runtime::system::create_runtime;
use raftsearch_vector::{
    InstructionSet, MemtableVectors, SearchCounters, SegmentVectors, SegmentVectorsWriter, VectorHit, VectorSearch,
    VectorSpace,
};
use raftsearch_workload::{Corpus, CorpusKind, CorpusSpec};
use rand::prelude::*;
use tenant_index::{IndexMask, TenantIndex};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A segment has its index as its tag, and a memtable the complement of its index.
const INDEX_TAG: u32 = 1 << 30;

#[derive(Parser)]
struct Arguments {
    /// helpdesk, single-tenant or uniform.
    #[arg(long, default_value = "helpdesk")]
    workload: CorpusKind,
    #[arg(long, default_value_t = 1_000_000)]
    documents: u64,
    #[arg(long, default_value_t = 64)]
    dimensions: usize,
    /// cosine, dot or l2.
    #[arg(long, default_value = "cosine", value_parser = parse_metric)]
    metric: Metric,
    /// A file of little-endian f32 vectors that replaces the workload's documents, as one tenant.
    #[arg(long, requires = "query_file")]
    document_file: Option<PathBuf>,
    /// A file of little-endian f32 query vectors.
    #[arg(long, requires = "document_file")]
    query_file: Option<PathBuf>,
    /// The number of segments in all shards.
    #[arg(long, default_value_t = 36)]
    segments: usize,
    /// Searches the segments through one index for each tenant, as a node does with its large segments.
    #[arg(long)]
    tenant_index: bool,
    #[arg(long, default_value_t = 12)]
    memtables: usize,
    /// The share of the documents that is in memtables.
    #[arg(long, default_value_t = 0.04)]
    memtable_share: f64,
    #[arg(long, default_value_t = 50)]
    limit: usize,
    /// The length of the ranking of which the hits are this node's share; by default --limit.
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    window: usize,
    /// The number of nodes that share the ranking.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
    /// The share of the searches that have a filter.
    #[arg(long, default_value_t = 0.3)]
    filtered_share: f64,
    /// The share of the rows that a filter matches.
    #[arg(long, default_value_t = 0.1)]
    selectivity: f64,
    #[arg(long, default_value_t = 3000)]
    queries: usize,
    /// The number of searches that are compared with an exact search.
    #[arg(long, default_value_t = 300)]
    checked_queries: usize,
    /// Prints the recall for several filters and cluster sizes instead of the time.
    #[arg(long)]
    recall_table: bool,
    #[arg(long, default_value_t = 10)]
    repeats: usize,
    /// avx512, avx2, neon or scalar. The default is the fastest that the CPU supports.
    #[arg(long)]
    instruction_set: Option<InstructionSet>,
}

fn parse_metric(name: &str) -> Result<Metric, String> {
    let has_name = |metric: &Metric| format!("{metric:?}").eq_ignore_ascii_case(name);
    [Metric::Cosine, Metric::Dot, Metric::L2].into_iter().find(has_name).ok_or(format!("unknown metric {name}"))
}

type Vectors = Vec<Vec<f32>>;

struct Query {
    tenant: usize,
    vector: Vec<f32>,
    is_filtered: bool,
}

/// One node's part of a ranking of `window` rows.
#[derive(Clone, Copy)]
struct Ranking {
    limit: usize,
    window: usize,
    node_count: usize,
}

/// For each tenant, the matching rows of each of its sources.
struct Filter {
    segment_masks: Vec<Vec<Vec<u64>>>,
    index_masks: Vec<IndexMask>,
    memtable_masks: Vec<Vec<(u32, Vec<u64>)>>,
}

/// The sources, and for each tenant its rows in them.
struct Node {
    space: VectorSpace,
    segments: Vec<SegmentVectors>,
    memtables: Vec<MemtableVectors>,
    segment_rows: Vec<Vec<(u32, Range<u32>)>>,
    /// Empty without --tenant-index.
    indexes: Vec<TenantIndex>,
    memtable_masks: Vec<Vec<(u32, Vec<u64>)>>,
}

impl Node {
    fn build(space: VectorSpace, tenants: &[Vectors], arguments: &Arguments) -> Result<Self, Box<dyn Error>> {
        let mut random = SmallRng::seed_from_u64(1);
        let mut segment_inputs = vec![Vec::new(); arguments.segments];
        let mut memtable_inputs = vec![Vec::new(); arguments.memtables];
        for (tenant, vectors) in tenants.iter().enumerate() {
            for vector in vectors {
                let is_in_memtable = random.random_bool(arguments.memtable_share);
                let inputs = if is_in_memtable { &mut memtable_inputs } else { &mut segment_inputs };
                inputs.choose_mut(&mut random).ok_or("--segments or --memtables is 0")?.push((tenant, &vector[..]));
            }
        }
        let mut node = Self {
            space,
            segments: Vec::new(),
            memtables: Vec::new(),
            indexes: Vec::new(),
            segment_rows: vec![Vec::new(); tenants.len()],
            memtable_masks: vec![Vec::new(); tenants.len()],
        };
        let executor = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let disk = executor.block_on(async { create_runtime().disk });
        // The mappings outlive the files.
        let directory = tempfile::tempdir()?;
        let (mut segment_time, mut memtable_time) = (Duration::ZERO, Duration::ZERO);
        for rows in &segment_inputs {
            segment_time += node.add_segment(rows, &*disk, &directory.path().join(node.segments.len().to_string()))?;
        }
        for rows in &mut memtable_inputs {
            rows.shuffle(&mut random);
            memtable_time += node.add_memtable(rows);
        }
        let [segment_time, memtable_time] = [(segment_time, segment_inputs), (memtable_time, memtable_inputs)]
            .map(|(time, inputs)| time.as_nanos() as usize / inputs.iter().map(Vec::len).sum::<usize>().max(1));
        println!("encoding: {segment_time} ns per segment row, {memtable_time} ns per memtable row");
        if arguments.tenant_index {
            node.indexes = tenant_index::build_indexes(&node)?;
        }
        Ok(node)
    }

    /// Returns the time for encoding and writing.
    fn add_segment(
        &mut self,
        rows: &[(usize, &[f32])],
        disk: &dyn Disk,
        path: &Path,
    ) -> Result<Duration, Box<dyn Error>> {
        let mut writer = SegmentVectorsWriter::new(self.space, FormatVersion::LATEST);
        let mut file = BlockFileWriter::new(disk.create_file(path)?);
        file.begin_section("vectors")?;
        let (start_time, mut start) = (Instant::now(), 0);
        for tenant_rows in rows.chunk_by(|left, right| left.0 == right.0) {
            writer.push_tenant(&tenant_rows.iter().map(|row| Some(row.1)).collect::<Vec<_>>(), &mut file)?;
            let end = start + tenant_rows.len() as u32;
            self.segment_rows[tenant_rows[0].0].push((self.segments.len() as u32, start..end));
            start = end;
        }
        writer.finish(&mut file)?;
        let elapsed = start_time.elapsed();
        file.finish()?;
        let file = BlockFile::new(BlockReader::open("segment", disk.open_file(path)?)?, &BlockCache::default());
        file.preload_blocks(|| true)?;
        self.segments.push(SegmentVectors::open(self.space, file.get_section("vectors")?)?);
        Ok(elapsed)
    }

    /// Returns the encoding time.
    fn add_memtable(&mut self, rows: &[(usize, &[f32])]) -> Duration {
        let (memtable, index, start_time) =
            (MemtableVectors::new(self.space), self.memtables.len() as u32, Instant::now());
        for (_, vector) in rows {
            memtable.push_row(Some(VectorSlice::F32(vector)));
        }
        let elapsed = start_time.elapsed();
        for (row, &(tenant, _)) in rows.iter().enumerate() {
            let masks = &mut self.memtable_masks[tenant];
            if masks.last().is_none_or(|last| last.0 != index) {
                masks.push((index, vec![0; rows.len().div_ceil(64)]));
            }
            masks.last_mut().expect("a mask was pushed").1[row / 64] |= 1 << (row % 64);
        }
        self.memtables.push(memtable);
        elapsed
    }

    /// Returns the filter that matches the rows whose vectors satisfy `is_matching`.
    fn create_filter(&self, mut is_matching: impl FnMut(&[f32]) -> bool) -> Filter {
        let mut filter =
            Filter { segment_masks: Vec::new(), index_masks: Vec::new(), memtable_masks: self.memtable_masks.clone() };
        for ranges in &self.segment_rows {
            let create_mask = |(index, rows): &(u32, Range<u32>)| {
                let mut mask = vec![0; rows.len().div_ceil(64)];
                for (bit, row) in rows.clone().enumerate() {
                    let vector = self.segments[*index as usize].get_vector(row).expect("a valid segment");
                    mask[bit / 64] |= u64::from(
                        vector.is_some_and(|it| matches!(it, VectorSlice::F32(vector) if is_matching(vector))),
                    ) << (bit % 64);
                }
                mask
            };
            filter.segment_masks.push(ranges.iter().map(create_mask).collect());
        }
        let index_masks = self.indexes.iter().zip(&filter.segment_masks).map(|(index, masks)| index.create_mask(masks));
        filter.index_masks = index_masks.collect();
        for (index, mask) in filter.memtable_masks.iter_mut().flatten() {
            for row in 0..mask.len() * 64 {
                let get_vector = || self.memtables[*index as usize].get_vector(row as u32);
                if mask[row / 64] >> (row % 64) & 1 == 1
                    && !get_vector().is_some_and(|it| matches!(it, VectorSlice::F32(vector) if is_matching(vector)))
                {
                    mask[row / 64] ^= 1 << (row % 64);
                }
            }
        }
        filter
    }

    fn run_search(
        &self,
        query: &Query,
        filter: Option<&Filter>,
        ranking: Ranking,
        exact: bool,
    ) -> (Vec<VectorHit>, SearchCounters) {
        let tenant_index = self.indexes.get(query.tenant).filter(|index| !exact && index.vectors.is_some());
        let read_vector = |row| {
            let (segment, row) = self.indexes[query.tenant].find_origin(row);
            self.segments[segment as usize].read_stored_vector(row)
        };
        let mut search = VectorSearch::new(self.space, &query.vector, ranking.limit, exact);
        search.set_window(ranking.window, 1.0 / ranking.node_count as f32);
        if let Some(vectors) = tenant_index.and_then(|index| index.vectors.as_ref()) {
            let mask = filter.map(|filter| &filter.index_masks[query.tenant]);
            let (words, lanes) = (mask.map(|mask| &*mask.words), mask.map_or(&[][..], |mask| &mask.lanes));
            search.add_tenant_vectors(INDEX_TAG, vectors, words, lanes, &read_vector).expect("valid segments");
        }
        let ranges = self.segment_rows[query.tenant].iter().take_while(|_| tenant_index.is_none());
        for (range_index, (index, rows)) in ranges.enumerate() {
            let mask = filter.map(|filter| &filter.segment_masks[query.tenant][range_index][..]);
            search.add_segment(*index, &self.segments[*index as usize], rows.clone(), mask).expect("a valid segment");
        }
        for (index, mask) in &filter.map_or(&self.memtable_masks, |filter| &filter.memtable_masks)[query.tenant] {
            search.add_memtable(!index, &self.memtables[*index as usize], mask).expect("a valid memtable");
        }
        let (mut hits, counters) = search.finish_with_counters().expect("valid sources");
        for hit in hits.iter_mut().filter(|hit| hit.source == INDEX_TAG) {
            (hit.source, hit.row) = self.indexes[query.tenant].find_origin(hit.row);
        }
        (hits, counters)
    }
}

fn read_vectors(path: &Path, dimensions: usize) -> Result<Vectors, Box<dyn Error>> {
    let bytes = std::fs::read(path).map_err(|error| format!("{}: {error}", path.display()))?;
    let components: Vec<f32> = bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
    Ok(components.chunks_exact(dimensions).map(<[f32]>::to_vec).collect())
}

/// Returns each tenant's vectors, and the queries.
fn load_input(arguments: &Arguments) -> Result<(Vec<Vectors>, Vec<Query>), Box<dyn Error>> {
    let mut random = SmallRng::seed_from_u64(2);
    let mut create_query =
        |tenant, vector| Query { tenant, vector, is_filtered: random.random_bool(arguments.filtered_share) };
    if let (Some(document_file), Some(query_file)) = (&arguments.document_file, &arguments.query_file) {
        let queries = read_vectors(query_file, arguments.dimensions)?.into_iter().cycle().take(arguments.queries);
        return Ok((
            vec![read_vectors(document_file, arguments.dimensions)?],
            queries.map(|vector| create_query(0, vector)).collect(),
        ));
    }
    let spec =
        CorpusSpec { dimensions: arguments.dimensions, ..CorpusSpec::new(arguments.workload, arguments.documents) };
    let corpus = &Corpus::new(spec);
    let indexes: Vec<u64> = (0..arguments.documents).collect();
    let vectors: Vec<Vectors> = std::thread::scope(|scope| {
        let generate_vectors = |indexes: &[u64]| {
            indexes
                .iter()
                .flat_map(|&index| corpus.generate_content(index).vector)
                .map(|vector| vector.to_f32().into_owned())
                .collect()
        };
        let threads: Vec<_> =
            indexes.chunks(indexes.len().div_ceil(8)).map(|part| scope.spawn(move || generate_vectors(part))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the generator does not panic")).collect()
    });
    let mut vectors = vectors.into_iter().flatten();
    let tenants =
        (0..spec.tenant_count).map(|tenant| vectors.by_ref().take(corpus.get_tenant_size(tenant) as usize).collect());
    let searches = (0..arguments.queries as u64).map(|index| corpus.generate_search(index));
    Ok((
        tenants.collect(),
        searches
            .flat_map(|search| Some(create_query(search.tenant as usize, search.request.vector?.to_f32().into())))
            .collect(),
    ))
}

/// Prints the mean time of each pass over `queries`, and statistics of each query's fastest time, which is less
/// sensitive to other load on the machine.
fn print_search_times(node: &Node, queries: &[Query], filter: &Filter, ranking: Ranking, pass_count: usize) {
    let mut totals = [0; 5];
    let mut fastest_times = vec![f64::INFINITY; queries.len()];
    print!("mean µs of each pass:");
    for _ in 0..pass_count {
        let mut total_time = 0.0;
        for (query, fastest_time) in queries.iter().zip(&mut fastest_times) {
            let start_time = Instant::now();
            let (_, counters) = node.run_search(query, query.is_filtered.then_some(filter), ranking, false);
            let time = start_time.elapsed().as_secs_f64() * 1e6;
            (total_time, *fastest_time) = (total_time + time, fastest_time.min(time));
            let SearchCounters { code_count, one_bit_code_count, list_row_count, byte_row_count, vector_count } =
                counters;
            for (total, count) in
                totals.iter_mut().zip([code_count, one_bit_code_count, list_row_count, byte_row_count, vector_count])
            {
                *total += count;
            }
        }
        print!(" {:.1}", total_time / queries.len() as f64);
    }
    fastest_times.sort_by(f64::total_cmp);
    let mean = fastest_times.iter().sum::<f64>() / queries.len() as f64;
    let [median, p99] = [50, 99].map(|percent| fastest_times[queries.len() * percent / 100]);
    let [codes, one_bit_codes, list_rows, byte_rows, vectors] =
        totals.map(|total| total / (queries.len() * pass_count.max(1)));
    println!(
        "\nfastest µs: mean {mean:.1}, p50 {median:.1}, p99 {p99:.1}; {codes} codes ({one_bit_codes} of 1 bit), {list_rows} rows of lists, {byte_rows} byte rows, {vectors} vectors"
    );
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let instruction_set = arguments.instruction_set.unwrap_or_else(InstructionSet::detect);
    let space = VectorSpace::new(arguments.dimensions, arguments.metric).with_instruction_set(instruction_set);
    let (tenants, queries) = load_input(&arguments)?;
    if queries.is_empty() {
        return Err("there are no queries".into());
    }
    let node = Node::build(space, &tenants, &arguments)?;
    drop(tenants);
    let checked_queries = &queries[..arguments.checked_queries.min(queries.len())];
    if arguments.recall_table {
        recall::print_recall_table(&node, checked_queries);
        return Ok(());
    }
    let ranking =
        Ranking { limit: arguments.limit, window: arguments.window.max(arguments.limit), node_count: arguments.nodes };
    let mut random = SmallRng::seed_from_u64(3);
    let filter = node.create_filter(|_| random.random_bool(arguments.selectivity));
    recall::print_recall(&node, checked_queries, &filter, ranking);
    print_search_times(&node, &queries, &filter, ranking, arguments.repeats);
    Ok(())
}
