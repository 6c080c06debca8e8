//! A map from encoded values to counts that takes three allocations, however many values it has.
//!
//! An interrupted search must free millions of values within milliseconds. See `journal/design/search-interruption.md`.

use std::fmt;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy, Debug)]
struct Entry {
    start: u32,
    end: u32,
    count: u64,
}

impl Entry {
    fn get_value(self, values: &[u8]) -> &[u8] {
        &values[self.start as usize..self.end as usize]
    }
}

/// It iterates in the order of insertion, so the hasher's random seed decides nothing. It is encoded as a map.
#[derive(Clone, Debug, Default)]
pub(crate) struct ValueCounts {
    values: Vec<u8>,
    entries: Vec<Entry>,
    /// Indexes into `entries`. The first lookup adds those of a decoded map, which is usually only iterated over.
    table: HashTable<u32>,
    hasher: RandomState,
}

impl ValueCounts {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], u64)> {
        self.entries.iter().map(|entry| (entry.get_value(&self.values), entry.count))
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.values.capacity() + self.entries.capacity() * size_of::<Entry>() + self.table.allocation_size()
    }

    pub fn find_count(&mut self, value: &[u8]) -> Option<&mut u64> {
        let Self { values, entries, table, hasher } = self;
        let get_value = |&index: &u32| entries[index as usize].get_value(values);
        let compute_hash = |index: &u32| hasher.hash_one(get_value(index));
        for index in table.len() as u32..entries.len() as u32 {
            table.insert_unique(compute_hash(&index), index, compute_hash);
        }
        let index = *table.find(hasher.hash_one(value), |index| get_value(index) == value)?;
        Some(&mut entries[index as usize].count)
    }

    /// Adds `value`, which the map must not have. All values together must have less than 4 GiB.
    pub fn push(&mut self, value: &[u8], count: u64) {
        let start = self.values.len() as u32;
        self.values.extend_from_slice(value);
        self.entries.push(Entry { start, end: self.values.len() as u32, count });
    }

    fn list_sorted_entries(&self) -> Vec<(&[u8], u64)> {
        let mut entries: Vec<_> = self.iter().collect();
        entries.sort_unstable();
        entries
    }
}

impl PartialEq for ValueCounts {
    fn eq(&self, other: &Self) -> bool {
        self.list_sorted_entries() == other.list_sorted_entries()
    }
}

impl Eq for ValueCounts {}

/// A slice that is encoded in one copy.
struct ByteString<'a>(&'a [u8]);

impl Serialize for ByteString<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for ValueCounts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter().map(|(value, count)| (ByteString(value), count)))
    }
}

impl<'de> Visitor<'de> for ValueCounts {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map from encoded values to counts")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((value, count)) = map.next_entry::<&[u8], u64>()? {
            u32::try_from(self.values.len() + value.len()).map_err(A::Error::custom)?;
            self.push(value, count);
        }
        Ok(self)
    }
}

impl<'de> Deserialize<'de> for ValueCounts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn encoding_is_that_of_a_map_and_a_decoded_value_is_found() {
        let expected: BTreeMap<Vec<u8>, u64> = (0..300).map(|length| (vec![200; length], length as u64)).collect();
        let bytes = postcard::to_stdvec(&expected).unwrap();
        let mut counts: ValueCounts = postcard::from_bytes(&bytes).unwrap();
        assert_eq!(postcard::to_stdvec(&counts).unwrap(), bytes);
        for (value, &count) in &expected {
            assert_eq!(counts.find_count(value).copied(), Some(count));
        }
        assert_eq!(counts.find_count(&[1]), None);
    }
}
