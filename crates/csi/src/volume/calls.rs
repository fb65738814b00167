//! How the kubelet's calls reach a volume's thread, which takes them in between its other work.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
};

use chainload_client::{BETWEEN_CHECKS, Client};
use tokio::sync::oneshot;
use tonic::Status;

pub type Caller = oneshot::Sender<Result<(), Status>>;

pub enum Call {
    Publish(Caller),
    Unpublish(Caller),
    /// From [`Calls::ask`]'s own thread.
    Answered,
}

/// Why a step has ended early.
pub enum Halt {
    Unpublished(Caller),
    Failed(anyhow::Error),
}

pub struct Calls {
    sender: mpsc::Sender<Call>,
    receiver: mpsc::Receiver<Call>,
    /// Those who wait for the volume to be shown. The kubelet makes one call at a time.
    waiting: Vec<Caller>,
    is_shown: bool,
}

impl Calls {
    pub fn new() -> (mpsc::Sender<Call>, Self) {
        let (sender, receiver) = mpsc::channel();
        (sender.clone(), Self { sender, receiver, waiting: Vec::new(), is_shown: false })
    }

    /// Tells those who wait. A success goes for later callers too, until the next failure.
    pub fn answer(&mut self, outcome: Result<(), Status>) {
        self.is_shown = outcome.is_ok();
        self.waiting.drain(..).for_each(|caller| _ = caller.send(outcome.clone()));
    }

    pub fn await_publish(&mut self) -> Result<(), Halt> {
        while self.waiting.is_empty() {
            self.attend()?;
        }
        Ok(())
    }

    /// Looks ten times a second, until it finds something.
    pub fn until<T>(&mut self, mut look: impl FnMut() -> anyhow::Result<Option<T>>) -> Result<T, Halt> {
        loop {
            match look()? {
                Some(found) => return Ok(found),
                None => self.attend()?,
            }
        }
    }

    /// Waits for the agent, and goes on checking meanwhile. A halt withdraws the question.
    pub fn ask<T: Send + 'static>(
        &mut self,
        agent: &Client,
        question: impl FnOnce(Client) -> Result<T, chainload_client::Error> + Send + 'static,
        mut check: impl FnMut() -> anyhow::Result<()>,
    ) -> Result<T, Halt> {
        let (agent, _wanted) = agent.clone().cancellable();
        let ((tell, answer), waker) = (mpsc::channel(), self.sender.clone());
        thread::Builder::new().spawn(move || {
            _ = tell.send(question(agent));
            _ = waker.send(Call::Answered);
        })?;
        self.until(|| check().and_then(|()| Ok(answer.try_recv().ok().transpose()?)))
    }

    fn attend(&mut self) -> Result<(), Halt> {
        match self.receiver.recv_timeout(BETWEEN_CHECKS) {
            Ok(Call::Publish(caller)) if self.is_shown => _ = caller.send(Ok(())),
            Ok(Call::Publish(caller)) => {
                self.waiting.retain(|it| !it.is_closed());
                self.waiting.push(caller);
            }
            Ok(Call::Unpublish(caller)) => return Err(Halt::Unpublished(caller)),
            Ok(Call::Answered) | Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => unreachable!("we have a sender"),
        }
        Ok(())
    }
}

impl<E: Into<anyhow::Error>> From<E> for Halt {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}
