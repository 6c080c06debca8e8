//! The messages of [`crate::services::SPLIT_ADMISSION_SERVICE`], in the encoding of [`crate::encode_control`].

use raftsearch_model::{Error, LogIndex};
use raftsearch_multiraft::GroupId;
use serde::{Deserialize, Serialize};

/// Asks a voter of `parent` for its [`SplitReadiness`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadinessRequest {
    /// The group of the shard to split.
    pub parent: GroupId,
    /// The group of the lower child, or `None` if the split has not begun.
    pub first_group: Option<u64>,
    /// A metadata index at which the split has begun, or 0. A node whose catalog is older prepares the split nevertheless.
    pub metadata_index: LogIndex,
}

/// Whether a node can found the children of a split.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SplitReadiness {
    /// It has the resources. If the split has begun, it has reserved them and finished the slow work.
    Ready,
    /// It has not answered, has not learned of the split, or is still catching up.
    Undecided,
    /// It is doing the slow work.
    Preparing,
    /// It cannot. The error names the node and the cause.
    Refused(Error),
}
