//! A list of rows, stored in a segment and a memtable.

use std::ops::Range;

use raftsearch_blockfile::Section;
use raftsearch_model::{FormatVersion, Metric};
use raftsearch_vector::{
    DocumentRanking, MemtableVectors, RowFilter, SearchCounters, SegmentVectors, SegmentVectorsWriter, VectorHit,
    VectorSearch, VectorSpace,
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
        Self::create_versioned(space, FormatVersion::LATEST, rows, tenant_size)
    }

    pub fn create_versioned(space: VectorSpace, version: FormatVersion, rows: Vec<Row>, tenant_size: usize) -> Self {
        let (segment_rows, memtable_rows) = rows.split_at(rows.len() * 3 / 4);
        let section = Section::from_bytes(write_versioned_section(space, version, segment_rows, tenant_size));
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
        let masks = self.create_masks(request);
        let mut search = VectorSearch::new(self.space, request.query, request.limit, exact);
        if self.prefers_lists {
            search.prefer_lists();
        }
        filter.inspect(|&filter| search.set_row_filter(filter));
        self.add_sources(&mut search, request, &masks);
        search.finish_with_counters().unwrap()
    }

    /// Ranks documents of `rows_per_document` adjacent rows by estimates. A hit has the first row of its document.
    /// Also returns the number of scored documents.
    pub fn rank_by_estimates(&self, request: &Request, rows_per_document: u32) -> (Vec<VectorHit>, usize) {
        let (masks, mut scored_count) = (self.create_masks(request), 0);
        let mut ranking = DocumentRanking::new(self.space, request.query, request.limit, (request.limit, 1.0), 1);
        while let Some(mut search) = ranking.begin_pass() {
            self.add_sources(&mut search, request, &masks);
            let mut estimates = search.finish_with_estimates().unwrap();
            estimates.rows.iter_mut().for_each(|estimate| estimate.row -= estimate.row % rows_per_document);
            let score_batch = |hits: &mut [VectorHit]| {
                scored_count += hits.len();
                for hit in hits {
                    let rows = &self.rows[self.get_row_index(hit.source, hit.row)..][..rows_per_document as usize];
                    let scores = rows.iter().flatten().map(|vector| self.space.compute_score(request.query, vector));
                    hit.score = scores.fold(hit.score, f64::max);
                }
                Ok::<_, ()>(())
            };
            ranking.score_documents(estimates, score_batch).unwrap();
        }
        (ranking.finish(), scored_count)
    }

    fn get_segment_rows(&self, request: &Request) -> Range<u32> {
        let boundary = self.segment.get_row_count();
        request.rows.start.min(boundary)..request.rows.end.min(boundary)
    }

    /// Returns the masks of the segment and of the memtable.
    fn create_masks(&self, request: &Request) -> [Vec<u64>; 2] {
        let (boundary, segment_rows) = (self.segment.get_row_count(), self.get_segment_rows(request));
        // The bits beyond the rows stay set, because the search must ignore them.
        let mut segment_mask = vec![u64::MAX; segment_rows.len().div_ceil(64)];
        for (bit, row) in segment_rows.enumerate() {
            segment_mask[bit / 64] ^= u64::from(!request.is_matching[row as usize]) << (bit % 64);
        }
        let mut memtable_mask = vec![0; (self.rows.len() - boundary as usize).div_ceil(64)];
        for row in request.rows.clone().filter(|&row| row >= boundary && request.is_matching[row as usize]) {
            memtable_mask[(row - boundary) as usize / 64] |= 1 << ((row - boundary) % 64);
        }
        [segment_mask, memtable_mask]
    }

    fn add_sources<'a>(&'a self, search: &mut VectorSearch<'a>, request: &Request, masks: &'a [Vec<u64>; 2]) {
        let mask = request.is_matching.contains(&false).then_some(&masks[0][..]);
        search.add_segment(SEGMENT, &self.segment, self.get_segment_rows(request), mask).unwrap();
        search.add_memtable(MEMTABLE, &self.memtable, &masks[1]).unwrap();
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
