//! What `docker login`, `podman login` or `oras login` left behind.
//! It is looked up for each login, so a new one needs no restart.

use std::{io, path::PathBuf, process::Stdio, time::Duration};

use docker_credential::{CredentialRetrievalError, DockerCredential};
use rustix::process::{Pid, Signal, kill_process_group};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
    sync::Semaphore,
    time::timeout,
};

use crate::{
    backend::mount::HOME,
    source::token::{place, variable},
};

/// A locked keyring or a dead metadata server never answers. A whole request gets 30 s.
const HELPER_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_ANSWER_BYTES: u64 = 64 << 10;

const INLINE: &str = "DOCKER_AUTH_CONFIG";
const DOCKER_HUB: &str = "https://index.docker.io/v1/";

static HELPERS: Semaphore = Semaphore::const_new(16);

pub enum LookupError {
    /// It may work next time.
    Silent(String),
    Unusable(String),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct HelperAnswer {
    username: String,
    secret: String,
}

/// Killed when dropped, with all that it has started.
struct HelperProcess(Child);

/// The first login for that repository, and where it was found.
pub async fn look_up(
    registry: &str,
    repository: &str,
) -> Result<Option<(DockerCredential, String)>, LookupError> {
    if let Some(config) = variable(INLINE)
        && let Some(credential) = look_in(config.as_bytes(), INLINE, registry, repository).await?
    {
        return Ok(Some((credential, INLINE.into())));
    }
    for path in config_paths() {
        let origin = path.display().to_string();
        let config = match HOME.read(path).await {
            Ok(config) => config,
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                return Err(LookupError::Silent(format!("reading {origin} hangs")));
            }
            Err(error) => return Err(LookupError::Unusable(format!("{origin} is unusable: {error}"))),
        };
        if let Some(credential) = look_in(&config, &origin, registry, repository).await? {
            return Ok(Some((credential, origin)));
        }
    }
    Ok(None)
}

async fn look_in(
    config: &[u8],
    origin: &str,
    registry: &str,
    repository: &str,
) -> Result<Option<DockerCredential>, LookupError> {
    let unusable = |cause| LookupError::Unusable(format!("{origin} is unusable: {cause}"));
    let mut config: Map<String, Value> =
        serde_json::from_slice(config).map_err(|it| unusable(it.to_string()))?;
    // The library would run a helper on our thread, and wait for it for ever.
    let [own, common] = ["credHelpers", "credsStore"].map(|key| config.remove(key).unwrap_or_default());
    let [own, common] = [&own[registry], &common].map(|name| name.as_str().filter(|it| !it.is_empty()));
    let auths = config.remove("auths").unwrap_or_default();
    // Podman may keep a login for a part of a registry, and the narrowest wins.
    let path = format!("{}/{repository}", if registry == DOCKER_HUB { "docker.io" } else { registry });
    let scopes = std::iter::successors(Some(path.as_str()), |path| Some(path.rsplit_once('/')?.0));
    let entry = scopes.chain([registry]).find_map(|scope| auths.get(scope));
    let field = |name| entry?[name].as_str().filter(|it| !it.is_empty());
    let written =
        json!({"auths": entry.map_or_else(|| auths.clone(), |entry| json!({registry: entry}))}).to_string();
    let helper = match docker_credential::get_credential_from_reader(written.as_bytes(), registry) {
        _ if own.is_some() => own,
        Ok(credential) => return Ok(Some(credential)),
        Err(CredentialRetrievalError::NoCredentialConfigured) => match field("username")
            .zip(field("password"))
        {
            Some((user, password)) => {
                return Ok(Some(DockerCredential::UsernamePassword(user.into(), password.into())));
            }
            None if field("registrytoken").is_some() => {
                return Err(unusable("a `registrytoken` cannot be used; give a user and a password".into()));
            }
            None => common,
        },
        Err(error) => return Err(unusable(error.to_string())),
    };
    let Some(program) = helper.map(|name| format!("docker-credential-{name}")) else { return Ok(None) };
    let _turn = HELPERS.acquire().await;
    let answer = timeout(HELPER_TIMEOUT, ask(&program, registry)).await;
    let answer = answer.map_err(|_| LookupError::Silent(format!("{program} hangs")))?;
    answer.map_err(|cause| LookupError::Unusable(format!("{program} failed: {cause}")))
}

/// The file that a variable names, or else Docker's and then Podman's.
fn config_paths() -> Vec<PathBuf> {
    let below = |name, below| Some(place(name)?.join(below));
    if let Some(named) = place("REGISTRY_AUTH_FILE").or(below("DOCKER_CONFIG", "config.json")) {
        return vec![named];
    }
    let lasting =
        below("XDG_CONFIG_HOME", "containers/auth.json").or(below("HOME", ".config/containers/auth.json"));
    let usual =
        [below("HOME", ".docker/config.json"), below("XDG_RUNTIME_DIR", "containers/auth.json"), lasting];
    usual.into_iter().flatten().collect()
}

async fn ask(program: &str, registry: &str) -> io::Result<Option<DockerCredential>> {
    let mut command = Command::new(program);
    command.arg("get").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).process_group(0);
    let mut helper = HelperProcess(command.spawn()?);
    // A helper need not read the question.
    _ = helper.0.stdin.take().expect("it was piped").write_all(registry.as_bytes()).await;
    let (answer, complaint) = tokio::try_join!(read(helper.0.stdout.take()), read(helper.0.stderr.take()))?;
    if !helper.0.wait().await?.success() {
        let has_none = answer.contains("credentials not found");
        return if has_none { Ok(None) } else { Err(io::Error::other(complaint.trim())) };
    }
    // The parser's own error might quote the secret.
    let HelperAnswer { username, secret } =
        serde_json::from_str(&answer).map_err(|_| io::Error::other("its answer is malformed"))?;
    Ok(Some(match &*username {
        "<token>" => DockerCredential::IdentityToken(secret),
        _ => DockerCredential::UsernamePassword(username, secret),
    }))
}

async fn read(pipe: Option<impl AsyncRead + Unpin>) -> io::Result<String> {
    let mut bytes = Vec::new();
    pipe.expect("it was piped").take(MAX_ANSWER_BYTES).read_to_end(&mut bytes).await?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

impl Drop for HelperProcess {
    fn drop(&mut self) {
        // It has a pid only until it is reaped.
        if let Some(group) = self.0.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
            _ = kill_process_group(group, Signal::KILL);
        }
    }
}
