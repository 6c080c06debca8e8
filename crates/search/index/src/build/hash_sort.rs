//! A stable sort by a uniformly distributed key, in linear time.

use crate::hashing::get_home_slot;

/// The reusable buffers of the sort.
#[derive(Default)]
pub(super) struct HashSorter<T> {
    sorted: Vec<T>,
    /// The end of each bucket.
    offsets: Vec<u32>,
}

impl<T: Copy + Default> HashSorter<T> {
    /// Distributes `items` over twice as many buckets, and sorts only the few buckets that are then out of order.
    pub fn sort(&mut self, items: &[T], get_hash: impl Fn(&T) -> u64) -> &[T] {
        let bucket_count = (items.len() * 2).min(1 << 17);
        let get_bucket = |item: &T| get_home_slot(get_hash(item), bucket_count);
        self.offsets.clear();
        self.offsets.resize(bucket_count, 0);
        items.iter().for_each(|item| self.offsets[get_bucket(item)] += 1);
        let mut total = 0;
        for offset in &mut self.offsets {
            total += std::mem::replace(offset, total);
        }
        self.sorted.resize(self.sorted.len().max(items.len()), T::default());
        let sorted = &mut self.sorted[..items.len()];
        for item in items {
            let offset = &mut self.offsets[get_bucket(item)];
            sorted[*offset as usize] = *item;
            *offset += 1;
        }
        let mut index = 1;
        while index < sorted.len() {
            if get_hash(&sorted[index - 1]) > get_hash(&sorted[index]) {
                let bucket = get_bucket(&sorted[index]);
                let start = bucket.checked_sub(1).map_or(0, |previous| self.offsets[previous] as usize);
                index = self.offsets[bucket] as usize;
                match &mut sorted[start..index] {
                    [first, second] => std::mem::swap(first, second),
                    items => items.sort_by_key(&get_hash),
                }
            }
            index += 1;
        }
        sorted
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn equals_a_stable_sort(hashes in prop::collection::vec(prop_oneof![any::<u64>(), 0..4u64], 0..300)) {
            let mut items: Vec<(u64, usize)> = hashes.into_iter().zip(0..).collect();
            let actual = HashSorter::default().sort(&items, |item| item.0).to_vec();
            items.sort_by_key(|item| item.0);
            prop_assert_eq!(actual, items);
        }
    }
}
