//! `raftsearch export`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::write::GzEncoder;
use futures::future::join_all;
use indicatif::{ProgressBar, ProgressStyle};
use raftsearch_client::{Client, Collection};
use raftsearch_model::limits::MAX_RESULT_WINDOW;
use raftsearch_model::{Change, ErrorCode, Operation, SearchRequest, json};

use crate::connection::ConnectionArguments;

const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const PAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// A tenant's first page is small, because the size of its documents is still unknown.
const FIRST_PAGE_DOCUMENTS: usize = 50;
/// Most tenants fit one page, so the first pages of several are fetched at once.
const CONCURRENT_TENANTS: usize = 16;
const TARGET_PAGE_BYTES: usize = 16 << 20;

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
    #[command(flatten)]
    connection: ConnectionArguments,
}

struct Export {
    collection: Collection,
    selection: SearchRequest,
    /// The empty string stands for a collection without tenants.
    tenants: Vec<String>,
    progress_bar: ProgressBar,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let filter = arguments.filter.as_deref().map(json::decode_filter).transpose()?;
    let tenants = list_tenants(&arguments.connection.create_client(Duration::ZERO)?, &arguments).await?;
    let export = Export {
        collection: arguments.connection.create_client(RETRY_TIMEOUT)?.open_collection(&arguments.collection),
        selection: SearchRequest { filter, include_vector: true, timeout: PAGE_TIMEOUT, ..SearchRequest::default() },
        tenants,
        progress_bar: ProgressBar::no_length()
            .with_style(ProgressStyle::with_template("{human_pos} documents, {per_sec}")?),
    };
    let path = &arguments.file;
    if path == "-" {
        export.write_documents(&mut io::stdout()).await?;
    } else if fs::metadata(path).is_ok_and(|metadata| !metadata.is_file()) {
        // A pipe or a device must not be replaced by a file.
        export
            .write_documents(&mut File::create(path).with_context(|| format!("cannot open {}", path.display()))?)
            .await?;
    } else {
        // The file appears only when it is complete, so a failed export neither passes for one nor destroys an older one.
        let directory = std::path::absolute(path)?.with_file_name("");
        let mut file = tempfile::Builder::new().prefix(".partial-export-").tempfile_in(&directory)?;
        if path.extension().is_some_and(|extension| extension == "gz") {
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
    eprintln!("{} documents exported in {:.1?}", export.progress_bar.position(), export.progress_bar.elapsed());
    Ok(())
}

async fn list_tenants(client: &Client, arguments: &Arguments) -> Result<Vec<String>> {
    if !arguments.tenants.is_empty() {
        return Ok(arguments.tenants.clone());
    }
    if !client.get_collection(&arguments.collection).await?.settings.multi_tenant {
        return Ok(vec![String::new()]);
    }
    let tenants = client.open_collection(&arguments.collection).list_tenants().await?;
    Ok(tenants.into_iter().map(|(tenant, _)| tenant).collect())
}

/// One bulk line for each document of a page, and where the next page starts.
struct Page {
    lines: Vec<u8>,
    document_count: usize,
    cursor: Option<String>,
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
            let limit = (page.document_count * TARGET_PAGE_BYTES / page.lines.len().max(1)).clamp(1, MAX_RESULT_WINDOW);
            page = self.fetch_page(tenant, limit, Some(&cursor)).await?;
        }
    }

    async fn fetch_page(&self, tenant: &str, mut limit: usize, cursor: Option<&str>) -> Result<Page> {
        let selection = SearchRequest { tenant: tenant.to_owned(), ..self.selection.clone() };
        let page = loop {
            match self.collection.scroll(selection.clone(), limit, cursor).await {
                Err(error) if error.get_code() == Some(ErrorCode::TooLarge) && limit > 1 => limit = limit.div_ceil(8),
                page => break page?,
            }
        };
        let (mut lines, document_count) = (Vec::new(), page.documents.len());
        for document in page.documents {
            let operation = Operation { key: document.key, change: Change::Put(document.content), if_version: None };
            json::encode_bulk_line(&operation, &mut lines);
        }
        Ok(Page { lines, document_count, cursor: page.cursor })
    }
}
