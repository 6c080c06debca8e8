//! The last Hangul syllable of a text, which an input method may still be composing.
//!
//! A syllable has an initial consonant, a vowel and an optional final consonant. Unicode sorts syllables in that order, and
//! puts each compound vowel or consonant directly after its first part. So the completions of a syllable are consecutive.

use std::ops::RangeInclusive;

const FIRST_SYLLABLE: u32 = '가' as u32;
const VOWEL_COUNT: u32 = 21;
/// Includes the absence of a final consonant, which has the index 0.
const FINAL_COUNT: u32 = 28;
const INITIALS: RangeInclusive<char> = '\u{1100}'..='\u{1112}';
/// For each final consonant from index 1 on, if a vowel is typed next: the index of the final consonant that stays, and
/// that of the next syllable's initial consonant.
#[rustfmt::skip]
const FINAL_SPLITS: [(u32, u32); FINAL_COUNT as usize - 1] = [
    (0, 0), (0, 1), (1, 9), // ㄱ ㄲ ㄳ
    (0, 2), (4, 12), (4, 18), (0, 3), // ㄴ ㄵ ㄶ ㄷ
    (0, 5), (8, 0), (8, 6), (8, 7), (8, 9), (8, 16), (8, 17), (8, 18), // ㄹ ㄺ ㄻ ㄼ ㄽ ㄾ ㄿ ㅀ
    (0, 6), (0, 7), (17, 9), (0, 9), (0, 10), // ㅁ ㅂ ㅄ ㅅ ㅆ
    (0, 11), (0, 12), (0, 14), (0, 15), (0, 16), (0, 17), (0, 18), // ㅇ ㅈ ㅊ ㅋ ㅌ ㅍ ㅎ
];

fn find_syllable_index(character: char) -> Option<u32> {
    ('가'..='힣').contains(&character).then(|| u32::from(character) - FIRST_SYLLABLE)
}

/// Returns the syllables that further keystrokes can turn `character` into, if it is a syllable or an initial consonant.
pub(crate) fn find_completions(character: char) -> Option<RangeInclusive<char>> {
    let (index, count) = if INITIALS.contains(&character) {
        let initial = u32::from(character) - u32::from(*INITIALS.start());
        (initial * VOWEL_COUNT * FINAL_COUNT, VOWEL_COUNT * FINAL_COUNT)
    } else {
        let index = find_syllable_index(character)?;
        let count = match (index / FINAL_COUNT % VOWEL_COUNT, index % FINAL_COUNT) {
            // ㅗ and ㅜ start three compound vowels each, and ㅡ starts one.
            (8 | 13, 0) => 4 * FINAL_COUNT,
            (18, 0) => 2 * FINAL_COUNT,
            (_, 0) => FINAL_COUNT,
            (_, consonant) => {
                let last_compound = FINAL_SPLITS.iter().rposition(|&(first_part, _)| first_part == consonant);
                last_compound.map_or(consonant, |offset| offset as u32 + 1) - consonant + 1
            }
        };
        (index, count)
    };
    Some(char::from_u32(FIRST_SYLLABLE + index)?..=char::from_u32(FIRST_SYLLABLE + index + count - 1)?)
}

/// Returns `syllable` without its last consonant, and that consonant as the start of the next syllable. On the way to
/// `비밀`, an input method shows `빔`.
pub(crate) fn split_final_consonant(syllable: char) -> Option<(char, char)> {
    let consonant = find_syllable_index(syllable)? % FINAL_COUNT;
    let (remaining, initial) = FINAL_SPLITS[consonant.checked_sub(1)? as usize];
    char::from_u32(u32::from(syllable) - consonant + remaining)
        .zip(char::from_u32(u32::from(*INITIALS.start()) + initial))
}
