//! The join tokens of a run. They are generated in advance, because its clients must trust all of their authorities.

use std::collections::VecDeque;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use kenvat_client::Profile;
use kenvat_local_cluster::LocalCluster;

pub struct JoinTokens {
    /// The file that a node reads when it starts.
    installed_file: PathBuf,
    /// Transitional and final tokens alternate.
    next_files: VecDeque<PathBuf>,
}

impl JoinTokens {
    /// Generates the tokens for `step_count` rolling restarts, and adds their authorities to `profile`.
    pub fn generate(cluster: &LocalCluster, step_count: usize, profile: &mut Profile) -> Result<Self> {
        let installed_file = cluster.admin_profile_path().with_file_name("join-token");
        let admin_token = profile.token.context("the administrator's profile has no token")?;
        let mut next_files = VecDeque::new();
        while next_files.len() < step_count {
            let join_token = fs::read_to_string(next_files.back().unwrap_or(&installed_file))?.parse()?;
            let output_directory = installed_file.with_file_name(format!("rotation-{:016x}", rand::random::<u64>()));
            let files = kenvat_server::rotate_join_token(
                &join_token,
                admin_token,
                profile.addresses.clone(),
                &output_directory,
            )?;
            profile.ca_certificate += &fs::read_to_string(files.credentials.ca_certificate)?;
            next_files.extend([files.transitional_join_token_file, files.credentials.join_token_file]);
        }
        Ok(Self { installed_file, next_files })
    }

    /// Every node must have started with the installed token.
    pub fn read_request_secret(&self) -> Result<[u8; 32]> {
        let join_token: kenvat_server::JoinToken = fs::read_to_string(&self.installed_file)?.parse()?;
        join_token.derive_request_secrets().next().context("the join token has no secret")
    }

    /// Every node must have started with the previous token.
    pub fn install_next_token(&mut self) -> Result<()> {
        Ok(fs::rename(self.next_files.pop_front().context("all join tokens are used")?, &self.installed_file)?)
    }
}
