//! A cluster's certificates and keys: their creation and their files.
//!
//! [`create_credentials`] writes this directory, whose `node` subdirectory is copied to every node and opened with
//! [`Credentials::new`]:
//!
//! ```text
//! authority-key.pem             signs certificates; no node needs it
//! node/ca.pem                   the authority's certificate, which peers and clients trust
//! node/peer.pem, peer-key.pem   authenticate a node to its peers
//! node/http.pem, http-key.pem   authenticate a node to its clients
//! node/admin-key                the API key that may do everything
//! node/admin-key.next           its successor, during a rotation
//! ```
//!
//! Only the owner can read a file that holds a secret, and no error message contains one.

mod admin_key;
mod create;
mod load;

pub use create::create_credentials;
pub use load::Credentials;

/// The subdirectory that every node needs.
pub const NODE_DIRECTORY: &str = "node";
/// The file of the certificates that peers and clients trust.
pub const AUTHORITY_FILE: &str = "ca.pem";
/// The file of the API key that may do everything.
pub const ADMIN_KEY_FILE: &str = "admin-key";
/// The file of its successor, which nodes accept too.
pub const NEXT_ADMIN_KEY_FILE: &str = "admin-key.next";

/// The file names of a certificate chain and its private key.
struct KeyPairFiles {
    certificate: &'static str,
    key: &'static str,
}

const PEER_FILES: KeyPairFiles = KeyPairFiles { certificate: "peer.pem", key: "peer-key.pem" };
const HTTP_FILES: KeyPairFiles = KeyPairFiles { certificate: "http.pem", key: "http-key.pem" };
