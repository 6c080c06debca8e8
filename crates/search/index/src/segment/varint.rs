//! Integers with 7 bits in each byte, the low ones first. The high bit of a byte tells that another follows.

pub(super) const MAX_VARINT_BYTES: usize = 5;

#[inline]
pub(super) fn append_varint(output: &mut Vec<u8>, value: u32) {
    if value >= 1 << 14 {
        output.push(value as u8 | 0x80);
        return append_varint(output, value >> 7);
    }
    // Positions often have one byte and often two, so a branch between these would be mispredicted.
    let is_long = value >= 0x80;
    output.extend_from_slice(&[value as u8 | u8::from(is_long) << 7, (value >> 7) as u8]);
    output.truncate(output.len() - usize::from(!is_long));
}

/// Removes a varint from the start of `bytes`.
#[inline]
pub(super) fn take_varint(bytes: &mut &[u8]) -> Option<u32> {
    let mut value = 0;
    for index in 0..MAX_VARINT_BYTES {
        let byte = *bytes.split_off_first()?;
        value |= u32::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Removes `count` varints from the start of `bytes`, and returns their bytes.
#[inline]
pub(super) fn skip_varints<'a>(bytes: &mut &'a [u8], count: u32) -> Option<&'a [u8]> {
    let (mut length, mut remaining) = (0, count as usize);
    // Each varint has at least one byte, so the next `remaining` bytes never reach beyond the last one.
    while remaining > 0 {
        let next_bytes = bytes.get(length..length + remaining)?;
        length += remaining;
        remaining = next_bytes.iter().map(|&byte| usize::from(byte >> 7)).sum();
    }
    bytes.split_off(..length)
}
