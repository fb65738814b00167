//! `--ready-url`: tells the agent when the engine first answers, for `chainload history`.

use std::time::Duration;

use chainload_client::{Client, Error, ModelRef};
use reqwest::Url;
use tokio::time::{Instant, sleep};

/// A start that has gone on for long is asked less often, so the time is right to about a hundredth.
const LEAST_PAUSE: Duration = Duration::from_millis(250);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Readiness {
    pub url: Url,
    pub agent: Client,
    pub model: ModelRef,
}

pub fn parse_url(text: &str) -> Result<Url, &'static str> {
    Url::parse(text)
        .ok()
        .filter(|it| it.scheme() == "http")
        .ok_or("it looks like http://127.0.0.1:8000/health")
}

impl Readiness {
    /// Until the engine has answered, and the agent has been told.
    pub fn wait(self) -> anyhow::Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(self.tell_once_ready())
    }

    async fn tell_once_ready(self) -> anyhow::Result<()> {
        _ = self.agent.note_engine_starting(&self.model);
        let engine =
            reqwest::Client::builder().tls_certs_only([]).no_proxy().timeout(ANSWER_TIMEOUT).build()?;
        let began = Instant::now();
        let pause = || sleep(LEAST_PAUSE.max(began.elapsed() / 100));
        while !engine.get(self.url.clone()).send().await.is_ok_and(|it| it.status().is_success()) {
            pause().await;
        }
        let ready = Instant::now();
        while let Err(Error::NoAgent { .. }) = self.agent.note_engine_ready(&self.model, ready.elapsed()) {
            pause().await;
        }
        Ok(())
    }
}
