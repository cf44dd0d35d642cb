//! The flags that select a cluster and an identity, and sessions that last for one command.

use std::env;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use kenvat_client::{Client, ClientOptions, Operator, Profile, Reference, Token};
use kenvat_local_cluster::ADMIN_PROFILE_PATH;
use kenvat_server::Address;

use crate::known_nodes;

/// Relative to the directory of `kenvat dev`.
pub const DEVELOPER_PROFILE_PATH: &str = "profile.toml";
const OPERATOR_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Several nodes of a profile may be on the small side of a partition. A worker's timeout lasts for this many attempts.
const OPERATOR_GATEWAY_COUNT: usize = 6;
/// Ends the session of a killed command. An idle client makes a request once a day.
const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(2 * 24 * 3600);
const SESSION_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Selects which of the profiles of `kenvat dev` is the default.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Authority {
    Account,
    Administrator,
}

#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArguments {
    /// File with the cluster's addresses, its certificate authority and a token [default: that of `kenvat dev`]
    #[arg(long, global = true, env = "KENVAT_PROFILE", value_name = "FILE")]
    pub profile: Option<PathBuf>,
    /// Nodes to connect to, instead of the profile's
    #[arg(long, global = true, value_delimiter = ',', value_name = "HOST[:PORT]")]
    pub cluster: Vec<Address>,
    /// Token to use, instead of the profile's
    #[arg(long, global = true, env = "KENVAT_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Give up after this many seconds [default: 30 to open a session, then no limit]
    #[arg(long, global = true, value_name = "SECONDS")]
    pub timeout_s: Option<u32>,
}

impl ConnectionArguments {
    pub fn find_profile_path(&self, authority: Authority) -> Result<PathBuf> {
        self.profile.clone().map_or_else(|| find_default_profile(authority), Ok)
    }

    /// Returns the profile with the overrides applied, and its token.
    pub fn load_profile(&self, authority: Authority) -> Result<(Profile, Token)> {
        let path = self.find_profile_path(authority)?;
        let mut profile = Profile::load(&path)?;
        if !self.cluster.is_empty() {
            profile.addresses = self.cluster.iter().map(Address::to_string).collect();
        }
        let token = self.token.as_deref().map(str::parse).transpose()?.or(profile.token);
        let token = token.with_context(|| format!("profile {} has no token; set --token", path.display()))?;
        Ok((profile.with_token(token), token))
    }

    /// An administrator must also reach a cluster that has lost the nodes of its profile.
    fn load_profile_for_connection(&self, authority: Authority) -> Result<(Profile, Token)> {
        let (profile, token) = self.load_profile(authority)?;
        let uses_known_nodes = authority == Authority::Administrator && self.cluster.is_empty();
        Ok((if uses_known_nodes { known_nodes::extend_profile(profile) } else { profile }, token))
    }

    pub fn connect_operator(&self) -> Result<Operator> {
        let (profile, token) = self.load_profile_for_connection(Authority::Administrator)?;
        create_operator(&profile, token)
    }

    /// Runs `body` with the token's target. Closes the session afterwards, since sessions count against a quota.
    pub async fn run_in_session<T>(
        &self,
        authority: Authority,
        body: impl AsyncFnOnce(&Reference) -> Result<T>,
    ) -> Result<T> {
        let (profile, token) = self.load_profile_for_connection(authority)?;
        let client = Client::connect(&profile).await?;
        let open_session = async { Ok(client.open_session_with_timeout(&token, SESSION_IDLE_TIMEOUT).await?) };
        let session = self.limit_duration(open_session, "no session was opened").await?;
        let root = session.root();
        let run_body = async {
            let is_administrator = root.vat().role() == Some(kenvat_protocol::Role::Kernel);
            ensure!(
                is_administrator || authority == Authority::Account,
                "this command needs the administrator token; {}set --profile to the cluster's admin.toml",
                if self.token.is_some() {
                    "omit --token and KENVAT_TOKEN, which override a profile's, and "
                } else {
                    ""
                }
            );
            body(&root).await
        };
        let result = self.limit_duration(run_body, "the outcome of the last call is unknown").await;
        // A session that is not closed expires by itself.
        let _ = tokio::time::timeout(SESSION_CLOSE_TIMEOUT, session.close()).await;
        result
    }

    /// Ends `future` at `--timeout-s` or Ctrl-C, with an error that states the `consequence`.
    pub async fn limit_duration<T>(&self, future: impl Future<Output = Result<T>>, consequence: &str) -> Result<T> {
        let timeout = self.timeout_s.map_or(Duration::MAX, |seconds| Duration::from_secs(seconds.into()));
        tokio::select! {
            biased;
            result = future => result,
            () = tokio::time::sleep(timeout) => Err(anyhow!("timed out after {timeout:?}; {consequence}")),
            _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted; {consequence}")),
        }
    }
}

pub fn create_operator(profile: &Profile, token: Token) -> Result<Operator> {
    let mut options = ClientOptions { request_timeout: OPERATOR_REQUEST_TIMEOUT, ..ClientOptions::default() };
    options.routing.gateway_count = OPERATOR_GATEWAY_COUNT;
    Ok(Operator { client: Client::connect_lazily(profile, options)?, token })
}

/// Returns the directory of `kenvat dev`.
pub fn get_development_directory() -> Result<PathBuf> {
    Ok(get_home_directory()?.join("dev"))
}

/// Returns `$KENVAT_HOME`, by default `~/.kenvat`.
pub fn get_home_directory() -> Result<PathBuf> {
    let home = env::var_os("KENVAT_HOME").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".kenvat")));
    home.context("this user has no home directory; set KENVAT_HOME")
}

fn find_default_profile(authority: Authority) -> Result<PathBuf> {
    let path = get_development_directory()?.join(match authority {
        Authority::Account => DEVELOPER_PROFILE_PATH,
        Authority::Administrator => ADMIN_PROFILE_PATH,
    });
    ensure!(path.exists(), "no cluster is selected; set --profile or KENVAT_PROFILE, or start one with `kenvat dev`");
    Ok(path)
}
