//! Each version of each analyzer must give the same output in every release.
//!
//! If a dependency update changes a hash here, keep the old dependency for that version and add a new analyzer version.

use raftsearch_analyzer::{Analyzer, Scratch};
use xxhash_rust::xxh3::Xxh3;

fn hash_tokens(name: &str, texts: impl Iterator<Item = String>, hasher: &mut Xxh3) {
    let analyzer = Analyzer::new(name, 1).unwrap();
    let mut scratch = Scratch::default();
    for text in texts {
        analyzer.analyze(&text, &mut scratch, |term, position, _| {
            hasher.update(term.as_bytes());
            hasher.update(&position.to_le_bytes());
        });
    }
}

#[test]
fn standard_is_unchanged_for_every_character() {
    let mut hasher = Xxh3::new();
    let texts = ('\0'..=char::MAX).map(|character| format!("a{character}{character}b 1{character}2"));
    hash_tokens("standard", texts, &mut hasher);
    assert_eq!(hasher.digest(), 16_142_411_897_646_238_768);
}

/// Also shows that no stemmer panics on these words, which would stop every replica of a shard.
#[test]
fn stemmers_are_unchanged_for_generated_words() {
    let word_count = std::env::var("RAFTSEARCH_STEMMER_WORDS").map_or(10_000, |count| count.parse().unwrap());
    let mut hasher = Xxh3::new();
    for name in Analyzer::list_names().skip(1) {
        let alphabet: Vec<char> = match name {
            "arabic" => ('\u{621}'..='\u{652}').chain("الونيتهم".chars().cycle().take(60)).collect(),
            "armenian" => ('ա'..='ֆ').collect(),
            "greek" => ('ά'..='ώ').chain("αεηιοστμνυ".chars().cycle().take(60)).collect(),
            "hindi" | "nepali" => ('\u{901}'..='\u{94d}').collect(),
            "persian" => ('\u{621}'..='\u{652}').chain("هایتنرگک".chars().cycle().take(60)).collect(),
            "russian" | "serbian" | "ukrainian" => ('а'..='џ').collect(),
            "yiddish" => ('א'..='ת').collect(),
            "tamil" => ('\u{b85}'..='\u{bcd}').chain("க்ுளினத".chars().cycle().take(90)).collect(),
            _ => ('a'..='z').chain("äéıñõüşã'".chars()).chain("aeinrstl".chars().cycle().take(40)).collect(),
        };
        let words = (0..word_count).map(|number: u64| {
            let bytes = xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()).to_le_bytes();
            let letters = &bytes[..=usize::from(bytes[15]) % 12];
            letters.iter().map(|&byte| alphabet[usize::from(byte) % alphabet.len()]).collect()
        });
        hash_tokens(name, words, &mut hasher);
    }
    assert_eq!(hasher.digest(), 13_186_624_433_094_710_992);
}

/// Inflected words of several languages, stop words, identifiers, markup and characters that normalization changes.
const MIXED_TEXT: &str = "The customer's refunds are not processing; it will be as if there was no such thing. \
    Häuser Rechnungsnummer remboursées sécurité facturación pagamentos fatture betalingen fakturorna laskujen számlák \
    siparişlerinizi ΠΕΛΆΤΗΣ πελάτες Возвраты счёт рахунків الفواتير بازپرداخت\u{200c}ها भुगतानों கட்டணங்கள் վճարումներ \
    Jo.Doe@example.com https://a.example/b_c?d=1 (202) 555-0143 ERR-4012 v1.2.3 1,000.50 Wi-Fi can’t Error:timeout \
    <p>Caf&eacute;</p> 我丢了银行卡 ﾊﾟｽﾜｰﾄﾞ 환불 요청서 คืนเงิน 😡👍🏽 ＣＡＦＥ\u{301} STRAẞE ﬁn İstanbul co\u{ad}op \
    a an and at but by for in into is of on or that their then these they this to with from have";

#[test]
fn names_terms_positions_and_offsets_are_unchanged_for_mixed_text() {
    let text = format!("{MIXED_TEXT} {} {}", "x".repeat(300), "é".repeat(200));
    let mut hasher = Xxh3::new();
    for name in Analyzer::list_names() {
        let analyzer = Analyzer::new(name, 1).unwrap();
        analyzer.analyze(&text, &mut Scratch::default(), |term, position, range| {
            hasher.update(format!("{name} {term} {position} {range:?}\n").as_bytes());
        });
        hasher.update(analyzer.analyze_query(&text).join(" ").as_bytes());
    }
    assert_eq!(hasher.digest(), 9_171_119_457_443_641_664);
}

fn hash_mixed_text_and_every_character(version: u32, mixed_text: &str) -> u64 {
    let (mut hasher, mut scratch) = (Xxh3::new(), Scratch::default());
    let mut hash_text = |name: &str, text: &str| {
        Analyzer::new(name, version).unwrap().tokenize(text, &mut scratch, |token| {
            hasher.update(token.term.as_bytes());
            hasher.update(&token.position.to_le_bytes());
            hasher.update(&[token.kind as u8, token.is_identifier.into()]);
        });
    };
    Analyzer::list_names().for_each(|name| hash_text(name, mixed_text));
    let texts = ('\0'..=char::MAX).map(|character| format!("a{character}b 1{character}2\n"));
    hash_text("standard", &texts.collect::<String>());
    hasher.digest()
}

#[test]
fn version_2_is_unchanged_for_mixed_text_and_every_character() {
    assert_eq!(hash_mixed_text_and_every_character(2, MIXED_TEXT), 17_774_897_600_541_411_793);
}

#[test]
fn versions_2_and_3_are_unchanged_where_they_differ() {
    let text = format!(
        "{MIXED_TEXT} sup-7 555-0143X12 1H20M30S sent.Please a&b@x.example's C++ .NET 5% 東京、京都 <td nowrap><video><st1:city><noscript><b>a</b></noscript> <!-- b"
    );
    assert_eq!(
        [2, 3].map(|version| hash_mixed_text_and_every_character(version, &text)),
        [13_539_554_620_631_037_957, 16_150_239_847_224_123_401]
    );
}

#[test]
fn versions_3_and_4_are_unchanged_where_they_differ() {
    let text = format!(
        "{MIXED_TEXT} k=sales&service@shop.de jo@shop.de.Please jo@shop.com.au IT-7 24/0042 <p>if a<b please reorder</p> \
         <td nowrap data-v-1> </b or else> <?php echo 1 ?> <?xml version='1.0'?> <![endif]>"
    );
    assert_eq!(
        [3, 4].map(|version| hash_mixed_text_and_every_character(version, &text)),
        [180_512_229_184_590_466, 12_513_828_443_935_628_860]
    );
}
