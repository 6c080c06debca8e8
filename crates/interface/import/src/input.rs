//! A file or pipe that can be read more than once.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result};
use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};
use flate2::read::MultiGzDecoder;
use indicatif::{ProgressBar, ProgressStyle};

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
const BUFFER_BYTES: usize = 256 << 10;

/// The decompressed input, in UTF-8 and without a byte order mark.
pub type TextReader<'a> = BufReader<Box<dyn Read + 'a>>;

pub struct Input {
    /// A regular input file, or else a temporary copy of the bytes that were read from `pipe`.
    file: File,
    pipe: Option<Box<dyn Read + Send>>,
    /// Whether the bytes of `pipe` are no longer copied.
    is_last_pass: bool,
    /// The first error of a read. Bytes may have been lost with it, so every later read fails too.
    failure: Option<String>,
    encoding: Option<&'static Encoding>,
    pub progress_bar: ProgressBar,
}

impl Input {
    pub fn open(path: &Path, encoding: Option<&'static Encoding>) -> Result<Self> {
        let pipe: Box<dyn Read + Send> = if path == "-" {
            Box::new(io::stdin())
        } else {
            let file = File::open(path)?;
            let metadata = file.metadata()?;
            if metadata.is_file() {
                let style = ProgressStyle::with_template("{wide_bar} {percent}% {bytes_per_sec}, {eta} left, {msg}")?;
                let progress_bar = ProgressBar::new(metadata.len()).with_style(style).with_message("checking columns");
                return Ok(Self { file, pipe: None, is_last_pass: false, failure: None, encoding, progress_bar });
            }
            Box::new(file)
        };
        let file = tempfile::tempfile().context("cannot create a temporary file")?;
        Ok(Self {
            file,
            pipe: Some(pipe),
            is_last_pass: false,
            failure: None,
            encoding,
            progress_bar: ProgressBar::new_spinner(),
        })
    }

    pub fn starts_with(&mut self, magic: &[u8]) -> io::Result<bool> {
        self.rewind()?;
        Ok(read_prefix(self, magic.len())? == magic)
    }

    /// Returns the start of the text, which shows its format and header.
    pub fn read_text_prefix(&mut self) -> io::Result<Vec<u8>> {
        read_prefix(self.open_text(false)?, BUFFER_BYTES)
    }

    /// Reads the text from its start. After a call with `is_last_pass`, the input cannot be read again.
    pub fn open_text(&mut self, is_last_pass: bool) -> io::Result<TextReader<'_>> {
        let is_gzipped = self.starts_with(GZIP_MAGIC)?;
        self.rewind()?;
        self.is_last_pass = is_last_pass;
        let decoder = Some(self.encoding.unwrap_or(UTF_8).new_decoder());
        let bytes: Box<dyn Read> = if is_gzipped { Box::new(MultiGzDecoder::new(self)) } else { Box::new(self) };
        let bytes = BufReader::with_capacity(BUFFER_BYTES, bytes);
        Ok(BufReader::with_capacity(BUFFER_BYTES, Box::new(DecodingReader { bytes, decoder })))
    }

    /// Returns the whole input as a file that allows random access.
    pub fn open_seekable_file(&mut self) -> io::Result<File> {
        if self.pipe.is_some() {
            io::copy(self, &mut io::sink())?;
        }
        self.file.try_clone()
    }

    fn rewind(&mut self) -> io::Result<()> {
        self.progress_bar.set_position(0);
        self.progress_bar.reset_eta();
        self.file.rewind()
    }

    fn read_and_copy(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut length = self.file.read(buffer)?;
        if let Some(pipe) = self.pipe.as_mut().filter(|_| length == 0) {
            length = pipe.read(buffer)?;
            if !self.is_last_pass {
                let describe_error = |error| io::Error::other(format!("cannot copy it to a file in $TMPDIR: {error}"));
                self.file.write_all(&buffer[..length]).map_err(describe_error)?;
            }
        }
        self.progress_bar.inc(length as u64);
        Ok(length)
    }
}

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(message) = &self.failure {
            return Err(io::Error::other(message.clone()));
        }
        self.read_and_copy(buffer).inspect_err(|error| {
            self.failure = (error.kind() != io::ErrorKind::Interrupted).then(|| error.to_string());
        })
    }
}

/// Decodes to UTF-8. A malformed sequence becomes a byte that is invalid there too, so that its row is rejected.
struct DecodingReader<R> {
    bytes: R,
    /// `None` after the end of the input.
    decoder: Option<Decoder>,
}

impl<R: BufRead> Read for DecodingReader<R> {
    /// `buffer` is that of a [`TextReader`], so it has room for several characters.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(decoder) = &mut self.decoder {
            let (input, capacity) = (self.bytes.fill_buf()?, buffer.len() - 1);
            let is_last = input.is_empty();
            let (result, read_count, length) =
                decoder.decode_to_utf8_without_replacement(input, &mut buffer[..capacity], is_last);
            self.bytes.consume(read_count);
            match result {
                DecoderResult::Malformed(..) => {
                    buffer[length] = 0xff;
                    return Ok(length + 1);
                }
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                _ => {}
            }
            if length > 0 {
                return Ok(length);
            }
        }
        Ok(0)
    }
}

fn read_prefix(reader: impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut prefix = Vec::new();
    reader.take(length as u64).read_to_end(&mut prefix)?;
    Ok(prefix)
}
