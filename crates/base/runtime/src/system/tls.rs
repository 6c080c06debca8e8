//! Connections over TLS 1.3 in which both sides prove that they are peers of one cluster.
//!
//! A peer is whoever holds a certificate for [`TlsNetwork::PEER_NAME`] from the cluster's authority. The name is fixed,
//! not the dialed host, because peers may be reached through proxies and may change their addresses.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ContentType, RootCertStore, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::framing::{FramedConnection, Stream};
use super::network::bind_listener;
use super::resolver::connect_socket;
use crate::{BoxFuture, CROWDED_IDLE_TIMEOUT, Connection, Listener, Network};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Further connections wait in the listener's backlog.
const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
/// A record with one byte of application data. Before a handshake, a listener answers it with an alert.
const PING_RECORD: [u8; 6] = [23, 3, 3, 0, 1, 0];

/// Returns the cryptography of every TLS connection of the product.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds quickly with a C compiler alone")]
pub fn create_crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// A [`Network`] with mutual authentication and encryption.
pub struct TlsNetwork {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl TlsNetwork {
    /// The DNS name that every peer's certificate contains.
    pub const PEER_NAME: &str = "peer.raftsearch.invalid";

    /// Trusts the peers whose certificates `authorities` issued, and presents `chain`, whose private key is `key`.
    /// Fails if peers that trust the same authorities would refuse `chain`.
    pub fn new(
        authorities: RootCertStore,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> io::Result<Self> {
        let provider = create_crypto_provider();
        let versions = [&rustls::version::TLS13];
        let authorities = Arc::new(authorities);
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::clone(&authorities), Arc::clone(&provider))
            .build()
            .map_err(io::Error::other)?;
        check_peer_name(&chain)?;
        verifier
            .verify_client_cert(&chain[0], &chain[1..], rustls::pki_types::UnixTime::now())
            .map_err(io::Error::other)?;
        let mut server = ServerConfig::builder_with_provider(Arc::clone(&provider))
            .with_protocol_versions(&versions)
            .and_then(|builder| {
                builder.with_client_cert_verifier(verifier).with_single_cert(chain.clone(), key.clone_key())
            })
            .map_err(io::Error::other)?;
        // All peers have one name, so a client would offer each ticket to the wrong server.
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&versions)
            .and_then(|builder| builder.with_root_certificates(authorities).with_client_auth_cert(chain, key))
            .map_err(io::Error::other)?;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

impl Network for TlsNetwork {
    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let (address, acceptor) = (address.to_owned(), self.acceptor.clone());
        Box::pin(async move {
            let listener = bind_listener(address).await?;
            Ok(Box::new(TlsListener { listener, acceptor, handshakes: FuturesUnordered::new() }) as Box<dyn Listener>)
        })
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Connection>>> {
        let (address, connector) = (address.to_owned(), self.connector.clone());
        Box::pin(async move {
            let socket = connect_socket(&address).await?;
            socket.set_nodelay(true)?;
            let stream = TlsStream::from(connector.connect(get_peer_name(), socket).await?);
            Ok(Box::new(FramedConnection::new(stream)) as Box<dyn Connection>)
        })
    }

    fn ping_listener(&self, address: &str) -> BoxFuture<'static, io::Result<()>> {
        let address = address.to_owned();
        Box::pin(async move {
            let mut socket = connect_socket(&address).await?;
            socket.write_all(&PING_RECORD).await?;
            match ContentType::from(socket.read_u8().await?) {
                ContentType::Alert => Ok(()),
                _ => Err(io::ErrorKind::InvalidData.into()),
            }
        })
    }
}

/// Runs the handshakes concurrently while `accept` is awaited, so that a slow client delays no other.
struct TlsListener {
    listener: TcpListener,
    acceptor: TlsAcceptor,
    handshakes: FuturesUnordered<BoxFuture<'static, io::Result<TlsStream<TcpStream>>>>,
}

impl Listener for TlsListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Connection>>> {
        Box::pin(async move {
            let max_count = MAX_CONCURRENT_HANDSHAKES.min(self.get_max_handshake_count());
            loop {
                tokio::select! {
                    biased;
                    Some(result) = self.handshakes.next() => match result {
                        Ok(stream) => return Ok(Box::new(FramedConnection::new(stream)) as Box<dyn Connection>),
                        Err(error) => tracing::debug!(%error, "an incoming TLS handshake failed"),
                    },
                    accepted = self.listener.accept(), if self.handshakes.len() < max_count => {
                        let is_crowded = self.handshakes.len() >= max_count / 2;
                        let handshake = authenticate_client(self.acceptor.clone(), accepted?.0, is_crowded);
                        self.handshakes.push(Box::pin(handshake));
                    }
                }
            }
        })
    }

    fn get_local_address(&self) -> io::Result<String> {
        self.listener.get_local_address()
    }

    fn get_max_handshake_count(&self) -> usize {
        self.listener.get_max_handshake_count()
    }
}

async fn authenticate_client(
    acceptor: TlsAcceptor,
    socket: TcpStream,
    is_crowded: bool,
) -> io::Result<TlsStream<TcpStream>> {
    socket.set_nodelay(true)?;
    if is_crowded {
        tokio::time::timeout(CROWDED_IDLE_TIMEOUT, socket.peek(&mut [0])).await??;
    }
    let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
    // The authority may also issue client certificates for other purposes.
    check_peer_name(stream.get_ref().1.peer_certificates().unwrap_or_default())?;
    Ok(stream.into())
}

fn check_peer_name(chain: &[CertificateDer<'_>]) -> io::Result<()> {
    let certificate = chain.first().ok_or(rustls::Error::NoCertificatesPresented).and_then(ParsedCertificate::try_from);
    certificate
        .and_then(|certificate| rustls::client::verify_server_name(&certificate, &get_peer_name()))
        .map_err(io::Error::other)
}

fn get_peer_name() -> ServerName<'static> {
    ServerName::try_from(TlsNetwork::PEER_NAME).expect("the constant is a DNS name")
}

impl Stream for TlsStream<TcpStream> {
    type Reader = ReadHalf<Self>;
    type Writer = WriteHalf<Self>;

    fn into_halves(self) -> (Self::Reader, Self::Writer) {
        tokio::io::split(self)
    }

    fn move_to_current_executor(reader: Self::Reader, writer: Self::Writer) -> io::Result<Self> {
        let mut stream = reader.unsplit(writer);
        let socket = stream.get_mut().0;
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(stream)
    }
}
