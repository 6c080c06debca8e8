//! Reads the column that pandas stores only in a Parquet file's metadata: a named index of evenly spaced integers.

use parquet::file::metadata::FileMetaData;
use serde::Deserialize;

/// A named `RangeIndex`.
#[derive(Deserialize)]
pub struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

#[derive(Deserialize)]
struct PandasMetadata {
    index_columns: [RangeIndex; 1],
}

impl RangeIndex {
    /// Returns `None` for any other index. Like pyarrow, it ignores a range whose length is not the file's row count,
    /// which a filtered or partitioned table has inherited.
    pub fn find(metadata: &FileMetaData) -> Option<Self> {
        let entry = metadata.key_value_metadata()?.iter().find(|entry| entry.key == "pandas")?;
        let PandasMetadata { index_columns: [index] } = serde_json::from_str(entry.value.as_ref()?).ok()?;
        let (distance, step) = (i128::from(index.stop) - i128::from(index.start), i128::from(index.step));
        let length = (distance + step - step.signum()).checked_div(step)?;
        (length == i128::from(metadata.num_rows())).then_some(index)
    }

    /// Returns the value of the row at `row_index`, counted from 0.
    pub fn compute_value(&self, row_index: u64) -> i128 {
        i128::from(self.start) + i128::from(self.step) * i128::from(row_index)
    }
}
