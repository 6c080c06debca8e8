//! Prefixes and the highlights of HTML with the version 4 analyzers.

use proptest::prelude::*;
use raftsearch_analyzer::Analyzer;
use raftsearch_model::{FieldWeights, HighlightOptions, Syntax, Text, TextOptions};
use raftsearch_textquery::{Highlighter, TextQuery};

/// Returns all of `text` with brackets around its matches, or `None` if it has none.
fn highlight_whole_text(query: &str, options: &TextOptions, text: &str) -> Option<String> {
    let analyzer = Analyzer::new("standard", 4).unwrap();
    let query = TextQuery::parse(analyzer, query, options, &FieldWeights::new()).unwrap();
    let options = HighlightOptions { pre_tag: "[".into(), post_tag: "]".into(), fragment_size: 0, max_fragments: 1 };
    let highlights = Highlighter::new(analyzer, &query, &options, usize::MAX).highlight_text(&Text::Plain(text.into()));
    highlights.unwrap().remove("text")?.pop()
}

#[test]
fn highlights_of_html_show_its_visible_text() {
    let options = TextOptions { syntax: Syntax::Simple, ..TextOptions::default() };
    for (query, text, expected) in [
        ("refund", "<div style='a:b'>\n  <p>Hello,</p>\n  <p>my <b>re</b>fund</p>\n</div>", "Hello,\nmy [refund]"),
        ("café \"not received\"", "<p>Caf&eacute; not <b>received</b></p>", "[Café] [not received]"),
        ("script", "<p>&lt;script&gt; &amp;amp;</p>", "&lt;[script]&gt; &amp;amp;"),
        ("help", "<a href='https://x.example/a'>Help</a>", "[Help]"),
        ("jo@x.example", "Ask <a href='mailto:jo@x.example'>Jo</a>", "Ask mailto:[jo@x.example]\nJo"),
        ("if reorder", "<p>if a<b please reorder</p>", "[if] a&lt;b please [reorder]"),
        ("refund", "a<b and c>d &amp;  refund", "a&lt;b and c&gt;d &amp;amp;  [refund]"),
    ] {
        assert_eq!(highlight_whole_text(query, &options, text).as_deref(), Some(expected));
    }
}

#[test]
fn each_keystroke_of_a_korean_phrase_finds_it() {
    let options = TextOptions { syntax: Syntax::Simple, prefix: true, ..TextOptions::default() };
    for (text, keystrokes, other_inputs) in [
        ("환불 요청", "ㅎ|호|화|환|환ㅂ|환부|환불|환불 ㅇ|환불 요|환불 욫|환불 요처", "하|활|환보|환붉|환불 욕"),
        ("비밀번호", "ㅂ|비|빔|비미|비밀|비밃|비밀ㅂ|비밀버|비밀번|비밀벊|비밀번호", "빈|비민|비밁|비밀벉"),
        ("읽기 의견", "이|일|읽|읽ㄱ|읽기 으|읽기 읙", "잃|읽기 이"),
    ] {
        for (inputs, expected) in [(keystrokes, true), (other_inputs, false)] {
            for input in inputs.split('|') {
                assert_eq!(highlight_whole_text(&format!("\"{input}"), &options, text).is_some(), expected, "{input}");
            }
        }
    }
    assert_eq!(highlight_whole_text("화*", &options, "환불"), None);
}

#[test]
fn a_link_target_that_ends_in_a_comment_has_a_highlight() {
    let fragment = highlight_whole_text("é", &TextOptions::default(), "<br><a href=<?<!--é-->");
    assert!(fragment.unwrap().contains('é'));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn any_html_with_a_match_has_a_highlight(
        text in "<br>(</?(p|b|style|script|a href=|x)|</p>|[<>\"'= \r\n\0é東/]| key |<!--|-->|<[?!]|<!\\[CDATA\\[|\\]\\]>|&(lt|#32|eacute);){0,30}"
    ) {
        let terms = Analyzer::new("standard", 4).unwrap().analyze_query(&text);
        for (query, term) in [("key", "key"), ("é", "e")] {
            let fragment = highlight_whole_text(query, &TextOptions::default(), &text).unwrap_or_default();
            prop_assert!(!terms.contains(&term.into()) || fragment.contains(query), "{fragment}");
        }
    }
}
