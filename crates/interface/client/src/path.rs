//! Keeps an id, a tenant or a name from turning a request into another route's.

use percent_encoding::percent_decode_str;

use crate::{ClientError, Result};

/// Returns whether `value` stays one path segment behind a proxy that decodes a path, even twice, and then merges its
/// slashes, removes its dot segments, or ends it at a delimiter. Any other id or tenant is sent in a body.
pub(crate) fn is_path_safe(value: &str) -> bool {
    let is_delimiter = |character: char| character.is_ascii_control() || "/\\%#?; ".contains(character);
    !value.is_empty() && !value.starts_with('.') && !value.contains(is_delimiter)
}

/// Fails unless every segment of the path of `target` is safe.
pub(crate) fn check_target(target: &str) -> Result<()> {
    let mut segments = split_path(target).map(|segment| percent_decode_str(segment).decode_utf8_lossy());
    segments.find(|segment| !is_path_safe(segment)).map_or(Ok(()), |name| {
        let message = format!("the name \"{name:.64}\" must not be empty, start with . or contain spaces or /\\%#?;");
        Err(ClientError::InvalidArgument(message))
    })
}

fn split_path(target: &str) -> impl DoubleEndedIterator<Item = &str> {
    target.split_once('?').map_or(target, |(path, _)| path)[1..].split('/')
}
