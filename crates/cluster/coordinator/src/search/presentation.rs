//! Highlights hits, and removes the fields that a search did not ask for.

use raftsearch_analyzer::Analyzer;
use raftsearch_index::{ChunkSelection, DocumentParts};
use raftsearch_model::{
    Content, HighlightOptions, Hit, IncludedChunks, JsonTree, Metadata, PLAIN_TEXT_FIELD, Result, SearchRequest, Text,
};
use raftsearch_runtime::should_stop;
use raftsearch_textquery::{Highlighter, TextQuery};

use super::Search;
use super::query::{list_unsearched_fields, select_analyzer};

impl Search<'_> {
    /// Returns what [`Self::present_hits`] needs of each document.
    pub(super) fn select_document_parts(&self) -> DocumentParts {
        let request = self.request;
        match request.include_chunks {
            IncludedChunks::None if request.highlight.is_none() => DocumentParts::new(request.include_vector, false),
            IncludedChunks::None | IncludedChunks::All => DocumentParts::new(request.include_vector, true),
            IncludedChunks::Best(count) => DocumentParts::Selected(Box::new(ChunkSelection {
                // Only this node applies `include_fields`, so it then needs the order of all chunks.
                count: if includes_all_texts(request) { count } else { usize::MAX },
                keeps_other_texts: request.highlight.is_some(),
                include_vector: request.include_vector,
                text: self.queries.text.clone(),
                identifiers: self.queries.identifiers.iter().map(|it| (it.term, it.weight)).collect(),
                vector: self.queries.get_vector().map(Vec::from),
                weights: request.fusion_weights,
                hidden_fields: list_unsearched_fields(self.routes, request),
            })),
        }
    }

    /// Fails as soon as the highlights exceed `max_bytes`.
    pub(super) async fn present_hits(&self, mut hits: Vec<Hit>, max_bytes: usize) -> Result<Vec<Hit>> {
        if !self.request.hidden_fields.is_empty() {
            let remove_hidden_fields = |hits: &mut Vec<Hit>, request: &SearchRequest| {
                let contents = hits.iter_mut().map(|hit| &mut hit.document.content);
                contents
                    .take_while(|content| !should_stop(500 + content.metadata.as_json().len() * 10))
                    .for_each(|content| request.hidden_fields.remove_from(content));
                Ok(())
            };
            self.resources.run_step(&mut hits, remove_hidden_fields).await?;
        }
        if let Some(options) = self.request.highlight.clone() {
            let (analyzer, query) =
                (select_analyzer(self.routes, self.request)?, self.queries.text.clone().unwrap_or_default());
            self.resources
                .run_step(&mut hits, move |hits, _| highlight_hits(analyzer, &query, &options, max_bytes, hits))
                .await?;
        }
        if let Some(paths) = self.request.include_fields.clone() {
            let remove_fields = move |hits: &mut Vec<Hit>, _: &SearchRequest| {
                let contents = hits.iter_mut().map(|hit| &mut hit.document.content);
                let cost_ns = |content: &Content| {
                    (content.metadata.as_json().len() + paths.len() * (1 + content.chunks.len())) * 10
                };
                contents
                    .take_while(|content| !should_stop(cost_ns(content)))
                    .for_each(|content| retain_fields(content, &paths));
                Ok(())
            };
            self.resources.run_step(&mut hits, remove_fields).await?;
        }
        match self.request.include_chunks {
            IncludedChunks::None => hits.iter_mut().for_each(|hit| hit.document.content.chunks = Vec::new()),
            IncludedChunks::Best(count) => hits.iter_mut().for_each(|hit| hit.document.content.chunks.truncate(count)),
            IncludedChunks::All => {}
        }
        Ok(hits)
    }
}

fn includes_all_texts(request: &SearchRequest) -> bool {
    request.include_fields.as_ref().is_none_or(|paths| paths.iter().any(|path| path == "text"))
}

fn highlight_hits(
    analyzer: Analyzer,
    query: &TextQuery,
    options: &HighlightOptions,
    max_bytes: usize,
    hits: &mut [Hit],
) -> Result<()> {
    let mut highlighter = Highlighter::new(analyzer, query, options, max_bytes);
    for hit in hits.iter_mut().take_while(|_| !should_stop(500)) {
        let language = analyzer.find_document_language(&hit.document.content.metadata);
        highlighter.set_analyzer(language.map_or(analyzer, |language| language.analyzer));
        hit.highlights = Some(highlighter.highlight_content(&hit.document.content)?);
    }
    Ok(())
}

/// It may be repeated after an interruption.
fn retain_fields(content: &mut Content, paths: &[String]) {
    let paths: Vec<&str> = paths.iter().map(String::as_str).collect();
    if !paths.contains(&"text") {
        let names = strip_component(&paths, "text");
        content.chunks.retain(|chunk| names.contains(&chunk.field.as_str()));
        content.text = match content.text.take() {
            Some(Text::Fields(mut fields)) if !names.is_empty() => {
                fields.retain(|(name, _)| names.contains(&name.as_str()));
                Some(Text::Fields(fields))
            }
            text @ Some(Text::Plain(_)) if names.contains(&PLAIN_TEXT_FIELD) => text,
            _ => None,
        };
    }
    if !paths.contains(&"metadata") {
        let paths = strip_component(&paths, "metadata");
        let mut object = if paths.is_empty() { Default::default() } else { content.metadata.to_tree() };
        object.retain(|key, value| retain_entry(key, value, &paths));
        content.metadata = Metadata::from_tree(&object);
    }
}

/// Reduces the `value` of `key` to what the dotted `paths` name, and returns whether anything is left. An
/// interruption keeps the remaining entries.
fn retain_entry(key: &str, value: &mut JsonTree, paths: &[&str]) -> bool {
    should_stop(50 + 5 * paths.len()) || paths.contains(&key) || retain_children(value, &strip_component(paths, key))
}

fn retain_children(value: &mut JsonTree, paths: &[&str]) -> bool {
    match value {
        JsonTree::Object(object) if !paths.is_empty() => {
            object.retain(|key, value| retain_entry(key, value, paths));
            !object.is_empty()
        }
        JsonTree::Array(elements) if !paths.is_empty() => {
            elements.retain_mut(|element| retain_children(element, paths));
            !elements.is_empty()
        }
        _ => false,
    }
}

/// Returns the rest of each of `paths` that continues below `component`.
fn strip_component<'a>(paths: &[&'a str], component: &str) -> Vec<&'a str> {
    paths.iter().filter_map(|path| path.strip_prefix(component)?.strip_prefix('.')).collect()
}
