//! The terms, positions and offsets of the analyzers.

use proptest::prelude::*;
use raftsearch_analyzer::{Analyzer, MAX_TERM_BYTES, Scratch};

fn list_terms(analyzer: &str, text: &str) -> Vec<String> {
    let mut terms = Vec::new();
    Analyzer::new(analyzer, 1).unwrap().analyze(text, &mut Scratch::default(), |term, _, _| terms.push(term.into()));
    terms
}

#[track_caller]
fn check_terms(analyzer: &str, text: &str, expected: &str) {
    assert_eq!(list_terms(analyzer, text).join(" "), expected);
}

#[test]
fn standard_splits_on_word_boundaries() {
    check_terms("standard", "The refund wasn't received!", "the refund wasn't received");
    check_terms("standard", "ERR-4012 #77 v1.2.3 1,000.50 a_b ___", "err 4012 77 v1.2.3 1,000.50 a_b");
    check_terms("standard", "Jo.Doe@example.com 👍🏽 …", "jo.doe example.com");
    check_terms("standard", "", "");
}

#[test]
fn standard_folds_case_width_and_latin_accents() {
    check_terms("standard", "Café cafe\u{301} ＣＡＦＥ STRAẞE ﬁn İstanbul", "cafe cafe cafe strasse fin istanbul");
    check_terms("standard", "Łódź Ærø Việt don’t co\u{ad}op \u{feff}bom", "lodz aero viet don't coop bom");
    check_terms("standard", "ΟΔΌΣ οδός Йод हिंदी", "οδόσ οδόσ йод हिंदी");
}

#[test]
fn unspaced_scripts_become_bigrams() {
    check_terms("standard", "申请退款。好", "申请 请退 退款 好");
    check_terms("standard", "iPhone15を返品", "iphone15 を返 返品");
    check_terms("standard", "환불 요청서", "환불 요청 청서");
    check_terms("standard", "คืนเงิน", "คืน นเ เงิ งิน");
}

#[test]
fn kana_voicing_marks_stay() {
    check_terms("standard", "バス パス ハス ﾊﾞｽ ハ\u{3099}ス サーバ", "バス パス ハス バス バス サー ーバ");
}

#[test]
fn a_word_is_found_inside_an_unspaced_sentence() {
    for (sentence, word) in
        [("我想申请退款谢谢", "退款"), ("パスワードを忘れました", "パスワード"), ("ฉันต้องการขอคืนเงินค่าสินค้า", "คืนเงิน")]
    {
        let (sentence_terms, word_terms) = (list_terms("standard", sentence), list_terms("standard", word));
        assert!(sentence_terms.windows(word_terms.len()).any(|window| window == word_terms), "{word}");
    }
}

#[test]
fn language_analyzers_stem() {
    check_terms("english", "The customer's refunds are processing", "custom refund process");
    check_terms("german", "Häuser Haus", "haus haus");
    check_terms("french", "remboursées remboursé", "rembours rembours");
    check_terms("greek", "ΠΕΛΆΤΗΣ πελάτες", "πελατ πελατ");
    check_terms("polish", "faktura faktury", "faktur faktur");
    check_terms("russian", "Возвраты возврата", "возврат возврат");
}

#[test]
fn stop_words_leave_gaps_in_positions() {
    let mut positions = Vec::new();
    let analyzer = Analyzer::new("english", 1).unwrap();
    analyzer.analyze("out of the box", &mut Scratch::default(), |_, position, _| positions.push(position));
    assert_eq!(positions, [0, 3]);
}

#[test]
fn long_words_stay_distinct() {
    let terms = list_terms("standard", &format!("{0}a {0}b {0}A", "я".repeat(1000)));
    assert!(terms.iter().all(|term| term.len() <= MAX_TERM_BYTES));
    assert_ne!(terms[0], terms[1]);
    assert_eq!(terms[0], terms[2]);
}

#[test]
fn query_terms_are_distinct_and_ordered() {
    let expected: Vec<_> = (0..40).rev().map(|number| format!("w{number}")).collect();
    let text = format!("{0} {0}", expected.join(" "));
    assert_eq!(Analyzer::new("standard", 1).unwrap().analyze_query(&text), expected);
}

#[test]
fn unknown_names_and_versions_are_refused() {
    assert!(Analyzer::new("klingon", 1).unwrap_err().message.contains("\"klingon\""));
    assert!(Analyzer::new("standard", 5).unwrap_err().message.contains("is 5"));
}

proptest! {
    #[test]
    fn tokens_are_well_formed_in_any_text(text in "(?s).{0,60}|[aİ👍🏽ﷺ㍿ｶﾞ東ก่ำ\u{301}\u{200d}\u{feff} .']{0,60}") {
        for name in Analyzer::list_names() {
            let mut next_position = 0;
            Analyzer::new(name, 1).unwrap().analyze(&text, &mut Scratch::default(), |term, position, range| {
                assert!((1..=MAX_TERM_BYTES).contains(&term.len()));
                assert!(text.get(range).is_some_and(|source| !source.is_empty()));
                assert!(position >= next_position);
                next_position = position + 1;
            });
        }
    }
}
