//! Created credentials on real sockets.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use raftsearch_credentials::{Credentials, create_credentials};
use raftsearch_runtime::Network;
use raftsearch_runtime::system::{TlsNetwork, create_crypto_provider, create_runtime};
use rustls::ClientConfig;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

fn create_directory() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    create_credentials(directory.path(), &["*.example.test".to_owned(), "10.0.0.1".to_owned()]).unwrap();
    directory
}

fn load_network(directory: &Path) -> TlsNetwork {
    Credentials::new(directory).load_peer_network().unwrap()
}

/// Returns the address of a server that echoes frames from a dedicated thread.
async fn start_echo_server(network: &TlsNetwork) -> String {
    let mut listener = network.listen("127.0.0.1:0").await.unwrap();
    let address = listener.get_local_address().unwrap();
    tokio::spawn(async move {
        let runtime = create_runtime();
        while let Ok(connection) = listener.accept().await {
            let echo_frames = async move {
                let (mut sender, mut receiver) = connection.split().unwrap();
                while let Ok(frame) = receiver.receive().await {
                    sender.send(&[frame]).await.unwrap();
                }
            };
            runtime.tasks.spawn_dedicated("echo", Box::pin(echo_frames));
        }
    });
    address
}

async fn exchange_frame(network: &dyn Network, address: &str) -> std::io::Result<Bytes> {
    let mut connection = network.connect(address).await?;
    connection.send(&["frame".into()]).await?;
    connection.receive().await
}

/// Returns a client that trusts the cluster but has no certificate.
fn create_anonymous_connector(directory: &Path) -> TlsConnector {
    let builder = ClientConfig::builder_with_provider(create_crypto_provider());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let authorities = Credentials::new(directory).load_authorities().unwrap();
    Arc::new(builder.with_root_certificates(authorities).with_no_client_auth()).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peers_exchange_frames_in_both_directions_at_once_while_another_client_is_silent() {
    let directory = create_directory();
    let network = load_network(directory.path());
    let address = start_echo_server(&network).await;
    let _silent_client = TcpStream::connect(&address).await.unwrap();
    let (mut sender, mut receiver) = network.connect(&address).await.unwrap().split().unwrap();
    let create_frame = |length: usize| Bytes::from_iter((0..length).map(|index| (index % 251) as u8));
    let frames = [0, 1, 16_384, 70_000, 20_000_000, 20_000_001, 5].map(create_frame);
    let sent_frames = frames.clone();
    let writer = tokio::spawn(async move { sender.send(&sent_frames).await.map(|()| sender) });
    for frame in frames {
        assert!(receiver.receive().await.unwrap() == frame, "the frame of {} bytes differs", frame.len());
    }
    writer.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_peers_of_the_same_authority_are_accepted() {
    let (directory, other_directory) = (create_directory(), create_directory());
    let network = load_network(directory.path());
    let address = start_echo_server(&network).await;
    assert!(exchange_frame(&*create_runtime().network, &address).await.is_err());
    assert!(exchange_frame(&load_network(other_directory.path()), &address).await.is_err());

    // The server refuses the other cluster's peer even if that peer trusts the server.
    let read_authority = |directory: &TempDir| fs::read(directory.path().join("node/ca.pem")).unwrap();
    let both_authorities = [read_authority(&directory), read_authority(&other_directory)].concat();
    fs::write(other_directory.path().join("node/ca.pem"), both_authorities).unwrap();
    assert!(exchange_frame(&load_network(other_directory.path()), &address).await.is_err());

    let socket = TcpStream::connect(&address).await.unwrap();
    let name = TlsNetwork::PEER_NAME.try_into().unwrap();
    let mut anonymous = create_anonymous_connector(directory.path()).connect(name, socket).await.unwrap();
    anonymous.write_all(&[1, 0, 0, 0, 7]).await.ok();
    assert!(anonymous.read_u8().await.is_err());

    assert_eq!(exchange_frame(&network, &address).await.unwrap(), "frame");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn renewed_credentials_work_with_the_old_ones() {
    let directory = create_directory();
    let credentials = Credentials::new(directory.path().join("node"));
    let admin_key = credentials.load_admin_key().unwrap();
    let address = start_echo_server(&load_network(directory.path())).await;
    create_credentials(directory.path(), &[]).unwrap();
    assert_eq!(exchange_frame(&load_network(directory.path()), &address).await.unwrap(), "frame");
    assert_eq!(credentials.load_admin_key().unwrap(), admin_key);

    fs::remove_file(directory.path().join("authority-key.pem")).unwrap();
    assert!(create_credentials(directory.path(), &[]).unwrap_err().to_string().contains("authority-key.pem"));
}

#[tokio::test]
async fn http_certificate_names_the_hosts_and_loopback_after_a_renewal_without_hosts() {
    let directory = create_directory();
    let hosts = Vec::from_iter(create_credentials(directory.path(), &[]).unwrap());
    assert_eq!(hosts, ["*.example.test", "10.0.0.1", "127.0.0.1", "::1", "localhost"]);
    let acceptor = TlsAcceptor::from(Arc::new(Credentials::new(directory.path()).load_http_config().unwrap()));
    let connector = create_anonymous_connector(directory.path());
    for (host, expected) in [("a.example.test", true), ("10.0.0.1", true), ("localhost", true), ("other.test", false)] {
        let (client, server) = tokio::io::duplex(64 << 10);
        let (connected, _) = tokio::join!(connector.connect(host.try_into().unwrap(), client), acceptor.accept(server));
        assert_eq!(connected.is_ok(), expected, "{host}");
    }
    let error = create_credentials(directory.path(), &["a.test:7701".to_owned()]).unwrap_err();
    assert!(error.to_string().contains("a.test:7701"));
}

#[test]
fn secrets_are_private_and_wrong_files_are_named() {
    let directory = create_directory();
    for name in ["authority-key.pem", "node/peer-key.pem", "node/http-key.pem", "node/admin-key"] {
        assert_eq!(fs::metadata(directory.path().join(name)).unwrap().permissions().mode() & 0o077, 0, "{name}");
    }
    let node_directory = directory.path().join("node");
    let get_error = || Credentials::new(&node_directory).load_peer_network().err().unwrap().to_string();
    fs::copy(node_directory.join("http-key.pem"), node_directory.join("peer-key.pem")).unwrap();
    assert!(get_error().starts_with("cannot use peer.pem with peer-key.pem"));
    fs::copy(node_directory.join("http.pem"), node_directory.join("peer.pem")).unwrap();
    assert!(get_error().starts_with("cannot use peer.pem with peer-key.pem"));
    fs::write(node_directory.join("peer-key.pem"), "secret").unwrap();
    assert!(get_error().ends_with("peer-key.pem has no unencrypted private key in PEM form"));
}
