//! A partition's dictionary: a hash table from terms to posting lists, in which a lookup reads one cache line.
//!
//! Entries are sorted by term hash, so that dictionaries merge sequentially. An entry's key holds the term's ordinal in
//! the segment's vocabulary and, in the remaining bits, a fingerprint of its hash.

use bytemuck::{Pod, Zeroable};
use raftsearch_blockfile::{Corruption, Section};

use super::format::Partition;
use crate::bitmap::iterate_word;
use crate::hashing::get_home_slot;

const BUCKET_ENTRIES: usize = 8;
/// From this many rows on, a segment's dictionaries are 91% full instead of 75%. They then take 6% less of the file,
/// and a lookup reads the following bucket more often.
const MIN_DENSE_SEGMENT_ROWS: u32 = 1 << 18;
/// In a bucket's last key: a later bucket has an entry whose home is this bucket or an earlier one.
const OVERFLOW_FLAG: u32 = 1 << 31;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Bucket {
    keys: [u32; BUCKET_ENTRIES],
    /// 0 marks an empty entry.
    values: [u32; BUCKET_ENTRIES],
}

impl Bucket {
    fn has_overflow(&self) -> bool {
        self.keys[BUCKET_ENTRIES - 1] & OVERFLOW_FLAG != 0
    }
}

/// A term of one partition.
#[derive(Clone, Copy)]
pub(crate) struct TermEntry {
    /// The term's index in the segment's vocabulary.
    pub ordinal: u32,
    /// The nonzero reference to the posting list.
    pub list: u32,
}

/// What a term's home bucket tells.
#[derive(Clone, Copy)]
pub(crate) enum Probe {
    Absent,
    /// This entry has the term's fingerprint.
    Likely(TermEntry),
    /// A later bucket may have the term.
    Unknown,
}

/// How one segment's keys are divided.
#[derive(Clone, Copy)]
pub(crate) struct KeyLayout {
    ordinal_mask: u32,
}

impl KeyLayout {
    pub fn new(term_count: usize) -> Self {
        Self { ordinal_mask: (term_count.next_power_of_two() - 1) as u32 & !OVERFLOW_FLAG }
    }

    fn get_fingerprint_mask(self) -> u32 {
        !self.ordinal_mask & !OVERFLOW_FLAG
    }
}

/// Writes the dictionary of `entries`, which are sorted by their hashes, to `buckets`. Returns the home bucket count.
pub(crate) fn encode_dictionary(
    entries: &[(u64, TermEntry)],
    layout: KeyLayout,
    segment_row_count: u32,
    buckets: &mut Vec<Bucket>,
) -> u32 {
    let entries_per_four_buckets = if segment_row_count >= MIN_DENSE_SEGMENT_ROWS { 29 } else { 24 };
    let bucket_count = (entries.len() * 4).div_ceil(entries_per_four_buckets);
    buckets.clear();
    buckets.resize(bucket_count, Bucket::zeroed());
    let mut slot = 0;
    for &(hash, entry) in entries {
        let home = get_home_slot(hash, bucket_count);
        slot = slot.max(home * BUCKET_ENTRIES);
        let index = slot / BUCKET_ENTRIES;
        if index == buckets.len() {
            buckets.push(Bucket::zeroed());
        }
        // Buckets before the previous one were flagged when the previous one received its first entry.
        buckets[index.saturating_sub(1)].keys[BUCKET_ENTRIES - 1] |= OVERFLOW_FLAG * u32::from(home < index);
        buckets[index].keys[slot % BUCKET_ENTRIES] = hash as u32 & layout.get_fingerprint_mask() | entry.ordinal;
        buckets[index].values[slot % BUCKET_ENTRIES] = entry.list;
        slot += 1;
    }
    bucket_count as u32
}

/// Reads one partition's dictionary.
#[derive(Clone, Copy)]
pub(crate) struct Dictionary<'a> {
    section: &'a Section,
    offset: usize,
    bucket_count: usize,
    layout: KeyLayout,
}

impl<'a> Dictionary<'a> {
    #[inline]
    pub(super) fn new(section: &'a Section, partition: &Partition, layout: KeyLayout) -> Self {
        Self {
            section,
            offset: partition.dictionary_offset as usize,
            bucket_count: partition.bucket_count as usize,
            layout,
        }
    }

    /// Starts loading the home bucket of `hash`.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        self.section.prefetch(self.get_bucket_offset(get_home_slot(hash, self.bucket_count)));
    }

    /// Searches only the home bucket of `hash`, and starts loading the next one if that may be needed.
    #[inline]
    pub fn probe_home_bucket(&self, hash: u64) -> Result<Probe, Corruption> {
        if self.bucket_count == 0 {
            return Ok(Probe::Absent);
        }
        let index = get_home_slot(hash, self.bucket_count);
        let bucket = self.read_bucket(index)?;
        Ok(match self.iterate_matches(bucket, hash).next() {
            Some(entry) => Probe::Likely(entry),
            None if bucket.has_overflow() => {
                self.section.prefetch(self.get_bucket_offset(index + 1));
                Probe::Unknown
            }
            None => Probe::Absent,
        })
    }

    /// Returns the first entry that has the fingerprint of `hash` and that `is_match` accepts by its ordinal.
    #[inline]
    pub fn find_entry(
        &self,
        hash: u64,
        is_match: impl Fn(u32) -> Result<bool, Corruption>,
    ) -> Result<Option<TermEntry>, Corruption> {
        let mut index = get_home_slot(hash, self.bucket_count);
        let mut has_bucket = self.bucket_count > 0;
        while has_bucket {
            let bucket = self.read_bucket(index)?;
            for entry in self.iterate_matches(bucket, hash) {
                if is_match(entry.ordinal)? {
                    return Ok(Some(entry));
                }
            }
            (index, has_bucket) = (index + 1, bucket.has_overflow());
        }
        Ok(None)
    }

    /// Returns the entries of `bucket` that have the fingerprint of `hash`.
    #[inline]
    fn iterate_matches(&self, bucket: &Bucket, hash: u64) -> impl Iterator<Item = TermEntry> {
        let mask = self.layout.get_fingerprint_mask();
        let mut matches = 0u32;
        for (slot, key) in bucket.keys.iter().enumerate() {
            matches |= u32::from((key ^ hash as u32) & mask == 0) << slot;
        }
        iterate_word(matches.into()).map(|slot| self.get_entry(bucket, slot as usize)).filter(|entry| entry.list != 0)
    }

    /// Returns all entries in the order of their hashes.
    pub fn iterate_entries(self) -> Result<impl Iterator<Item = TermEntry> + use<'a>, Corruption> {
        Ok(self.read_buckets()?.iter().flat_map(move |bucket| {
            (0..BUCKET_ENTRIES).map(move |slot| self.get_entry(bucket, slot)).take_while(|entry| entry.list != 0)
        }))
    }

    /// Replaces `entries` by those of [`Dictionary::iterate_entries`], without a branch for each.
    pub fn read_entries(self, entries: &mut Vec<TermEntry>) -> Result<(), Corruption> {
        entries.clear();
        for bucket in self.read_buckets()? {
            let length = entries.len() + bucket.values.iter().filter(|&&list| list != 0).count();
            entries.extend(std::array::from_fn::<_, BUCKET_ENTRIES, _>(|slot| self.get_entry(bucket, slot)));
            entries.truncate(length);
        }
        Ok(())
    }

    fn read_buckets(&self) -> Result<&'a [Bucket], Corruption> {
        let mut count = self.bucket_count;
        while count > 0 && self.read_bucket(count - 1)?.has_overflow() {
            count += 1;
        }
        self.section.read_slice(self.offset, count)
    }

    #[inline]
    fn get_entry(&self, bucket: &Bucket, slot: usize) -> TermEntry {
        TermEntry { ordinal: bucket.keys[slot] & self.layout.ordinal_mask, list: bucket.values[slot] }
    }

    #[inline]
    fn get_bucket_offset(&self, index: usize) -> usize {
        self.offset.wrapping_add(index * size_of::<Bucket>())
    }

    #[inline]
    fn read_bucket(&self, index: usize) -> Result<&'a Bucket, Corruption> {
        Ok(&self.section.read_slice(self.get_bucket_offset(index), 1)?[0])
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Small hashes share their home bucket and their fingerprint.
        #[test]
        fn finds_exactly_the_encoded_terms(
            hashes in prop::collection::btree_set(prop_oneof![any::<u64>(), 0..100u64, u64::MAX - 100..], 0..400),
            segment_row_count in prop_oneof![Just(1), Just(MIN_DENSE_SEGMENT_ROWS)],
        ) {
            let stored: Vec<u64> = hashes.iter().copied().step_by(2).collect();
            let entries: Vec<_> = (0..).zip(&stored).map(|(ordinal, &hash)| (hash, TermEntry { ordinal, list: ordinal + 1 })).collect();
            let (layout, mut buckets) = (KeyLayout::new(stored.len()), Vec::new());
            let bucket_count = encode_dictionary(&entries, layout, segment_row_count, &mut buckets);
            let section = Section::from_bytes(bytemuck::cast_slice::<_, u8>(&buckets));
            let dictionary = Dictionary::new(&section, &Partition { bucket_count, ..Partition::zeroed() }, layout);
            for hash in hashes {
                let expected = stored.binary_search(&hash).ok().map(|ordinal| ordinal as u32 + 1);
                let found = dictionary.find_entry(hash, |ordinal| Ok(stored[ordinal as usize] == hash))?;
                prop_assert_eq!(found.map(|entry| entry.list), expected);
                prop_assert!(expected.is_none() || !matches!(dictionary.probe_home_bucket(hash)?, Probe::Absent));
            }
            let mut read_entries = Vec::new();
            dictionary.read_entries(&mut read_entries)?;
            prop_assert!(read_entries.iter().map(|entry| entry.ordinal).eq(0..stored.len() as u32));
        }
    }
}
