//! Reading a node's credentials.

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use raftsearch_runtime::system::{TlsNetwork, create_crypto_provider};
use rustls::pki_types::pem::{Error as PemError, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{RootCertStore, ServerConfig};
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

use crate::{
    ADMIN_KEY_FILE, AUTHORITY_FILE, HTTP_FILES, KeyPairFiles, NEXT_ADMIN_KEY_FILE, NODE_DIRECTORY, PEER_FILES,
};

/// A shorter admin key could be guessed.
const MIN_ADMIN_KEY_LENGTH: usize = 16;

/// The directory of a node's credentials. Each part is read when it is loaded.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub(crate) directory: PathBuf,
}

impl Credentials {
    /// `directory` is the one that [`crate::create_credentials`] wrote, or a copy of its `node` subdirectory.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        let directory = directory.into();
        let node_directory = directory.join(NODE_DIRECTORY);
        Self { directory: if node_directory.is_dir() { node_directory } else { directory } }
    }

    /// Returns the network that connects this node to the peers of its cluster, and to nobody else.
    pub fn load_peer_network(&self) -> Result<TlsNetwork> {
        let (chain, key) = self.read_key_pair(&PEER_FILES)?;
        TlsNetwork::new(self.load_authorities()?, chain, key).with_context(|| self.describe_unusable(&PEER_FILES))
    }

    /// Returns the TLS settings of the HTTP server.
    pub fn load_http_config(&self) -> Result<ServerConfig> {
        let (chain, key) = self.read_key_pair(&HTTP_FILES)?;
        ServerConfig::builder_with_provider(create_crypto_provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .with_context(|| self.describe_unusable(&HTTP_FILES))
    }

    /// Returns the certificates that peers and clients trust.
    pub fn load_authorities(&self) -> Result<RootCertStore> {
        let mut authorities = RootCertStore::empty();
        for certificate in self.read_certificates(AUTHORITY_FILE)? {
            let path = self.directory.join(AUTHORITY_FILE);
            authorities.add(certificate).with_context(|| format!("{} has an invalid certificate", path.display()))?;
        }
        Ok(authorities)
    }

    /// Returns the API key that may do everything.
    pub fn load_admin_key(&self) -> Result<String> {
        self.read_admin_key(ADMIN_KEY_FILE)
    }

    /// Returns the successor of the admin key, if a rotation has begun.
    pub fn load_next_admin_key(&self) -> Result<Option<String>> {
        // The file counts as absent only in a directory that has the current key.
        let exists = std::fs::metadata(self.directory.join(ADMIN_KEY_FILE))
            .and_then(|_| self.directory.join(NEXT_ADMIN_KEY_FILE).try_exists())
            .with_context(|| format!("cannot read {}", self.directory.join(ADMIN_KEY_FILE).display()))?;
        exists.then(|| self.read_admin_key(NEXT_ADMIN_KEY_FILE)).transpose()
    }

    fn read_admin_key(&self, name: &str) -> Result<String> {
        let key = self.read_text(name)?.trim().to_owned();
        ensure!(
            key.len() >= MIN_ADMIN_KEY_LENGTH && key.bytes().all(|byte| byte.is_ascii_graphic()),
            "{} must hold one key of at least {MIN_ADMIN_KEY_LENGTH} printable ASCII characters",
            self.directory.join(name).display(),
        );
        Ok(key)
    }

    /// Returns the name of each certificate file, and the Unix time in seconds at which its first certificate expires.
    pub fn list_expiry_times(&self) -> Result<Vec<(&'static str, i64)>> {
        let read_expiry = |name| {
            self.inspect_certificate(name, |certificate| Ok((name, certificate.validity().not_after.timestamp())))
        };
        [AUTHORITY_FILE, PEER_FILES.certificate, HTTP_FILES.certificate].into_iter().map(read_expiry).collect()
    }

    /// Returns the DNS names and IP addresses of the HTTP certificate.
    pub(crate) fn list_http_hosts(&self) -> Result<Vec<String>> {
        let format_host = |name: &GeneralName| match *name {
            GeneralName::DNSName(name) => Some(name.to_owned()),
            GeneralName::IPAddress(bytes) => {
                let address = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
                Some(address.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
            }
            _ => None,
        };
        self.inspect_certificate(HTTP_FILES.certificate, |certificate| {
            let extension = certificate.subject_alternative_name()?;
            Ok(extension.iter().flat_map(|extension| &extension.value.general_names).filter_map(format_host).collect())
        })
    }

    fn inspect_certificate<T>(&self, name: &str, inspect: impl FnOnce(X509Certificate) -> Result<T>) -> Result<T> {
        let certificates = self.read_certificates(name)?;
        let parse = || inspect(X509Certificate::from_der(&certificates[0])?.1);
        parse().with_context(|| format!("{} has an invalid certificate", self.directory.join(name).display()))
    }

    fn read_key_pair(&self, files: &KeyPairFiles) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        // The parser's error may quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(self.read_text(files.key)?.as_bytes()).map_err(|_| {
            anyhow!("{} has no unencrypted private key in PEM form", self.directory.join(files.key).display())
        })?;
        Ok((self.read_certificates(files.certificate)?, key))
    }

    fn read_certificates(&self, name: &str) -> Result<Vec<CertificateDer<'static>>> {
        let certificates: Result<Vec<_>, PemError> =
            CertificateDer::pem_slice_iter(self.read_text(name)?.as_bytes()).collect();
        let certificates = certificates.ok().filter(|certificates| !certificates.is_empty());
        certificates.with_context(|| format!("{} has no certificate in PEM form", self.directory.join(name).display()))
    }

    fn read_text(&self, name: &str) -> Result<String> {
        let path = self.directory.join(name);
        let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(text.trim_start_matches('\u{feff}').to_owned())
    }

    fn describe_unusable(&self, files: &KeyPairFiles) -> String {
        format!("cannot use {} with {} in {}", files.certificate, files.key, self.directory.display())
    }
}
