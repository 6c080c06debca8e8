//! Reserves the memory of a deletion's selection on its coordinator.

use raftsearch_model::limits::MAX_QUERY_TERMS;
use raftsearch_model::{Error, ErrorCode, Result};
use raftsearch_runtime::{MemoryUse, Reservation};

use super::scan::Selection;

/// A small integer grows most when it is decoded, from 2 bytes to 32.
const DECODING_FACTOR: usize = 16;
/// The selector, the scan, a guard and their searches each have copies of the filter.
const FILTER_COPY_COUNT: usize = 8;
/// The selector and its encodings in concurrent calls.
const SELECTOR_COPY_COUNT: usize = 3;
/// What a compiled word or a field weight takes besides its text.
const ENTRY_BYTES: usize = 256;

impl Selection<'_> {
    /// Reserves what the deletion holds until it ends. It counts as a request, because the deletion's own searches and
    /// scans need the share of the searches.
    pub fn reserve_memory(self) -> Result<Reservation> {
        let Self { coordinator, routes, request, .. } = self;
        let selection = (&request.text, &request.filter);
        let encoded_bytes = postcard::experimental::serialized_size(&selection).expect("a filter has a known length");
        // Each text has its own copy of the weights of 0.
        let weights = request.text_options.field_weights.as_ref().unwrap_or(&routes.settings.field_weights);
        let zero_weights = weights.iter().filter(|(_, weight)| **weight == 0.0);
        let text_bytes = ENTRY_BYTES + zero_weights.map(|(name, _)| ENTRY_BYTES + name.len()).sum::<usize>();
        let text_count = 1 + request.filter.as_ref().map_or(0, |filter| filter.list_texts().len().min(MAX_QUERY_TERMS));
        let byte_count =
            FILTER_COPY_COUNT * DECODING_FACTOR * encoded_bytes + SELECTOR_COPY_COUNT * text_count * text_bytes;
        // The request's body has a reservation too, and the largest deletion must still run on an idle node.
        let budget = &coordinator.runtime.memory;
        let byte_count = (byte_count as u64).min(budget.get_share_bytes(MemoryUse::Requests) / 2);
        budget.try_reserve(MemoryUse::Requests, byte_count).map_err(|_| {
            let message = "the node has no free memory for the `text` and `filter` of another deletion";
            Error::new(ErrorCode::Overloaded, format!("{message}; the write was not applied"))
        })
    }
}
