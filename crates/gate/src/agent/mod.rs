//! The agent's way to gates: its own children if it may mount, or else those of `chainload gate`.

mod caller;
mod hold;
mod tended;

use std::{
    fs::File,
    io,
    os::{fd::BorrowedFd, unix::net::UnixStream},
    path::PathBuf,
    sync::Arc,
};

use caller::Caller;
pub use hold::Hold;
use parking_lot::RwLock;
use rustix::thread::{CapabilitySet, capabilities};
use tended::patiently;
pub use tended::{Gated, Repair, Subject, TendedGate};

use crate::{
    Place, Plan,
    mount::{Keepers, require_rings},
    order::{self, HAVE_YOU_RINGS, MAKE_IMMUTABLE, MAKE_MUTABLE, ORDER_FOLLOWS, Order},
    service,
};

#[derive(Clone, Debug, Default)]
pub struct Gate {
    starter: Starter,
    only_binds: bool,
    /// Shared while a dead gate is searched, which keeps that gate's files in memory.
    searches: Arc<RwLock<()>>,
}

#[derive(Clone, Debug, Default)]
enum Starter {
    #[default]
    Off,
    Unable(&'static str),
    Own(Arc<Keepers>),
    Service(Arc<Caller>),
}

impl Gate {
    /// Starts gates as children of this program, whose `main` must call [`crate::serve_if_started_as_a_gate`].
    pub fn own() -> Self {
        let starter = if !capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_ADMIN)) {
            Starter::Unable("the agent may not mount; run `chainload gate`, and give the agent --gate-socket")
        } else if File::options().read(true).write(true).open("/dev/fuse").is_err() {
            Starter::Unable("the agent cannot open /dev/fuse")
        } else {
            Starter::Own(Arc::default())
        };
        Self { starter, ..Self::default() }
    }

    /// Asks the `chainload gate` at `socket`, which need not be up yet.
    pub fn at(socket: PathBuf) -> Self {
        Self { starter: Starter::Service(Caller::new(socket).into()), ..Self::default() }
    }

    /// Does without all that came with Linux 6.9.
    pub fn with_only_binds(self) -> Self {
        Self { only_binds: true, ..self }
    }

    pub fn is_available(&self) -> bool {
        matches!(self.starter, Starter::Own(_) | Starter::Service(_))
    }

    /// Blocks. Why a gate that is wanted could not be had just now.
    pub fn trouble(&self) -> Option<String> {
        match &self.starter {
            Starter::Off | Starter::Own(_) => None,
            Starter::Unable(cause) => Some(cause.to_string()),
            Starter::Service(service) => match service.ping() {
                Ok(line) => order::await_answer(&line)
                    .err()
                    .map(|it| it.to_string())
                    .filter(|it| it == crate::intake::CLOSED),
                Err(cause) => Some(cause.to_string()),
            },
        }
    }

    /// Blocks. Why a gate that has no other [trouble](Self::trouble) could not give every reader its device.
    pub fn trouble_for_holders(&self) -> Option<String> {
        let outcome = match &self.starter {
            Starter::Off | Starter::Unable(_) => Ok(()),
            Starter::Own(_) => require_rings(),
            Starter::Service(service) => {
                service.ask(HAVE_YOU_RINGS, &[]).and_then(|it| order::await_answer(&it))
            }
        };
        outcome.err().map(|it| it.to_string())
    }

    /// Blocks until the plan's mount point, which must exist, shows it. Take a [`Hold`] at once, or the gate will end.
    pub fn show(&self, plan: Plan) -> io::Result<()> {
        self.order(&Order::Show { plan, only_binds: self.only_binds })
    }

    /// Blocks. Unmounts whatever is on the place's mount point.
    pub fn clear(&self, place: Place) -> io::Result<()> {
        self.order(&Order::Clear(place))
    }

    /// Blocks. Kills the readers that are inside the place's gate, which must have died.
    pub fn end_stranded(&self, place: Place, unmounts: bool) -> io::Result<()> {
        let _search = self.searches.read_recursive();
        self.order(&Order::EndStranded { place, unmounts })
    }

    /// Blocks, but not for long. Ends the place's gate, and tells whether that has left. One that has only unmounted itself
    /// has left too, and ends when its folder goes.
    pub fn see_off(&self, place: &Place) -> bool {
        match Hold::has_a_trace(place) {
            // It is dismissed first, or it would take the unmount for a stranger's, and leave the trace of a death.
            true if Hold::hasten_end(place) => _ = self.clear(place.clone()),
            // A dead one keeps the files that were open in it until the last process has left it.
            true => {
                _ = self.end_stranded(place.clone(), true);
                drop(self.searches.write());
            }
            false => {}
        }
        _ = patiently(
            || if Hold::hasten_end(place) { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) },
        );
        !(Hold::has_a_trace(place) && Hold::lives(place))
    }

    /// Blocks. Sets or clears the immutable flag of one of the agent's files or folders, with the privileges of
    /// `chainload gate` if there is one.
    pub fn set_immutable(&self, file: BorrowedFd, is_on: bool) -> io::Result<()> {
        let Starter::Service(caller) = &self.starter else { return service::set_immutable(file, is_on) };
        order::await_answer(&caller.ask(if is_on { MAKE_IMMUTABLE } else { MAKE_MUTABLE }, &[file])?)
    }

    /// Whether this error of [`Self::set_immutable`] will pass once `chainload gate` is back.
    pub fn is_away(&self, error: &io::Error) -> bool {
        self.is_a_service() && matches!(error.kind(), io::ErrorKind::NotConnected | io::ErrorKind::TimedOut)
    }

    /// Whether [`Self::set_immutable`] can ever work.
    pub fn may_change_flags(&self) -> bool {
        self.is_a_service()
            || capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::LINUX_IMMUTABLE))
    }

    /// Fails while a [`Self::set_immutable`] that gave `TimedOut` may yet take effect.
    pub fn require_answers(&self) -> io::Result<()> {
        let Starter::Service(service) = &self.starter else { return Ok(()) };
        service.require_answers()
    }

    /// Whether [`Self::trouble`] may come and go.
    pub fn is_a_service(&self) -> bool {
        matches!(self.starter, Starter::Service(_))
    }

    /// Forgets the children that have ended. Call it now and then.
    pub fn reap(&self) {
        if let Starter::Own(keepers) = &self.starter {
            keepers.reap();
        }
    }

    fn order(&self, order: &Order) -> io::Result<()> {
        let line = match &self.starter {
            Starter::Off => return Err(io::Error::other("the agent has --gate off")),
            Starter::Unable(cause) => return Err(io::Error::other(*cause)),
            Starter::Service(service) => service.ping().and_then(|_| service.call(ORDER_FOLLOWS, &[]))?,
            Starter::Own(keepers) => {
                let (ours, theirs) = UnixStream::pair()?;
                keepers.start(theirs).map(|()| ours)?
            }
        };
        // A gate that has refused us has hung up, and its answer says more than our failure to write.
        _ = order::send(&line, order);
        order::await_answer(&line)
    }
}
