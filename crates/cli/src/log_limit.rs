//! A peer can cause some log lines at will, which must neither fill a disk nor push out the lines of other kinds.

use std::{
    collections::HashMap,
    sync::Mutex,
    time::{Duration, Instant},
};

use tracing::{Event, Level, Subscriber, callsite::Identifier};
use tracing_subscriber::{Layer, layer::Context};

/// A planner may judge thousands of followers at once.
const BURST: u32 = 5000;
const GAP: Duration = Duration::from_millis(100);

/// When a gap will have passed for each line that a place in the code has logged. Debugging is not limited.
#[derive(Default)]
pub struct LogLimit(Mutex<HashMap<Identifier, Instant>>);

impl<S: Subscriber> Layer<S> for LogLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let (now, mut all) = (Instant::now(), self.0.lock().expect("nothing here panics"));
        let paid = all.entry(event.metadata().callsite()).or_insert(now);
        let has_room = *paid < now + GAP * BURST;
        if has_room {
            *paid = now.max(*paid) + GAP;
        }
        has_room
    }
}
