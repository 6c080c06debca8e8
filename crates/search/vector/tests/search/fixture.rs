//! A list of rows, stored in a segment and a memtable.

use std::ops::Range;

use raftsearch_blockfile::{BlockCache, BlockFile, BlockFileWriter, BlockReader, Section};
use raftsearch_model::{FormatVersion, Metric};
use raftsearch_vector::{
    MemtableVectors, RowFilter, SearchCounters, SegmentVectors, SegmentVectorsWriter, VectorHit, VectorSearch,
    VectorSpace,
};

pub const ALL_METRICS: [Metric; 3] = [Metric::Cosine, Metric::Dot, Metric::L2];
pub const SEGMENT: u32 = 7;
pub const MEMTABLE: u32 = 9;

pub type Row = Option<Vec<f32>>;

/// Returns the section of `rows`, with a new tenant every `tenant_size` rows.
pub fn write_section(space: VectorSpace, rows: &[Row], tenant_size: usize) -> Vec<u8> {
    write_versioned_section(space, FormatVersion::LATEST, rows, tenant_size)
}

pub fn write_versioned_section(
    space: VectorSpace,
    version: FormatVersion,
    rows: &[Row],
    tenant_size: usize,
) -> Vec<u8> {
    let (mut writer, mut bytes) = (SegmentVectorsWriter::new(space, version), Vec::new());
    for tenant_rows in rows.chunks(tenant_size) {
        writer.push_tenant(&tenant_rows.iter().map(Option::as_deref).collect::<Vec<_>>(), &mut bytes).unwrap();
    }
    writer.finish(&mut bytes).unwrap();
    bytes
}

/// The first rows are in the segment, and the others in the memtable.
pub struct Fixture {
    pub space: VectorSpace,
    pub rows: Vec<Row>,
    pub segment: SegmentVectors,
    pub memtable: MemtableVectors,
    /// Whether tenants that have both lists and codes are searched by their lists, as they are on a large node.
    pub prefers_lists: bool,
}

/// The parameters of a search. `is_matching` has one element for each row of the fixture.
pub struct Request<'a> {
    pub query: &'a [f32],
    pub limit: usize,
    pub rows: Range<u32>,
    pub is_matching: &'a [bool],
}

impl Fixture {
    pub fn new(space: VectorSpace, rows: Vec<Row>, tenant_size: usize) -> Self {
        Self::create(space, rows, tenant_size, Section::from_bytes)
    }

    /// Returns a fixture whose segment is a file that exceeds the memory.
    pub fn create_on_disk(space: VectorSpace, rows: Vec<Row>, tenant_size: usize) -> Self {
        Self::create(space, rows, tenant_size, |bytes| {
            let (host, cache) = (raftsearch_simulation::Simulation::new(0).add_host("host"), BlockCache::default());
            let mut writer = BlockFileWriter::new(host.start().disk.create_file("/file".as_ref()).unwrap());
            writer.write_section("vectors", &bytes).unwrap();
            cache.set_memory_bytes(0);
            let file = BlockFile::new(BlockReader::open("file", writer.finish().unwrap().0).unwrap(), &cache);
            file.get_section("vectors").unwrap()
        })
    }

    fn create(space: VectorSpace, rows: Vec<Row>, tenant_size: usize, store: fn(Vec<u8>) -> Section) -> Self {
        let (segment_rows, memtable_rows) = rows.split_at(rows.len() * 3 / 4);
        let section = store(write_section(space, segment_rows, tenant_size));
        let memtable = MemtableVectors::new(space);
        for (index, row) in memtable_rows.iter().enumerate() {
            assert_eq!(memtable.push_row(row.as_deref().map(Into::into)) as usize, index);
        }
        Self { space, segment: SegmentVectors::open(space, section).unwrap(), memtable, rows, prefers_lists: true }
    }

    /// Returns the index in `rows` of `row` of `source`.
    pub fn get_row_index(&self, source: u32, row: u32) -> usize {
        (if source == SEGMENT { row } else { row + self.segment.get_row_count() }) as usize
    }

    pub fn run_search(&self, request: &Request, exact: bool) -> (Vec<VectorHit>, SearchCounters) {
        self.run_filtered_search(request, exact, None)
    }

    pub fn run_filtered_search(
        &self,
        request: &Request,
        exact: bool,
        filter: Option<RowFilter>,
    ) -> (Vec<VectorHit>, SearchCounters) {
        let boundary = self.segment.get_row_count();
        let segment_rows = request.rows.start.min(boundary)..request.rows.end.min(boundary);
        // The bits beyond the rows stay set, because the search must ignore them.
        let mut mask = vec![u64::MAX; segment_rows.len().div_ceil(64)];
        for (bit, row) in segment_rows.clone().enumerate() {
            mask[bit / 64] ^= u64::from(!request.is_matching[row as usize]) << (bit % 64);
        }
        let mask = request.is_matching.contains(&false).then_some(&mask[..]);
        let mut search = VectorSearch::new(self.space, request.query, request.limit, exact);
        if self.prefers_lists {
            search.prefer_lists();
        }
        filter.inspect(|&filter| search.set_row_filter(filter));
        search.add_segment(SEGMENT, &self.segment, segment_rows, mask).unwrap();
        let mut mask = vec![0; (self.rows.len() - boundary as usize).div_ceil(64)];
        for row in request.rows.clone().filter(|&row| row >= boundary && request.is_matching[row as usize]) {
            mask[(row - boundary) as usize / 64] |= 1 << ((row - boundary) % 64);
        }
        search.add_memtable(MEMTABLE, &self.memtable, &mask).unwrap();
        search.finish_with_counters().unwrap()
    }

    /// Returns the best hits and their ties by brute force.
    pub fn compute_expected_hits(&self, request: &Request) -> Vec<VectorHit> {
        let boundary = self.segment.get_row_count();
        let mut hits = Vec::new();
        for index in request.rows.clone().filter(|&index| request.is_matching[index as usize]) {
            let Some(vector) = &self.rows[index as usize] else { continue };
            let (source, row) = if index < boundary { (SEGMENT, index) } else { (MEMTABLE, index - boundary) };
            hits.push(VectorHit { source, row, score: self.space.compute_score(request.query, vector) });
        }
        hits.sort_by(|left, right| right.score.total_cmp(&left.score));
        let cutoff = hits.iter().take(request.limit).next_back().map_or(f64::INFINITY, |hit| hit.score);
        hits.retain(|hit| hit.score >= cutoff);
        hits
    }

    /// Checks what every approximate result guarantees, and returns its recall. A tie counts as found.
    pub fn check_hits(&self, request: &Request, hits: &[VectorHit]) -> f64 {
        for hit in hits {
            let index = self.get_row_index(hit.source, hit.row);
            assert!(request.rows.contains(&(index as u32)) && request.is_matching[index], "{hit:?} does not match");
            assert_eq!(hit.score, self.space.compute_score(request.query, self.rows[index].as_ref().unwrap()));
        }
        let get_order = |hit: &VectorHit| (-hit.score, hit.source, hit.row);
        assert!(hits.is_sorted_by(|left, right| get_order(left) < get_order(right)), "unsorted or repeated hits");
        let expected = self.compute_expected_hits(request);
        let expected_count = expected.len().min(request.limit);
        assert_eq!(hits.len().min(request.limit), expected_count);
        let Some(last) = expected.last() else { return 1.0 };
        hits[..expected_count].iter().filter(|hit| hit.score >= last.score).count() as f64 / expected_count as f64
    }
}
