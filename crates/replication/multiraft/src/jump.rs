//! The entry after which a log continues at a far higher index. See `journal/bugs/numeric-if-version-after-rollback.md`.
//!
//! A cluster that starts on copied files may have lost entries whose indexes its clients still hold as versions. A jump
//! leaves those indexes unused. Only entries without data follow it. Each replica that has applied it takes a checkpoint, and
//! installs that at the jump's target, like a snapshot. A replica that has missed the jump gets such a snapshot from a peer.

use bytes::Bytes;
use raftsearch_model::{EPOCH_SHIFT, get_epoch};

use crate::terms::skip_elections;
use crate::wire::Position;

/// A jump is a configuration entry whose data has this prefix, which is no valid `postcard` integer.
const JUMP_PREFIX: &[u8] = &[0xff; 10];
/// A jump skips between one and three such fractions of the indexes that remain in its epoch, so at first at least 2^32.
const DISTANCE_DIVISOR: u64 = 256;
/// The first 300 jumps of an epoch skip more indexes than this.
const MIN_DISTANCE: u64 = 1 << 28;

/// Returns whether a jump may lie between the two positions. Their terms then have no order, because a replica that has not
/// reached the target yet can win an election after the target's term, and commit that term's empty entry.
pub(crate) fn may_span_jump(left: Position, right: Position) -> bool {
    get_epoch(left.index) == get_epoch(right.index) && left.index.abs_diff(right.index) > MIN_DISTANCE
}

/// Returns the data of a jump at `position`. The target is random, so that two starts on one copy share no version.
pub(crate) fn encode_jump(position: Position, random_value: u64) -> Bytes {
    let min_distance = (((get_epoch(position.index) + 1) << EPOCH_SHIFT) - position.index) / DISTANCE_DIVISOR;
    let index = position.index + min_distance + random_value % (2 * min_distance + 1);
    // The term exceeds those of the leaders that still append to the log before the jump.
    [JUMP_PREFIX, &index.to_le_bytes(), &skip_elections(position.term).to_le_bytes()].concat().into()
}

/// Returns the target of the configuration entry `data`, if that is a jump.
pub(crate) fn decode_jump(data: &[u8]) -> Option<Position> {
    let (index, term) = data.strip_prefix(JUMP_PREFIX)?.split_first_chunk()?;
    Some(Position { index: u64::from_le_bytes(*index), term: u64::from_le_bytes(term.try_into().ok()?) })
        .filter(|target| target.is_valid())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hundreds_of_jumps_stay_in_their_epoch() {
        let mut position = Position { index: (3 << EPOCH_SHIFT) + 5, term: 1 };
        for count in 0..300_u64 {
            let target = decode_jump(&encode_jump(position, count.wrapping_mul(0x9e37_79b9_7f4a_7c15))).unwrap();
            assert!(may_span_jump(position, target) && target.term > position.term);
            position = target;
        }
        assert_eq!(get_epoch(position.index), 3);
    }
}
