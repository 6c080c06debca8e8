//! Converts 16-bit floats to 32-bit floats.

use half::f16;

use super::{InstructionSet, Level};

impl InstructionSet {
    /// Writes `components` to `output`, which has the same length.
    #[inline(always)]
    pub(crate) fn widen_f16(self, components: &[f16], output: &mut [f32]) {
        match self.0 {
            Level::Scalar => widen_scalars(components, output),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `iterate_supported` creates these levels only if the CPU has F16C.
            Level::Avx2 | Level::Avx512 => unsafe { widen_with_f16c(components, output) },
            #[cfg(target_arch = "aarch64")]
            Level::Neon => half::slice::HalfFloatSliceExt::convert_to_f32_slice(components, output),
        }
    }
}

#[inline(always)]
fn widen_scalars(components: &[f16], output: &mut [f32]) {
    for (output, component) in output.iter_mut().zip(components) {
        *output = component.to_f32_const();
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,f16c")]
fn widen_with_f16c(components: &[f16], output: &mut [f32]) {
    let ((chunks, tail), (output_chunks, output_tail)) = (components.as_chunks::<8>(), output.as_chunks_mut::<8>());
    for (output, chunk) in output_chunks.iter_mut().zip(chunks) {
        *output = bytemuck::cast(std::arch::x86_64::_mm256_cvtph_ps(bytemuck::cast(chunk.map(f16::to_bits))));
    }
    widen_scalars(tail, output_tail);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_instruction_set_widens_every_finite_value_exactly() {
        let components = Vec::from_iter((3..=u16::MAX).map(f16::from_bits).filter(|value| value.is_finite()));
        let expected = Vec::from_iter(components.iter().map(|component| {
            let bits = component.to_bits();
            let (exponent, mantissa) = (i32::from(bits >> 10 & 31), f32::from(bits & 1023));
            let magnitude = (mantissa + if exponent > 0 { 1024.0 } else { 0.0 }) * 2f32.powi(exponent.max(1) - 25);
            magnitude.to_bits() | u32::from(bits >> 15) << 31
        }));
        for instruction_set in InstructionSet::iterate_supported() {
            let mut output = vec![f32::NAN; components.len()];
            instruction_set.widen_f16(&components, &mut output);
            assert!(bytemuck::cast_slice::<_, u32>(&output) == expected, "{instruction_set:?}");
        }
    }
}
