//! The process that copies a compile cache. A thread would not do: no signal ends a call that a FUSE server has taken
//! and never answers, and `run` could then not exit.
//!
//! It has no lease and, of our caller's descriptors, only folders. It asks `run` before each step, in lines of JSON, so it
//! discards its draft once that has gone, or has given it up.

use std::{
    ffi::OsString,
    io::{self, BufRead, BufReader, ErrorKind, Write},
    os::unix::net::UnixStream,
    time::Duration,
};

use chainload_client::Attributes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::copy::Copy;
use crate::{
    commands::run::supervisor::{
        helper::{Helper, Line},
        inherited,
    },
    signals,
};

pub const NAME: &str = crate::commands::run::supervisor::helper::COPIER;

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub cache: OsString,
    pub attributes: Attributes,
    pub place: OsString,
}

#[derive(Serialize, Deserialize)]
pub enum Question {
    MayGoOn,
    /// Of what has been read from the cache.
    WasAllRight,
    /// A file that is there already.
    MayReplace,
}

#[derive(Serialize, Deserialize)]
enum News {
    Asks(Question),
    Ended(Outcome),
}

type Outcome = Result<(), String>;

/// Has the order carried out. After `patience` with no headway the copier is left behind, and this gives `None`.
pub fn oversee(
    order: &Order,
    patience: Duration,
    answer: impl Fn(Question) -> io::Result<()>,
) -> io::Result<Option<io::Result<()>>> {
    let stream = start()?;
    stream.set_read_timeout(Some(patience))?;
    let mut talk = Talk(BufReader::new(stream));
    talk.say(order)?;
    loop {
        match talk.hear() {
            Ok(News::Asks(question)) => talk.say(&outcome(answer(question)))?,
            Ok(News::Ended(outcome)) => return Ok(Some(outcome.map_err(io::Error::other))),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            Err(error) => return Ok(Some(Err(error))),
        }
    }
}

/// Where no helper can start, as without `/proc`, a thread does its work.
fn start() -> io::Result<UnixStream> {
    Helper::start(NAME).map(|it| it.detach().into()).or_else(|_| {
        let (ours, theirs) = UnixStream::pair()?;
        signals::spawn_deaf(move || obey(theirs)).map(|()| ours)
    })
}

pub fn serve(line: Line) -> io::Result<()> {
    // The place may be named through one, as `/dev/fd/7/cache` is.
    let _folders = inherited::close_all_but_folders();
    obey(line.into())
}

fn obey(stream: UnixStream) -> io::Result<()> {
    let talk = Mutex::new(Talk(BufReader::new(stream)));
    let Order { cache, attributes, place } = talk.lock().hear()?;
    let ask = |question| {
        let mut talk = talk.lock();
        talk.say(&News::Asks(question))?;
        talk.hear::<Outcome>()?.map_err(io::Error::other)
    };
    let copy = Copy {
        cache: cache.as_ref(),
        attributes: &attributes,
        step: &|| ask(Question::MayGoOn),
        vouch: &|| ask(Question::WasAllRight),
        may_replace: &|| ask(Question::MayReplace).is_ok(),
    };
    let ended = News::Ended(outcome(copy.install(place.as_ref())));
    talk.lock().say(&ended)
}

fn outcome(result: io::Result<()>) -> Outcome {
    result.map_err(|error| error.to_string())
}

struct Talk(BufReader<UnixStream>);

impl Talk {
    fn say(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.0.get_mut().write_all((serde_json::to_string(message)? + "\n").as_bytes())
    }

    fn hear<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let line =
            (&mut self.0).lines().next().ok_or_else(|| io::Error::other("its copier was killed"))??;
        Ok(serde_json::from_str(&line)?)
    }
}
