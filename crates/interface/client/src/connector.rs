//! Opens connections, with TLS where a URL asks for it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};

use crate::tcp::TcpConnector;
use crate::{ClientError, Result};

/// Opens `http` and `https` connections for a `hyper_util` client.
pub type Connector = HttpsConnector<TcpConnector>;

/// Returns the connector of a [`crate::Client`], for programs that schedule their own requests.
pub fn create_connector(uses_tls: bool, ca_file: Option<&Path>, timeout: Option<Duration>) -> Result<Connector> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_connect_timeout(timeout);
    connector.enforce_http(false);
    Ok((TcpConnector(connector), create_tls_config(uses_tls, ca_file)?).into())
}

/// Trusts the authorities in `ca_file`, or else those of the system. Those are read only if `uses_tls`.
fn create_tls_config(uses_tls: bool, ca_file: Option<&Path>) -> Result<ClientConfig> {
    let mut authorities = RootCertStore::empty();
    if let Some(path) = ca_file {
        let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let describe =
            |reason| ClientError::InvalidArgument(format!("cannot use `ca_file` {}: {reason}", path.display()));
        authorities.add_parsable_certificates(certificates.map_err(|error| describe(error.to_string()))?);
        if authorities.is_empty() {
            return Err(describe("it has no PEM certificate".to_owned()));
        }
    } else if uses_tls {
        authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    }
    #[allow(deprecated, reason = "the nodes use the same provider")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    Ok(builder.expect("the provider supports TLS 1.3").with_root_certificates(authorities).with_no_client_auth())
}
