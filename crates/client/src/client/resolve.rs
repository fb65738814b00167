//! Asking which exact version a tag, a URL or a short digest stands for.

use std::time::Duration;

use super::{Client, unexpected};
use crate::{
    AnyRef, Error, ModelRef, Progress, ShortRef,
    protocol::{Reply, Request},
};

/// The commit at the hub that a version was taken from.
#[derive(Clone, Debug)]
pub struct HubCommit {
    pub id: String,
    /// All that it has, of which the version may have only some. `None` if the store does not say.
    pub files: Option<Vec<String>>,
}

impl Client {
    /// The one version that `short` can mean. A whole digest needs no agent.
    pub fn resolve(&self, short: &ShortRef) -> Result<ModelRef, Error> {
        resolve_by(short, false, |request| self.ask(request))
    }

    /// The same, through any absence of the agent, as a load is.
    pub fn resolve_retrying(
        &self,
        short: &ShortRef,
        timeout: Option<Duration>,
        on_progress: impl FnMut(&Progress),
    ) -> Result<ModelRef, Error> {
        resolve_by(short, false, |request| self.ask_retrying(&request, timeout, on_progress))
    }

    /// What `name` stands for now. A tag may move at any moment, so servers that must agree are given the result.
    pub fn resolve_any(&self, name: &AnyRef) -> Result<ModelRef, Error> {
        resolve_any_by(name, Asker::Hasty, |request| self.ask(request))
    }

    /// The same, through any absence of the agent or of the store.
    pub fn resolve_any_retrying(
        &self,
        name: &AnyRef,
        timeout: Option<Duration>,
        on_progress: impl FnMut(&Progress),
    ) -> Result<ModelRef, Error> {
        resolve_any_by(name, Asker::Patient, |request| self.ask_retrying(&request, timeout, on_progress))
    }

    /// The same, for a reader that cannot start without it. The agent's metrics show its wait, or its refusal.
    pub fn resolve_for_reader(
        &self,
        name: &AnyRef,
        timeout: Option<Duration>,
        on_progress: impl FnMut(&Progress),
    ) -> Result<ModelRef, Error> {
        self.resolve_with_commit(name, timeout, on_progress).map(|(model, _)| model)
    }

    /// The same. For an `hf://` URL it also gives the commit that the version was taken from, if the store says.
    pub fn resolve_with_commit(
        &self,
        name: &AnyRef,
        timeout: Option<Duration>,
        on_progress: impl FnMut(&Progress),
    ) -> Result<(ModelRef, Option<HubCommit>), Error> {
        let mut found = None;
        let model = resolve_any_by(name, Asker::Reader, |request| {
            let mut reply = self.ask_retrying(&request, timeout, on_progress)?;
            if let Reply::Resolved { commit, commit_files, .. } = &mut reply {
                found = commit.take().map(|id| HubCommit { id, files: commit_files.take() });
            }
            Ok(reply)
        })?;
        Ok((model, found))
    }
}

#[derive(PartialEq)]
enum Asker {
    Hasty,
    Patient,
    Reader,
}

fn resolve_any_by(
    name: &AnyRef,
    asker: Asker,
    ask: impl FnOnce(Request) -> Result<Reply, Error>,
) -> Result<ModelRef, Error> {
    let (patient, for_reader) = (asker != Asker::Hasty, asker == Asker::Reader);
    match name {
        AnyRef::Version(short) => resolve_by(short, for_reader, ask),
        AnyRef::Movable(tag) => match ask(Request::ResolveTag { tag: tag.clone(), patient, for_reader })? {
            Reply::Resolved { model, .. } => Ok(model),
            other => Err(unexpected(&other)),
        },
    }
}

fn resolve_by(
    short: &ShortRef,
    for_reader: bool,
    ask: impl FnOnce(Request) -> Result<Reply, Error>,
) -> Result<ModelRef, Error> {
    if let Some(model) = short.exact() {
        return Ok(model);
    }
    match ask(Request::Resolve { model: short.clone(), for_reader })? {
        Reply::Resolved { model, .. } if short.matches(&model) => Ok(model),
        other => Err(unexpected(&other)),
    }
}
