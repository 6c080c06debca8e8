//! Format versions, and the encoding that begins with one.

use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The version of all files, log entries, peer messages and rules of applying an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub enum FormatVersion {
    /// Release 0.1.0. It is the default, because its data names no version in some places.
    #[default]
    V1 = 1,
    /// Release 0.2.0.
    V2 = 2,
    /// Release 0.3.0.
    V3 = 3,
    /// Release 0.4.0.
    V4 = 4,
    /// Release 0.5.0.
    V5 = 5,
    /// Release 0.6.0.
    V6 = 6,
}

impl FormatVersion {
    /// The newest version that this release reads and writes.
    pub const LATEST: Self = Self::V6;
    /// The oldest cluster version at which this release serves clients, and the oldest release that it accepts as a peer.
    /// It still reads the data of every earlier version, and raises such a cluster to this one first.
    pub const OLDEST_SERVED: Self = Self::V5;

    /// Iterates over this version and all later ones, in ascending order.
    pub fn iter_to_latest(self) -> impl Iterator<Item = Self> {
        (u8::from(self)..).map_while(|number| number.try_into().ok())
    }

    /// Returns the version below which a shard at this version has its segments rewritten. Those of version 5 only omit
    /// absent vectors, so the rise to it rewrites no file.
    pub fn get_min_segment_version(self) -> Self {
        self.min(Self::V4)
    }

    /// Fails with a message that names `feature` if this cluster version is below `required`.
    pub fn check_feature(self, required: Self, feature: impl fmt::Display) -> Result<()> {
        if self >= required {
            return Ok(());
        }
        Err(Error::invalid_request(format!(
            "{feature} {VERSION_REFUSAL} {required}, but the cluster is at version {self}; finish the upgrade of \
             all nodes"
        )))
    }
}

const VERSION_REFUSAL: &str = "needs cluster version";

impl Error {
    /// Returns whether [`FormatVersion::check_feature`] has created the error.
    pub fn is_version_refusal(&self) -> bool {
        self.message.contains(VERSION_REFUSAL)
    }
}

impl From<FormatVersion> for u8 {
    fn from(version: FormatVersion) -> Self {
        version as u8
    }
}

impl TryFrom<u8> for FormatVersion {
    type Error = FormatError;

    fn try_from(number: u8) -> Result<Self, FormatError> {
        match number {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            3 => Ok(Self::V3),
            4 => Ok(Self::V4),
            5 => Ok(Self::V5),
            6 => Ok(Self::V6),
            _ => Err(FormatError::UnknownVersion(number)),
        }
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        u8::from(*self).fmt(formatter)
    }
}

/// Why bytes cannot be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// A later release wrote them.
    #[error("the format version is {0}, but this release supports versions 1 to {latest}", latest = FormatVersion::LATEST)]
    UnknownVersion(u8),
    /// They are no value of their version.
    #[error("the encoding is malformed: {0}")]
    Malformed(postcard::Error),
    /// They are no value in the tagged encoding.
    #[error("the tagged encoding is malformed: {0}")]
    MalformedTagged(String),
}

/// Returns the version in the first byte of `bytes`, and the other bytes.
pub fn split_version(bytes: &[u8]) -> Result<(FormatVersion, &[u8]), FormatError> {
    let (number, body) = postcard::take_from_bytes::<u8>(bytes).map_err(FormatError::Malformed)?;
    Ok((number.try_into()?, body))
}

/// Returns `version` as one byte, followed by `value` in `postcard` encoding.
pub fn encode_versioned(version: FormatVersion, value: &impl Serialize) -> Vec<u8> {
    encode_extended(version, value, &())
}

/// Decodes the result of [`encode_versioned`].
pub fn decode_versioned<T: DeserializeOwned>(bytes: &[u8]) -> Result<(FormatVersion, T), FormatError> {
    decode_extended(bytes).map(|(version, value, ())| (version, value))
}

/// Like [`encode_versioned`], but from version 2 on `extension` follows `value`.
pub fn encode_extended(version: FormatVersion, value: &impl Serialize, extension: &impl Serialize) -> Vec<u8> {
    encode_with_extensions(version, value, extension, &())
}

/// Like [`encode_extended`], but from version 3 on `extension_3` follows `extension_2`.
pub fn encode_with_extensions(
    version: FormatVersion,
    value: &impl Serialize,
    extension_2: &impl Serialize,
    extension_3: &impl Serialize,
) -> Vec<u8> {
    match version {
        FormatVersion::V1 => postcard::to_stdvec(&(version, value)),
        FormatVersion::V2 => postcard::to_stdvec(&(version, value, extension_2)),
        FormatVersion::V3 | FormatVersion::V4 | FormatVersion::V5 | FormatVersion::V6 => {
            postcard::to_stdvec(&(version, value, extension_2, extension_3))
        }
    }
    .expect("a versioned value has a known length")
}

/// Decodes the result of [`encode_extended`]. At version 1 the extension has its default value.
pub fn decode_extended<T: DeserializeOwned, E: DeserializeOwned + Default>(
    bytes: &[u8],
) -> Result<(FormatVersion, T, E), FormatError> {
    decode_with_extensions(bytes).map(|(version, value, extension, ())| (version, value, extension))
}

/// Decodes the result of [`encode_with_extensions`]. An extension that the version lacks has its default value.
pub fn decode_with_extensions<T: DeserializeOwned, E2: DeserializeOwned + Default, E3: DeserializeOwned + Default>(
    bytes: &[u8],
) -> Result<(FormatVersion, T, E2, E3), FormatError> {
    let (version, body) = split_version(bytes)?;
    let (value, extension_2, extension_3) = match version {
        FormatVersion::V1 => postcard::from_bytes(body).map(|value| (value, E2::default(), E3::default())),
        FormatVersion::V2 => postcard::from_bytes(body).map(|(value, extension)| (value, extension, E3::default())),
        FormatVersion::V3 | FormatVersion::V4 | FormatVersion::V5 | FormatVersion::V6 => postcard::from_bytes(body),
    }
    .map_err(FormatError::Malformed)?;
    Ok((version, value, extension_2, extension_3))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extension_exists_from_version_2_on() {
        assert_eq!(encode_extended(FormatVersion::V1, &7u8, &9u8), [1, 7]);
        assert_eq!(encode_extended(FormatVersion::V2, &7u8, &9u8), [2, 7, 9]);
        assert_eq!(decode_extended(&[1, 7]), Ok((FormatVersion::V1, 7u8, 0u8)));
        assert_eq!(decode_extended(&[2, 7, 9]), Ok((FormatVersion::V2, 7u8, 9u8)));
        assert_eq!(decode_versioned::<u8>(&[7, 7]), Err(FormatError::UnknownVersion(7)));
    }

    #[test]
    fn second_extension_exists_from_version_3_on() {
        assert_eq!(encode_with_extensions(FormatVersion::V2, &7u8, &9u8, &5u8), [2, 7, 9]);
        assert_eq!(encode_with_extensions(FormatVersion::V3, &7u8, &9u8, &5u8), [3, 7, 9, 5]);
        assert_eq!(decode_with_extensions(&[2, 7, 9]), Ok((FormatVersion::V2, 7u8, 9u8, 0u8)));
        assert_eq!(decode_with_extensions(&[3, 7, 9, 5]), Ok((FormatVersion::V3, 7u8, 9u8, 5u8)));
    }
}
