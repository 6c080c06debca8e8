//! Creating and rotating the admin key.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use base64::Engine;
use raftsearch_runtime::system::create_crypto_provider;

use crate::create::{SECRET_MODE, rename_durably, write_file};
use crate::{ADMIN_KEY_FILE, Credentials, NEXT_ADMIN_KEY_FILE};

pub(crate) fn write_random_key(path: &Path) -> Result<()> {
    let mut secret = [0; 30];
    let random = create_crypto_provider().secure_random;
    random.fill(&mut secret).map_err(|_| anyhow!("the operating system has no random numbers"))?;
    write_file(path, &format!("rs_{}\n", base64::engine::general_purpose::URL_SAFE_NO_PAD.encode(secret)), SECRET_MODE)
}

impl Credentials {
    /// Creates the next admin key, which nodes accept beside the current one, unless it exists. Returns its path.
    pub fn begin_admin_key_rotation(&self) -> Result<PathBuf> {
        let current_key = self.load_admin_key()?;
        let path = self.directory.join(NEXT_ADMIN_KEY_FILE);
        // A node's directory keeps the next key of a finished rotation.
        if self.load_next_admin_key()?.is_none_or(|next_key| next_key == current_key) {
            write_random_key(&path)?;
        }
        Ok(path)
    }

    /// Replaces the admin key with the next one. Returns its path.
    pub fn finish_admin_key_rotation(&self) -> Result<PathBuf> {
        let [path, next_path] = [ADMIN_KEY_FILE, NEXT_ADMIN_KEY_FILE].map(|name| self.directory.join(name));
        ensure!(
            self.load_next_admin_key()?.is_some(),
            "{} does not exist, so no rotation has begun",
            next_path.display()
        );
        rename_durably(&next_path, &path).with_context(|| format!("cannot replace {}", path.display()))?;
        Ok(path)
    }
}
