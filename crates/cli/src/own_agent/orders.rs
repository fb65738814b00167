//! What a `run` and an own agent say to each other, on a socket in its home. Unlike a pid, that means the same in every
//! container.

use std::{
    collections::BTreeSet,
    env, fs,
    io::{self, BufRead, BufReader, ErrorKind, Write},
    os::unix::{fs::MetadataExt, net::UnixStream},
    path::Path,
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// In the names of the variables that say which service or account a bucket's URL means.
const OF_A_BUCKET: [&str; 3] = ["ENDPOINT", "ACCOUNT", "PROFILE"];
const CLOUDS: [&str; 3] = ["AWS_", "AZURE_", "GOOGLE_"];
const BETWEEN_WAITS: Duration = Duration::from_millis(250);

/// Each is answered with the agent's [`Terms`].
#[derive(Serialize, Deserialize)]
pub enum Order {
    Join { keep_warm: Duration },
    Describe,
    Stop,
}

/// What an agent has, or a `run` would give it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Terms {
    /// As [`identify`] gives it.
    pub store: String,
    pub ram_bytes: u64,
    /// The rest of the user's variables for it, and its release.
    pub settings: Vec<(String, String)>,
    /// Its store is no longer the one that it was started for, so no `run` will come to it.
    pub is_stale: bool,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Suits,
    /// Its leases and loads go on with the next agent.
    Replace,
    ReplaceIfUnused,
}

impl Terms {
    /// A default size is no reason to make an agent smaller, and nothing is while another `run` needs it.
    pub fn judge(&self, agents: &Self, is_size_given: bool) -> Verdict {
        if agents.store != self.store || agents.ram_bytes < self.ram_bytes {
            Verdict::Replace
        } else if is_size_given && agents.ram_bytes > self.ram_bytes || agents.settings != self.settings {
            Verdict::ReplaceIfUnused
        } else {
            Verdict::Suits
        }
    }
}

/// What a path or a URL leads to from this process. Containers that share `/dev/shm` may each have another at one path.
pub fn identify(place: &str) -> String {
    let namespace = |kind| fs::read_link(format!("/proc/self/ns/{kind}")).ok();
    let path = place.strip_prefix("file://").unwrap_or(place);
    if path.contains("://") {
        let counts = |name: &str| {
            CLOUDS.iter().any(|it| name.starts_with(it)) && OF_A_BUCKET.iter().any(|it| name.contains(it))
        };
        let variables = BTreeSet::from_iter(env::vars_os().filter(|it| counts(&it.0.to_string_lossy())));
        return format!("{:?} {variables:?}", namespace("net"));
    }
    // A number is given out again once its folder has been deleted.
    match fs::metadata(path) {
        Ok(it) => format!("{} {} {:?}", it.dev(), it.ino(), it.created().ok()),
        Err(_) => format!("{:?}", namespace("mnt")),
    }
}

impl Order {
    /// `None` if no agent listens, or it has ended meanwhile. `on_wait` may give up on one that is frozen.
    pub fn send<E>(
        &self,
        socket: &Path,
        mut on_wait: impl FnMut() -> Result<(), E>,
    ) -> Result<Option<Terms>, E> {
        let ask = |line: UnixStream| {
            line.set_read_timeout(Some(BETWEEN_WAITS))?;
            say(&line, self).map(|()| BufReader::new(line))
        };
        let (Ok(mut line), mut answer) = (UnixStream::connect(socket).and_then(ask), Vec::new()) else {
            return Ok(None);
        };
        while line.read_until(b'\n', &mut answer).is_err_and(|it| it.kind() == ErrorKind::WouldBlock) {
            on_wait()?;
        }
        Ok(serde_json::from_slice(&answer).ok())
    }

    pub fn receive(line: &UnixStream) -> io::Result<Self> {
        let mut text = String::new();
        BufReader::new(line).read_line(&mut text)?;
        Ok(serde_json::from_str(&text)?)
    }
}

pub fn say(mut line: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    line.write_all((serde_json::to_string(message)? + "\n").as_bytes())
}

#[test]
fn an_agent_in_use_is_replaced_only_for_another_store_or_more_room() {
    let terms = |store: &str, ram_bytes| Terms {
        store: store.into(),
        ram_bytes,
        settings: Vec::new(),
        is_stale: false,
    };
    for is_size_given in [false, true] {
        let judge = |agents| terms("a", 2).judge(&agents, is_size_given);
        assert_eq!([terms("b", 2), terms("b", 3), terms("a", 1)].map(judge), [const { Verdict::Replace }; 3]);
        assert_eq!(judge(terms("a", 2)), Verdict::Suits);
        let larger = if is_size_given { Verdict::ReplaceIfUnused } else { Verdict::Suits };
        assert_eq!(judge(terms("a", 3)), larger);
    }
}
