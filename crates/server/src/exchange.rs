//! Reads the small, ordinary requests of a connection and writes their responses, without hyper's state machine.
//!
//! That machine passes each body through a channel and is polled several times per request, which costs more than the
//! JSON of a search does. This module uses the same parser, and accepts only requests whose framing is beyond doubt and
//! that arrive promptly. At the first other one, hyper takes over the connection with all unconsumed bytes, so every
//! limit, timeout and protocol error is handled in one place. See `journal/http-and-json.md`.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use axum::http::header::{CONNECTION, CONTENT_LENGTH, EXPECT, TRANSFER_ENCODING, UPGRADE};
use axum::http::{HeaderName, HeaderValue, Method, Request};
use axum::response::Response;
use bytes::{Buf, BytesMut};
use http_body_util::{BodyExt, Full};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};

/// The largest request, with its headers.
const MAX_REQUEST_BYTES: usize = 48 << 10;
const MAX_HEADER_COUNT: usize = 32;
/// How long the rest of a request is waited for.
const COMPLETION_TIMEOUT: Duration = Duration::from_millis(250);
const READ_BYTES: usize = 8 << 10;
const RESPONSE_HEAD_BYTES: usize = 256;
const DATE_BYTES: usize = "Thu, 01 Jan 1970 00:00:00 GMT".len();

pub(crate) type SimpleRequest = Request<Full<bytes::Bytes>>;

/// Returns the next request, or `None` if `buffer` and the rest of `stream` are left to hyper.
pub(crate) async fn read_request(
    stream: &mut (impl AsyncRead + Unpin),
    buffer: &mut BytesMut,
) -> io::Result<Option<SimpleRequest>> {
    let mut deadline = None;
    loop {
        let read_count = if buffer.is_empty() {
            read_more(stream, buffer).await?
        } else {
            match take_request(buffer) {
                Some(httparse::Status::Partial) if buffer.len() < MAX_REQUEST_BYTES => {}
                Some(httparse::Status::Complete(request)) => return Ok(Some(request)),
                _ => return Ok(None),
            }
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + COMPLETION_TIMEOUT);
            timeout_at(deadline, read_more(stream, buffer)).await.unwrap_or(Ok(0))?
        };
        if read_count == 0 {
            return Ok(None);
        }
    }
}

/// An idle connection holds no buffer, and a request arrives in memory that the thread has just used.
async fn read_more(stream: &mut (impl AsyncRead + Unpin), buffer: &mut BytesMut) -> io::Result<usize> {
    poll_fn(|context| {
        buffer.reserve(READ_BYTES);
        let result = pin!(stream.read_buf(buffer)).poll(context);
        if buffer.is_empty() {
            *buffer = BytesMut::new();
        }
        result
    })
    .await
}

/// Removes the first request from `buffer` if it is complete. Returns `None` if it is malformed or not simple.
fn take_request(buffer: &mut BytesMut) -> Option<httparse::Status<SimpleRequest>> {
    let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADER_COUNT];
    let mut head = httparse::Request::new(&mut []);
    let httparse::Status::Complete(head_bytes) = head.parse_with_uninit_headers(buffer, &mut headers).ok()? else {
        return Some(httparse::Status::Partial);
    };
    let (method, path) = (Method::from_bytes(head.method?.as_bytes()).ok()?, head.path?);
    let mut request = Request::new(Full::default());
    *request.uri_mut() = path.parse().ok()?;
    if head.version != Some(1) || !path.starts_with('/') || !is_short_operation(&method, request.uri().path()) {
        return None;
    }
    *request.method_mut() = method;
    let mut body_bytes = None;
    for header in head.headers.iter() {
        let name = HeaderName::from_bytes(header.name.as_bytes()).ok()?;
        match name {
            CONTENT_LENGTH if body_bytes.is_none() && header.value.iter().all(u8::is_ascii_digit) => {
                body_bytes = Some(str::from_utf8(header.value).ok()?.parse::<u16>().ok()?);
            }
            CONNECTION if header.value.eq_ignore_ascii_case(b"keep-alive") => {}
            CONTENT_LENGTH | CONNECTION | TRANSFER_ENCODING | EXPECT | UPGRADE => return None,
            _ => _ = request.headers_mut().append(name, HeaderValue::from_bytes(header.value).ok()?),
        }
    }
    let end = head_bytes + usize::from(body_bytes.unwrap_or(0));
    if end > buffer.len() {
        return (end <= MAX_REQUEST_BYTES).then_some(httparse::Status::Partial);
    }
    let bytes = if end == buffer.len() { std::mem::take(buffer) } else { buffer.split_to(end) };
    *request.body_mut() = Full::new(bytes.freeze().split_off(head_bytes));
    Some(httparse::Status::Complete(request))
}

/// Other operations may be long, and hyper cancels them when their client disconnects.
fn is_short_operation(method: &Method, path: &str) -> bool {
    match *method {
        Method::GET => path == "/ready" || path == "/health" || path.contains("/documents/"),
        Method::POST => path.ends_with("/search"),
        Method::PUT | Method::PATCH | Method::DELETE => path.contains("/documents/"),
        _ => false,
    }
}

/// Sends `response` with one system call if the socket has room for it.
pub(crate) async fn write_response(stream: &mut (impl AsyncWrite + Unpin), response: Response) -> io::Result<()> {
    let (parts, body) = response.into_parts();
    let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
    let mut head = Vec::with_capacity(RESPONSE_HEAD_BYTES);
    let mut append = |pieces: &[&[u8]]| pieces.iter().for_each(|piece| head.extend_from_slice(piece));
    let reason = parts.status.canonical_reason().unwrap_or_default();
    append(&[b"HTTP/1.1 ", parts.status.as_str().as_bytes(), b" ", reason.as_bytes(), b"\r\n"]);
    for (name, value) in parts.headers.iter().filter(|(name, _)| **name != CONTENT_LENGTH) {
        append(&[name.as_ref(), b": ", value.as_bytes(), b"\r\n"]);
    }
    append(&[b"content-length: ", itoa::Buffer::new().format(body.len()).as_bytes(), b"\r\n"]);
    append(&[b"date: ", &format_date(), b"\r\n\r\n"]);
    drop(parts);
    stream.write_all_buf(&mut Buf::chain(head.as_slice(), body)).await?;
    stream.flush().await
}

fn format_date() -> [u8; DATE_BYTES] {
    thread_local!(static LAST_DATE: Cell<(u64, [u8; DATE_BYTES])> = const { Cell::new((u64::MAX, [0; DATE_BYTES])) });
    let second = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let (last_second, mut text) = LAST_DATE.get();
    if second != last_second {
        let date = httpdate::HttpDate::from(SystemTime::UNIX_EPOCH + Duration::from_secs(second));
        write!(text.as_mut_slice(), "{date}").expect("an HTTP date has a fixed length");
        LAST_DATE.set((second, text));
    }
    text
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;

    use super::*;

    const SEARCH: &str = "POST /v1/collections/a/search HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{}";

    #[tokio::test]
    async fn pipelined_requests_are_read_however_they_are_split() {
        let input = format!("{SEARCH}DELETE /c/documents/1?tenant=a HTTP/1.1\r\nConnection: Keep-Alive\r\n\r\nPOST /x");
        for offset in 0..input.len() {
            let (first, second) = input.as_bytes().split_at(offset);
            let (mut stream, mut buffer) = (AsyncReadExt::chain(first, second), BytesMut::new());
            let (search, body) = read_request(&mut stream, &mut buffer).await.unwrap().unwrap().into_parts();
            assert_eq!((search.method, search.headers["host"].as_bytes()), (Method::POST, &b"a"[..]));
            assert_eq!(body.collect().await.unwrap().to_bytes(), "{}");
            let deletion = read_request(&mut stream, &mut buffer).await.unwrap().unwrap();
            assert_eq!(deletion.uri().query(), Some("tenant=a"));
            assert!(read_request(&mut stream, &mut buffer).await.unwrap().is_none());
            assert_eq!(buffer, "POST /x");
        }
    }

    #[tokio::test]
    async fn unusual_or_stalled_request_is_left_unconsumed() {
        let long_header = format!("X: {}\r\nHost", "a".repeat(2 * MAX_REQUEST_BYTES));
        let many_headers = "X: a\r\n".repeat(MAX_HEADER_COUNT) + "Host";
        for (part, replacement) in [
            ("HTTP/1.1", "HTTP/1.0"),
            ("POST", "HEAD"),
            ("search", "bulk"),
            ("/v1", "http://a/v1"),
            (": 2", ": +2"),
            (": 2", ": 2, 2"),
            (": 2", ":"),
            (": 2", ": 3"),
            (": 2", ": 65538"),
            (": 2", " : 2"),
            ("Host: a", "Content-Length: 2"),
            ("Host: a", "Transfer-Encoding: chunked"),
            ("Host: a", "Connection: close"),
            ("Host: a", "Expect: 100-continue"),
            ("Host", &long_header),
            ("Host", &many_headers),
        ] {
            let input = SEARCH.replace(part, replacement);
            let ((mut client, mut server), mut buffer) = (tokio::io::duplex(input.len()), BytesMut::new());
            client.write_all(input.as_bytes()).await.unwrap();
            assert!(read_request(&mut server, &mut buffer).await.unwrap().is_none(), "{replacement:.40}");
            drop(client);
            while server.read_buf(&mut buffer).await.unwrap() > 0 {}
            assert_eq!(buffer, input);
        }
    }

    #[tokio::test]
    async fn response_has_one_length_and_a_date() {
        let mut output = Vec::new();
        write_response(&mut output, ([(CONTENT_LENGTH, "2")], "{}").into_response()).await.unwrap();
        let (start, rest) = str::from_utf8(&output).unwrap().split_once("date: ").unwrap();
        assert_eq!(start, "HTTP/1.1 200 OK\r\ncontent-type: text/plain; charset=utf-8\r\ncontent-length: 2\r\n");
        assert!(httpdate::parse_http_date(rest.strip_suffix("\r\n\r\n{}").unwrap()).is_ok());
    }
}
