//! Creating and renewing credentials.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use raftsearch_runtime::system::TlsNetwork;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::ServerName;
use time::{Duration, OffsetDateTime};

use crate::{ADMIN_KEY_FILE, AUTHORITY_FILE, Credentials, HTTP_FILES, NODE_DIRECTORY, PEER_FILES};

const AUTHORITY_KEY_FILE: &str = "authority-key.pem";
const LOOPBACK_HOSTS: [&str; 3] = ["localhost", "127.0.0.1", "::1"];
const AUTHORITY_VALIDITY: Duration = Duration::days(30 * 365);
/// An expired peer certificate would stop the cluster, so it outlives any deployment.
const PEER_VALIDITY: Duration = Duration::days(20 * 365);
/// With the backdating, the longest validity that Apple's systems accept for a server.
const HTTP_VALIDITY: Duration = Duration::days(823);
/// Allows for a machine whose clock is behind.
const BACKDATING: Duration = Duration::days(1);
pub(crate) const SECRET_MODE: u32 = 0o600;
const PUBLIC_MODE: u32 = 0o644;

/// Writes a cluster's credentials to `directory`. Clients can reach the nodes under `hosts` and on loopback.
///
/// If `directory` has credentials already, the authority and the admin key are kept and the nodes' certificates are
/// issued again, so old and new files work together. Without `hosts`, those of the last certificate are kept.
///
/// Returns the hosts of the new certificate.
pub fn create_credentials(directory: &Path, hosts: &[String]) -> Result<BTreeSet<String>> {
    for host in hosts {
        let is_valid = ServerName::try_from(host.strip_prefix("*.").unwrap_or(host)).is_ok();
        ensure!(is_valid, "host {host:?} is neither a DNS name nor an IP address; give it without a scheme or port");
    }
    let node_directory = directory.join(NODE_DIRECTORY);
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&node_directory)
        .with_context(|| format!("cannot create {}", node_directory.display()))?;
    let issuer = open_authority(directory, &node_directory.join(AUTHORITY_FILE))?;

    let mut peer = create_parameters("raftsearch peer", vec![TlsNetwork::PEER_NAME.to_owned()], PEER_VALIDITY)?;
    peer.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let mut http_hosts: BTreeSet<_> = hosts.iter().cloned().chain(LOOPBACK_HOSTS.map(str::to_owned)).collect();
    if hosts.is_empty() && node_directory.join(HTTP_FILES.certificate).exists() {
        let previous_hosts = Credentials::new(directory).list_http_hosts();
        http_hosts.extend(previous_hosts.context("cannot keep the previous hosts; give them with --host")?);
    }
    let mut http = create_parameters("raftsearch node", http_hosts.iter().cloned().collect(), HTTP_VALIDITY)?;
    http.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    for (files, mut parameters) in [(PEER_FILES, peer), (HTTP_FILES, http)] {
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        write_file(&node_directory.join(files.key), &key.serialize_pem(), SECRET_MODE)?;
        write_file(&node_directory.join(files.certificate), &parameters.signed_by(&key, &issuer)?.pem(), PUBLIC_MODE)?;
    }

    let admin_key_path = node_directory.join(ADMIN_KEY_FILE);
    if !admin_key_path.exists() {
        crate::admin_key::write_random_key(&admin_key_path)?;
    }
    Ok(http_hosts)
}

/// Loads the authority's key or creates one, and writes its certificate to `certificate_path` if that is missing.
fn open_authority(directory: &Path, certificate_path: &Path) -> Result<Issuer<'static, KeyPair>> {
    let key_path = directory.join(AUTHORITY_KEY_FILE);
    if !key_path.exists() {
        ensure!(
            !certificate_path.exists(),
            "{} exists, but its key {} does not; put the key back to renew these credentials, or use another directory",
            certificate_path.display(),
            key_path.display(),
        );
        write_file(&key_path, &KeyPair::generate()?.serialize_pem(), SECRET_MODE)?;
    }
    let read_key = || anyhow::Ok(KeyPair::from_pem(&fs::read_to_string(&key_path)?)?);
    let key = read_key().with_context(|| format!("cannot read a private key from {}", key_path.display()))?;
    let mut parameters = create_parameters("raftsearch cluster authority", Vec::new(), AUTHORITY_VALIDITY)?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    if !certificate_path.exists() {
        write_file(certificate_path, &parameters.self_signed(&key)?.pem(), PUBLIC_MODE)?;
    }
    Ok(Issuer::new(parameters, key))
}

fn create_parameters(common_name: &str, hosts: Vec<String>, validity: Duration) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    let now = OffsetDateTime::now_utc();
    (parameters.not_before, parameters.not_after) = (now - BACKDATING, now + validity);
    Ok(parameters)
}

/// Replaces the file at `path` atomically. The content is never readable with wider permissions than `mode`.
pub(crate) fn write_file(path: &Path, content: &str, mode: u32) -> Result<()> {
    let temporary_path = path.with_extension(format!("{}.tmp", std::process::id()));
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&temporary_path)?;
        file.write_all(content.as_bytes())?;
        file.sync_all()?;
        rename_durably(&temporary_path, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Renames `source` to `target` within one directory, and syncs that.
pub(crate) fn rename_durably(source: &Path, target: &Path) -> std::io::Result<()> {
    fs::rename(source, target)?;
    fs::File::open(target.with_file_name("."))?.sync_all()
}
