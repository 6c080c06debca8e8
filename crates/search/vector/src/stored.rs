//! The bytes that a segment or memtable stores for the vector of a row.
//!
//! They are the components, and for `int8` one more byte, 0. In a row without a vector, the floats are NaN, and all
//! bytes of `int8` are 0xff.

use raftsearch_model::{VectorSlice, VectorType};

use crate::space::{ABSENT_COMPONENT, MAX_DIMENSIONS, VectorSpace};

/// Two of these are an `f16` NaN.
const ABSENT_BYTE: u8 = 0xff;

impl VectorSpace {
    /// Returns the size of the stored vector of one row.
    #[inline(always)]
    pub fn get_stored_bytes(&self) -> usize {
        self.dimensions * self.vector_type.get_component_bytes() + usize::from(self.vector_type == VectorType::Int8)
    }

    /// Returns bytes that [`Self::decode_stored_vector`] takes for a row without a vector.
    pub fn get_absent_vector(&self) -> &'static [u8] {
        static WORDS: [u32; MAX_DIMENSIONS] = [u32::from_le_bytes([ABSENT_BYTE; 4]); MAX_DIMENSIONS];
        &bytemuck::cast_slice(&WORDS)[..self.get_stored_bytes()]
    }

    /// Appends the stored form of `vector`, which has the space's type and dimensions, to `output`.
    #[inline(always)]
    pub(crate) fn append_stored_vector(&self, vector: Option<VectorSlice<'_>>, output: &mut Vec<u8>) {
        let end = output.len() + self.get_stored_bytes();
        match vector {
            Some(vector) => {
                output.extend_from_slice(vector.as_bytes());
                output.resize(end, 0);
            }
            None if self.vector_type.is_f32() => {
                output.extend(std::iter::repeat_n(ABSENT_COMPONENT.to_le_bytes(), self.dimensions).flatten());
            }
            None => output.resize(end, ABSENT_BYTE),
        }
    }

    /// Returns the vector whose stored form is `stored`, which is aligned for its components.
    #[inline(always)]
    pub fn decode_stored_vector<'a>(&self, stored: &'a [u8]) -> Option<VectorSlice<'a>> {
        match VectorSlice::from_aligned_bytes(self.vector_type, stored) {
            VectorSlice::F32([first, ..]) if first.is_nan() => None,
            VectorSlice::F16([first, ..]) if first.is_nan() => None,
            VectorSlice::Int8([components @ .., marker]) => (*marker == 0).then_some(VectorSlice::Int8(components)),
            vector => Some(vector),
        }
    }

    /// Returns `vector` as 32-bit floats, which is exact. Only another type uses `buffer`.
    #[inline(always)]
    pub(crate) fn widen_vector<'a>(&self, vector: VectorSlice<'a>, buffer: &'a mut Vec<f32>) -> &'a [f32] {
        match vector {
            VectorSlice::F32(components) => return components,
            VectorSlice::F16(components) => {
                buffer.resize(components.len(), 0.0);
                self.instruction_set.widen_f16(components, buffer);
            }
            VectorSlice::Int8(components) => {
                buffer.resize(components.len(), 0.0);
                for (output, &component) in buffer.iter_mut().zip(components) {
                    *output = component.into();
                }
            }
        }
        buffer
    }
}
