//! Logging in costs etcd a password hash, about 70 ms of a core, which it finishes even if the caller hangs up.
//! A fleet that logs in for each try would keep etcd down for good. So an agent keeps its token while that
//! works, has one login under way at most, waits that one out, and rests longer after each that did no good.
//! It also waits for a lull: thousands of hashes at once starve etcd's own work, and can crash release 3.4.

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};
use tonic::{Code, Status};

use super::{
    client::{AUTHENTICATE, Client, Token, is_silence},
    messages::{Authenticate, Authenticated},
};

/// 2,400 hashes take three minutes of one core.
const LOGIN_PATIENCE: Duration = Duration::from_secs(600);
/// A member that is merely hashing still gets to a cheap read in this time.
const SIGN_OF_LIFE: Duration = Duration::from_secs(45);
const BETWEEN_SIGNS: Duration = Duration::from_secs(5);
/// A member that takes longer over a cheap read has enough to hash.
const PROMPT: Duration = Duration::from_millis(500);
const MAX_LULL_GAP: Duration = Duration::from_secs(16);
const FIRST_REST: Duration = Duration::from_secs(2);
/// 2,400 agents with a wrong password then cost etcd about one core.
const MAX_REST: Duration = Duration::from_secs(240);

pub struct Login {
    credentials: EtcdLogin,
    /// Locked for as long as a login takes.
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    token: Option<Token>,
    /// `None` if the last login gave a token that works.
    failure: Option<Failure>,
}

struct Failure {
    cause: Status,
    rest: Duration,
    until: Instant,
}

impl Login {
    pub fn new(credentials: EtcdLogin) -> Self {
        Self { credentials, state: Arc::default() }
    }

    /// Gives `client` a token that works, if etcd wants one.
    pub async fn admit(&self, client: &mut Client) -> Result<(), Status> {
        client.token = self.state.lock().await.token.clone();
        let Err(refusal) = client.probe().await else { return Ok(()) };
        let refused = client.token.take();
        if is_silence(&refusal) {
            // An etcd that was restored from a backup leaves a token from its future unanswered.
            let prompt = client.with_patience(client.patience / 4);
            if refused.is_none() || prompt.probe().await.is_err_and(|status| is_silence(&status)) {
                return Err(refusal);
            }
        }
        let mut state = self.state.clone().lock_owned().await;
        if state.token != refused {
            client.token = state.token.clone();
            return Ok(());
        }
        if let Some(failure) = state.failure.as_ref().filter(|failure| Instant::now() < failure.until) {
            return Err(failure.cause.clone());
        }
        // As a task, so that it outlasts a caller who gives up.
        let login = log_in(client.clone(), self.credentials.clone());
        let login = tokio::spawn(async move { state.handle_login(login.await) });
        client.token = login.await.map_err(|_| Status::cancelled("the agent is ending"))??;
        Ok(())
    }
}

impl State {
    fn handle_login(&mut self, outcome: Result<Option<Token>, Status>) -> Result<Option<Token>, Status> {
        let last = self.failure.take();
        match &outcome {
            Ok(token) => self.token = token.clone(),
            Err(cause) => {
                let rest = last.map_or(FIRST_REST, |last| (last.rest * 2).min(MAX_REST));
                let until = Instant::now() + rest.mul_f64(0.5 + 0.5 * fastrand::f64());
                self.failure = Some(Failure { cause: cause.clone(), rest, until });
            }
        }
        outcome
    }
}

async fn log_in(
    mut client: Client,
    EtcdLogin { user, password }: EtcdLogin,
) -> Result<Option<Token>, Status> {
    let patient = client.with_patience(LOGIN_PATIENCE);
    let login = async {
        await_lull(patient.with_patience(PROMPT)).await;
        patient.call(AUTHENTICATE, Authenticate { user, password }).await
    };
    let answer = tokio::select! {
        answer = login => answer,
        Err(silence) = await_silence(client.with_patience(SIGN_OF_LIFE)) => Err(silence),
    };
    client.token = match answer {
        Ok(Authenticated { token }) => {
            Some(token.parse().map_err(|_| Status::internal("the token is not ASCII"))?)
        }
        // Authentication is off, perhaps because etcd was emptied.
        Err(status) if status.code() == Code::FailedPrecondition => None,
        Err(status) => return Err(status),
    };
    match client.probe().await {
        Err(status) if status.code() == Code::PermissionDenied => Err(status),
        _ => Ok(client.token),
    }
}

/// Not for ever, since a member may be merely far away.
async fn await_lull(client: Client) {
    let (until, mut gap) = (Instant::now() + MAX_REST.mul_f64(0.5 + 0.5 * fastrand::f64()), FIRST_REST);
    loop {
        let asked = Instant::now();
        _ = client.probe().await;
        if asked.elapsed() < PROMPT || asked > until {
            return;
        }
        sleep(gap.mul_f64(fastrand::f64())).await;
        gap = (gap * 2).min(MAX_LULL_GAP);
    }
}

async fn await_silence(client: Client) -> Result<Infallible, Status> {
    loop {
        sleep(BETWEEN_SIGNS).await;
        match client.probe().await {
            Err(status) if status.code() == Code::DeadlineExceeded => return Err(status),
            _ => {}
        }
    }
}

#[derive(Clone)]
pub struct EtcdLogin {
    pub user: String,
    pub password: String,
}

impl std::fmt::Debug for EtcdLogin {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("EtcdLogin").field("user", &self.user).finish_non_exhaustive()
    }
}
