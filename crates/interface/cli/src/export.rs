//! `raftsearch export`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use futures::future::join_all;
use indicatif::{ProgressBar, ProgressStyle};
use raftsearch_client::{Client, Collection};
use raftsearch_model::limits::MAX_RESULT_WINDOW;
use raftsearch_model::{
    Change, ChangesRequest, ErrorCode, FeedStart, Operation, SearchRequest, Token, VectorEncoding, json,
};

use crate::connection::{ConnectionArguments, fetch_initial_token, resolve_alias};

const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const PAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// It exceeds the client's timeout of one attempt, after which the client avoids the node that did not respond.
const PAGE_SHRINK_TIMEOUT: Duration = PAGE_TIMEOUT.saturating_add(Duration::from_secs(5));
/// A tenant's first page is small, because the size of its documents is still unknown.
const FIRST_PAGE_DOCUMENTS: usize = 50;
/// Most tenants fit one page, so the first pages of several are fetched at once.
const CONCURRENT_TENANTS: usize = 16;
const MIN_PAGE_BYTES: usize = 1 << 20;
const TARGET_PAGE_BYTES: usize = 16 << 20;
/// Pages shrink to take this long, so that they stay within [`PAGE_TIMEOUT`] on a slow link.
const TARGET_PAGE_DURATION: Duration = Duration::from_secs(10);
const COLLECTION_CHANGED: &str =
    "the alias moved, or the collection was replaced or recovered by force, during the export";

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name.
    collection: String,
    /// The JSON Lines file, gzipped if its name ends in .gz, or - for the standard output.
    #[arg(default_value = "-")]
    file: PathBuf,
    /// Export only these tenants. Can be repeated.
    #[arg(long = "tenant", value_name = "TENANT")]
    tenants: Vec<String>,
    /// Export only the documents that match this metadata filter.
    #[arg(long, value_name = "JSON")]
    filter: Option<String>,
    /// The form of the vectors in the file: array, or the smaller typed_base64.
    // `typed_base64` takes 5.3 bytes for an `f32` component, about half of its decimal form. It is off because other
    // programs expect arrays. Turn it on for a file that only `import` reads. See journal/design/vector-types.md.
    #[arg(long, value_name = "ENCODING", default_value = "array", value_parser = ["array", "typed_base64"])]
    vector_encoding: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

struct Export {
    collection: Collection,
    selection: SearchRequest,
    vector_encoding: VectorEncoding,
    /// The empty string stands for a collection without tenants.
    tenants: Vec<String>,
    progress_bar: ProgressBar,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let filter = arguments.filter.as_deref().map(json::decode_filter).transpose()?;
    let (name, vector_encoding) = (&arguments.collection, arguments.vector_encoding.parse()?);
    let pin = async |client: &Client| pin_collection(client, name, &arguments.tenants).await;
    let (name, tokens) = arguments.connection.send_first_request(RETRY_TIMEOUT, pin).await?;
    let client = arguments.connection.create_client(RETRY_TIMEOUT)?.pin_collection(tokens.first().copied());
    // The collection's own name lists the tenants even if its alias moves and returns meanwhile.
    let own_name = if arguments.tenants.is_empty() { resolve_alias(&client, &name).await? } else { name.clone() };
    let tenants =
        list_tenants(&client, &own_name, arguments.tenants).await.map_err(|error| match error.get_code() {
            Some(ErrorCode::InvalidToken) => anyhow!(COLLECTION_CHANGED),
            _ => error.into(),
        })?;
    if (tenants.is_empty() || own_name != name) && !tokens.is_empty() {
        // No page will check that the list is of the pinned collection.
        let resolved = client.open_collection(&own_name).resolve_tokens(&tokens).await;
        let is_refused = resolved.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::InvalidToken));
        ensure!(!is_refused && !resolved?.is_empty(), COLLECTION_CHANGED);
    }
    let export = Export {
        vector_encoding,
        collection: client.open_collection(&name),
        selection: SearchRequest {
            filter,
            tokens,
            include_vector: true,
            timeout: PAGE_TIMEOUT,
            ..SearchRequest::default()
        },
        tenants,
        progress_bar: ProgressBar::no_length()
            .with_style(ProgressStyle::with_template("{human_pos} documents, {per_sec}")?),
    };
    let path = &arguments.file;
    if path == "-" || is_link_to_standard_output(path) {
        export.write_documents(&mut io::stdout()).await?;
    } else if fs::metadata(path).is_ok_and(|metadata| !metadata.is_file()) {
        // A pipe or a device must not be replaced by a file.
        export
            .write_documents(&mut File::create(path).with_context(|| format!("cannot open {}", path.display()))?)
            .await?;
    } else {
        let path = &if path.is_symlink() {
            fs::canonicalize(path).with_context(|| format!("cannot follow the link {}", path.display()))?
        } else {
            std::path::absolute(path)?
        };
        // The file appears only when it is complete, so a failed export neither passes for one nor destroys an older one.
        let directory = path.with_file_name("");
        let mut file = tempfile::Builder::new().prefix(".partial-export-").tempfile_in(&directory)?;
        if arguments.file.extension().is_some_and(|extension| extension == "gz") {
            let mut encoder = GzEncoder::new(&mut file, Compression::fast());
            export.write_documents(&mut encoder).await?;
            encoder.finish()?;
        } else {
            export.write_documents(&mut file).await?;
        }
        file.as_file().sync_all()?;
        file.persist(path).with_context(|| format!("cannot create {}", path.display()))?;
        std::fs::File::open(directory)?.sync_all()?;
    }
    export.progress_bar.finish_and_clear();
    raftsearch_import::print_notice(format_args!(
        "{} documents exported in {:.1?}",
        export.progress_bar.position(),
        export.progress_bar.elapsed()
    ));
    Ok(())
}

fn is_link_to_standard_output(path: &Path) -> bool {
    let identify_file = |path: &Path| fs::metadata(path).ok().map(|metadata| (metadata.dev(), metadata.ino()));
    path.is_symlink() && identify_file(path).is_some_and(|file| identify_file(Path::new("/dev/fd/1")) == Some(file))
}

/// Returns a name and tokens with which a scroll reads the collection that `name` stands for now, or fails. A token
/// survives a reindex, and the change feed gives one to any API key that may search.
async fn pin_collection(
    client: &Client,
    name: &str,
    tenants: &[String],
) -> raftsearch_client::Result<(String, Vec<Token>)> {
    for tenant in tenants.iter().cloned().map(Some).chain(tenants.is_empty().then_some(None)) {
        let request = ChangesRequest { start: FeedStart::Now, tenant, include_deletions: false, ..Default::default() };
        match client.open_collection(name).read_changes(&request).await.map(|page| page.cursor) {
            Ok(cursor) => {
                // A shard that has been split has no last entry, and nor has any at cluster version 3.
                let last_entry = (0..).zip(&cursor.last_entries).find_map(|(shard, entry)| Some((shard, (*entry)?)));
                let (shard, position) = last_entry.unwrap_or((0, cursor.positions[0].version.into()));
                let token = Token::new(cursor.collection, shard, position);
                return Ok((name.to_owned(), vec![token]));
            }
            Err(error) if error.is_transient() => return Err(error),
            // An API key's shared tenants have no feed. Any other refusal recurs in the scroll.
            Err(_) => {}
        }
    }
    let name = resolve_alias(client, name).await?;
    let token = fetch_initial_token(client, &name).await?;
    Ok((name, Vec::from_iter(token)))
}

async fn list_tenants(
    client: &Client,
    name: &str,
    selected_tenants: Vec<String>,
) -> raftsearch_client::Result<Vec<String>> {
    if !selected_tenants.is_empty() {
        return Ok(Vec::from_iter(BTreeSet::from_iter(selected_tenants)));
    }
    if !client.get_collection(name).await?.settings.multi_tenant {
        return Ok(vec![String::new()]);
    }
    let tenants = client.open_collection(name).list_tenants().await?;
    Ok(tenants.into_iter().map(|(tenant, _)| tenant).collect())
}

/// One bulk line for each document of a page, and where the next page starts.
struct Page {
    lines: Vec<u8>,
    document_count: usize,
    cursor: Option<String>,
    duration: Duration,
}

impl Export {
    /// Writes one bulk line for each document, in order of tenant and id.
    async fn write_documents(&self, output: &mut impl Write) -> Result<()> {
        for tenants in self.tenants.chunks(CONCURRENT_TENANTS) {
            let first_pages = tenants.iter().map(|tenant| self.fetch_page(tenant, FIRST_PAGE_DOCUMENTS, None));
            for (tenant, page) in tenants.iter().zip(join_all(first_pages).await) {
                self.write_tenant(tenant, page?, output).await?;
            }
        }
        Ok(output.flush()?)
    }

    async fn write_tenant(&self, tenant: &str, mut page: Page, output: &mut impl Write) -> Result<()> {
        loop {
            output.write_all(&page.lines)?;
            self.progress_bar.inc(page.document_count as u64);
            let Some(cursor) = page.cursor else { return Ok(()) };
            let byte_count = page.lines.len() as f64 * TARGET_PAGE_DURATION.div_duration_f64(page.duration);
            let byte_count = (byte_count as usize).clamp(MIN_PAGE_BYTES, TARGET_PAGE_BYTES);
            let limit = (page.document_count * byte_count / page.lines.len().max(1)).clamp(1, MAX_RESULT_WINDOW);
            page = self.fetch_page(tenant, limit, Some(&cursor)).await?;
        }
    }

    async fn fetch_page(&self, tenant: &str, mut limit: usize, cursor: Option<&str>) -> Result<Page> {
        let selection = SearchRequest { tenant: tenant.to_owned(), ..self.selection.clone() };
        let start = Instant::now();
        let page = loop {
            let scroll = self.collection.scroll(selection.clone(), limit, cursor);
            // The client would repeat a page that a slow link cannot deliver at the same size.
            let Ok(result) =
                tokio::time::timeout(if limit > 1 { PAGE_SHRINK_TIMEOUT } else { Duration::MAX }, scroll).await
            else {
                limit = limit.div_ceil(8);
                continue;
            };
            match result {
                Err(error) if error.get_code() == Some(ErrorCode::TooLarge) && limit > 1 => limit = limit.div_ceil(8),
                Err(error) if error.get_code() == Some(ErrorCode::InvalidToken) => {
                    bail!(COLLECTION_CHANGED)
                }
                page => break page?,
            }
        };
        let (mut lines, document_count) = (Vec::new(), page.documents.len());
        for document in page.documents {
            let operation = Operation { key: document.key, change: Change::Put(document.content), if_version: None };
            json::encode_file_line(&operation, self.vector_encoding, &mut lines);
        }
        Ok(Page { lines, document_count, cursor: page.cursor, duration: start.elapsed() })
    }
}
