//! Follows the files of the admin keys, so that a rotation needs no restart.

use std::time::Duration;

use raftsearch_credentials::Credentials;
use raftsearch_runtime::{Pool, Runtime};
use raftsearch_server::AdminKeys;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps `keys` equal to the files of `credentials`. A file that is unreadable or invalid, as during a copy, leaves its
/// key as it was.
pub async fn reload_admin_keys(
    runtime: Runtime,
    credentials: Credentials,
    keys: AdminKeys,
    mut secrets: [Option<String>; 2],
) {
    let mut was_valid = [true; 2];
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let credentials = credentials.clone();
        // The next key is read first, so that it is not missed while its file replaces that of the current key.
        let load = move || [credentials.load_next_admin_key(), credentials.load_admin_key().map(Some)];
        // The threads of `Pool::Disk` would hang with the data directory's disk.
        let results = runtime.run_blocking(Pool::Encoding, load).await;
        let previous_secrets = secrets.clone();
        for ((secret, was_valid), result) in secrets.iter_mut().zip(&mut was_valid).zip(results) {
            let is_reported = !std::mem::replace(was_valid, result.is_ok());
            match result {
                Ok(loaded) => *secret = loaded,
                Err(_) if is_reported => {}
                Err(error) => tracing::warn!("an admin key stays as it was: {error:#}"),
            }
        }
        if secrets != previous_secrets {
            keys.replace_secrets(secrets.iter().flatten());
            tracing::info!(has_next_key = secrets[0].is_some(), "the admin keys have changed");
        }
    }
}
