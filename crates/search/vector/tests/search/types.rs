//! Vectors of the types `f16` and `int8`.

use raftsearch_blockfile::Section;
use raftsearch_model::{FormatVersion, Metric, Vector, VectorType};
use raftsearch_vector::{InstructionSet, MemtableVectors, SegmentVectors, SegmentVectorsWriter, VectorSpace};
use rand::prelude::*;

#[test]
fn every_instruction_set_stores_the_same_bytes_and_returns_every_row() {
    let mut random = StdRng::seed_from_u64(1);
    for (vector_type, dimensions) in
        [(VectorType::F16, 1), (VectorType::F16, 77), (VectorType::Int8, 1), (VectorType::Int8, 130)]
    {
        let scale = if vector_type == VectorType::F16 { 0.37 } else { 1.0 };
        let mut generate_vector = || {
            let vector = Vector::from_iter((0..dimensions).map(|_| f32::from(random.random::<i8>()) * scale));
            vector.convert_type(vector_type).unwrap().into_owned()
        };
        // The gap makes the memtable sparse, and the later rows get lists.
        let rows = Vec::from_iter(
            (0..9000).map(|row| (!(100..3000).contains(&row) && row % 9 > 0).then(&mut generate_vector)),
        );
        let get_row = |row: usize| rows[row].as_ref().map(Vector::as_slice);
        let mut sections = Vec::from_iter(InstructionSet::iterate_supported().map(|instruction_set| {
            let space = VectorSpace::new(dimensions, Metric::L2)
                .with_vector_type(vector_type)
                .with_instruction_set(instruction_set);
            let (mut writer, mut bytes) = (SegmentVectorsWriter::new(space, FormatVersion::LATEST), Vec::new());
            writer.push_tenant_with(rows.len(), |row| std::io::Result::Ok(get_row(row)), &mut bytes).unwrap();
            writer.finish(&mut bytes).unwrap();
            let open = |space| SegmentVectors::open(space, Section::from_bytes(bytes.clone()));
            assert!(open(space.with_vector_type(VectorType::F32)).is_err());
            let (segment, memtable) = (open(space).unwrap(), MemtableVectors::new(space));
            for row in 0..rows.len() {
                assert_eq!(segment.get_vector(row as u32).unwrap(), get_row(row));
                assert_eq!(memtable.get_vector(memtable.push_row(get_row(row))), get_row(row));
            }
            bytes
        }));
        sections.dedup();
        assert_eq!(sections.len(), 1);
    }
}
