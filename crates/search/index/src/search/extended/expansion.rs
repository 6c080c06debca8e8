//! Finds the terms of a source that each pattern stands for.

use std::ops::Range;

use raftsearch_analyzer::Analyzer;
use raftsearch_blockfile::Corruption;
use raftsearch_runtime::{HashMap, should_stop};
use raftsearch_textquery::{PrefixRange, TermMatcher, TermPattern};

use crate::hashing::hash_term;
use crate::memtable::Memtable;
use crate::search::scope::{Scope, Scopes, TenantRows};
use crate::segment::Segment;
use crate::segment::dictionary::TermEntry;
use crate::segment::format::Partition;
use crate::segment::vocabulary::Vocabulary;

/// The costs of scanning a dictionary bucket and of probing for a term, in tests of one signature.
const BUCKET_SCAN_COST: usize = 12;
const PROBE_COST: usize = 40;

/// The distinct terms of one pattern in one source.
pub(super) enum Expansion<'a> {
    /// The entries in the dictionary of the tenant's partition.
    Segment(&'a Segment, &'a Partition, Vec<TermEntry>),
    /// The term hashes.
    Memtable(&'a Memtable, Vec<u64>),
}

/// Expands the patterns of one search in one source after another.
pub(super) struct Expander<'q> {
    pub analyzer: Analyzer,
    patterns: Vec<PatternExpander<'q>>,
}

impl<'q> Expander<'q> {
    /// Also starts loading the dictionary buckets of the exact terms.
    pub fn new(patterns: &'q [TermPattern], analyzer: Analyzer, scopes: &Scopes<'_>) -> Self {
        let patterns: Vec<_> = patterns.iter().map(|pattern| PatternExpander::new(pattern, analyzer)).collect();
        for scope in &scopes.scopes {
            if let TenantRows::Segment(segment, partition) = scope.tenant_rows {
                patterns.iter().for_each(|pattern| segment.get_dictionary(partition).prefetch(pattern.exact_hash));
            }
        }
        Self { analyzer, patterns }
    }

    /// Returns the expansion of each pattern.
    pub fn expand_patterns<'a>(&mut self, scope: &Scope<'a>) -> Result<Vec<Expansion<'a>>, Corruption> {
        let expand_pattern = |pattern: &mut PatternExpander<'_>| match scope.tenant_rows {
            TenantRows::Segment(segment, partition) => {
                Ok(Expansion::Segment(segment, partition, pattern.find_entries(segment, partition)?))
            }
            TenantRows::Memtable(memtable, tenant) => {
                let earlier_bytes = memtable.vocabulary.get_heap_bytes();
                let hashes = pattern.list_hashes(memtable, tenant, scope.rows.end, self.analyzer);
                if memtable.vocabulary.get_heap_bytes() > earlier_bytes {
                    scope.snapshot.extend_charge();
                }
                Ok(Expansion::Memtable(memtable, hashes))
            }
        };
        self.patterns.iter_mut().map(expand_pattern).collect()
    }
}

struct PatternExpander<'q> {
    pattern: &'q TermPattern,
    exact_hash: u64,
    matcher: TermMatcher<'q>,
    /// Without written forms, every term with the pattern's prefix matches.
    has_written_forms: bool,
    /// Whether the term with each hash matches. Segments have nearly the same vocabulary, so most terms recur.
    verdicts: HashMap<u64, bool>,
}

/// The ordinals of a segment's vocabulary that may match a pattern.
struct OrdinalRanges {
    /// The terms with the pattern's prefix.
    prefix: Range<u32>,
    /// The terms with the first character of a fuzzy pattern.
    fuzzy: Range<u32>,
}

impl<'q> PatternExpander<'q> {
    fn new(pattern: &'q TermPattern, analyzer: Analyzer) -> Self {
        let (exact_hash, matcher) = (hash_term(pattern.get_exact_term()), TermMatcher::new(pattern, analyzer));
        Self {
            pattern,
            exact_hash,
            matcher,
            has_written_forms: analyzer.has_written_forms(),
            verdicts: HashMap::default(),
        }
    }

    fn list_hashes(&mut self, memtable: &Memtable, tenant: u32, row_count: u32, analyzer: Analyzer) -> Vec<u64> {
        let mut hashes = vec![self.exact_hash];
        for prefix in self.pattern.prefix.as_deref().into_iter().chain(self.pattern.get_fuzzy_prefix()) {
            let visit_term = |term: &str| hashes.extend(self.matcher.matches(term).then(|| hash_term(term)));
            memtable.vocabulary.visit_prefix(
                memtable,
                tenant,
                row_count,
                analyzer,
                &PrefixRange::new(prefix),
                visit_term,
            );
        }
        hashes.sort_unstable();
        hashes.dedup();
        hashes
    }

    /// The vocabulary has the terms of all tenants. A partition with a small dictionary is scanned, and a large one is
    /// probed for each matching term of the vocabulary.
    fn find_entries(&mut self, segment: &Segment, partition: &Partition) -> Result<Vec<TermEntry>, Corruption> {
        let vocabulary = &segment.vocabulary;
        let find_range = |prefix: Option<&str>| prefix.map_or(Ok(0..0), |prefix| vocabulary.find_prefix(prefix));
        let prefixes = self.matcher.get_prefixes();
        let mut prefix = find_range(prefixes.map(|range| range.first.as_str()))?;
        if let Some(range) = prefixes.filter(|range| range.first != range.last) {
            prefix.end = vocabulary.find_prefix(&range.last)?.end;
        }
        let ranges = OrdinalRanges { prefix, fuzzy: find_range(self.pattern.get_fuzzy_prefix())? };
        let (mut entries, dictionary) = (Vec::new(), segment.get_dictionary(partition));
        if partition.bucket_count as usize * BUCKET_SCAN_COST < ranges.prefix.len() * PROBE_COST + ranges.fuzzy.len() {
            entries = self.scan_dictionary(segment, partition, &ranges)?;
        } else if self.pattern.is_expanded() {
            let terms = self.list_terms(vocabulary, &ranges)?;
            terms.iter().for_each(|&(_, hash)| dictionary.prefetch(hash));
            for (ordinal, hash) in terms {
                entries.extend(dictionary.find_entry(hash, |other| Ok(other == ordinal))?);
            }
        }
        // A stem need not start with the prefix that was typed.
        if let Some(exact) = segment.find_term(partition, self.exact_hash)?
            && entries.iter().all(|entry| entry.ordinal != exact.ordinal)
        {
            entries.push(exact);
        }
        entries.iter().for_each(|&entry| segment.prefetch_entry(partition, entry));
        Ok(entries)
    }

    /// Returns the matching entries of a partition.
    fn scan_dictionary(
        &mut self,
        segment: &Segment,
        partition: &Partition,
        ranges: &OrdinalRanges,
    ) -> Result<Vec<TermEntry>, Corruption> {
        let mut entries = Vec::with_capacity(partition.bucket_count as usize * 8);
        segment.get_dictionary(partition).read_entries(&mut entries)?;
        let contains = |range: &Range<u32>, ordinal: u32| ordinal.wrapping_sub(range.start) < range.end - range.start;
        retain_without_branches(&mut entries, |entry| {
            contains(&ranges.prefix, entry.ordinal) | contains(&ranges.fuzzy, entry.ordinal)
        });
        let vocabulary = &segment.vocabulary;
        let mut matches = Vec::new();
        for entry in entries.into_iter().take_while(|_| !should_stop(50)) {
            let has_prefix = ranges.prefix.contains(&entry.ordinal);
            if (has_prefix && !self.has_written_forms)
                || ((has_prefix || self.matcher.may_be_near(vocabulary.read_signature(entry.ordinal)?))
                    && self.matches_term(vocabulary, entry.ordinal, vocabulary.read_hash(entry.ordinal)?)?)
            {
                matches.push(entry);
            }
        }
        Ok(matches)
    }

    /// Returns the ordinal and the hash of each matching term of the vocabulary.
    fn list_terms(&mut self, vocabulary: &Vocabulary, ranges: &OrdinalRanges) -> Result<Vec<(u32, u64)>, Corruption> {
        let mut candidates = Vec::new();
        vocabulary.visit_signatures(ranges.fuzzy.clone(), |first_ordinal, signatures| {
            self.matcher.visit_candidates(signatures, |index| {
                candidates.push(first_ordinal + index);
                vocabulary.prefetch_hash(first_ordinal + index);
            });
        })?;
        let mut terms = Vec::new();
        for ordinal in ranges.prefix.clone().take_while(|_| !should_stop(100)) {
            let hash = vocabulary.read_hash(ordinal)?;
            let is_match = !self.has_written_forms || self.matches_term(vocabulary, ordinal, hash)?;
            terms.extend(is_match.then_some((ordinal, hash)));
        }
        for ordinal in candidates.into_iter().filter(|ordinal| !ranges.prefix.contains(ordinal) && !should_stop(100)) {
            let hash = vocabulary.read_hash(ordinal)?;
            terms.extend(self.matches_term(vocabulary, ordinal, hash)?.then_some((ordinal, hash)));
        }
        Ok(terms)
    }

    fn matches_term(&mut self, vocabulary: &Vocabulary, ordinal: u32, hash: u64) -> Result<bool, Corruption> {
        if let Some(&is_match) = self.verdicts.get(&hash) {
            return Ok(is_match);
        }
        let is_match = self.matcher.matches(vocabulary.read_term(ordinal)?);
        self.verdicts.insert(hash, is_match);
        Ok(is_match)
    }
}

/// Like `Vec::retain`, for a condition that a branch predictor cannot learn.
#[inline]
fn retain_without_branches(entries: &mut Vec<TermEntry>, is_kept: impl Fn(TermEntry) -> bool) {
    let mut length = 0;
    for index in 0..entries.len() {
        let entry = entries[index];
        entries[length] = entry;
        length += usize::from(is_kept(entry));
    }
    entries.truncate(length);
}
