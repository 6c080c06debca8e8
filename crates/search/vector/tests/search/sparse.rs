//! Memtables in which few rows have a vector.

use raftsearch_vector::VectorSpace;

use crate::fixture::{ALL_METRICS, Fixture, Request};

#[test]
fn rows_without_a_vector_take_no_space_and_hide_no_other_row() {
    let create_vector = |row: usize| (0..1024).map(|index| ((row + 1) * (index + 7) % 1009) as f32).collect::<Vec<_>>();
    for metric in ALL_METRICS {
        let rows = (0..8000).map(|row| (row % 100 == 3).then(|| create_vector(row))).collect();
        let fixture = Fixture::new(VectorSpace::new(1024, metric), rows, 8000);
        // A vector for each row would take 31 MiB.
        assert!(fixture.memtable.get_heap_size() < 2 << 20);
        assert!(
            (0..)
                .zip(&fixture.rows[6000..])
                .all(|(row, vector)| fixture.memtable.get_vector(row) == vector.as_deref().map(Into::into))
        );
        let request = Request { query: &create_vector(7), limit: 10, rows: 6000..8000, is_matching: &[true; 8000] };
        assert_eq!(fixture.run_search(&request, false).0, fixture.compute_expected_hits(&request));
    }
}
