//! A peer can cause some log lines at will, which must neither fill a disk nor push out the lines of other kinds.

use std::{
    collections::HashMap,
    fmt::Debug,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use tracing::{Event, Level, Subscriber, callsite::Identifier, field::Field};
use tracing_subscriber::{Layer, layer::Context};

/// Of the line that says what was left out, which no filter should hide.
pub const TARGET: &str = module_path!();
/// A planner may judge thousands of followers at once.
const BURST: u32 = 5000;
const GAP: Duration = Duration::from_millis(100);
const NOTICE_GAP: Duration = Duration::from_secs(5);

/// Errors are not limited, since no peer can cause one. Nor is debugging.
#[derive(Clone, Default)]
pub struct LogLimit(Arc<Mutex<Kinds>>);

/// A kind is a place in the code.
#[derive(Default)]
struct Kinds {
    /// When a gap will have passed for each line that it has logged.
    paid: HashMap<Identifier, Instant>,
    /// How many since the last notice, and the first one's message.
    left_out: HashMap<Identifier, (u64, String)>,
    has_notifier: bool,
}

impl LogLimit {
    fn kinds(&self) -> MutexGuard<'_, Kinds> {
        self.0.lock().expect("nothing here panics")
    }

    /// Runs on a thread of its own, since a layer may not log, until nothing more is left out.
    fn notify(self) {
        loop {
            let mut kinds = self.kinds();
            let left_out = std::mem::take(&mut kinds.left_out);
            if left_out.is_empty() {
                return kinds.has_notifier = false;
            }
            drop(kinds);
            for (lines, like) in left_out.into_values() {
                tracing::warn!(lines, like, "too many lines of one kind; some were left out");
            }
            thread::sleep(NOTICE_GAP);
        }
    }
}

impl<S: Subscriber> Layer<S> for LogLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let about = event.metadata();
        if ![Level::WARN, Level::INFO].contains(about.level()) || about.target() == TARGET {
            return true;
        }
        let (now, mut kinds) = (Instant::now(), self.kinds());
        let paid = kinds.paid.entry(about.callsite()).or_insert(now);
        if *paid < now + GAP * BURST {
            *paid = now.max(*paid) + GAP;
            return true;
        }
        kinds.left_out.entry(about.callsite()).or_insert_with(|| (0, message(event))).0 += 1;
        if !kinds.has_notifier {
            let limit = self.clone();
            kinds.has_notifier = thread::Builder::new().name("log".into()).spawn(|| limit.notify()).is_ok();
        }
        false
    }
}

fn message(event: &Event<'_>) -> String {
    let mut message = String::new();
    event.record(&mut |field: &Field, value: &dyn Debug| {
        if field.name() == "message" {
            message = format!("{value:?}");
        }
    });
    message
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use tracing_subscriber::prelude::*;

    use super::*;

    struct Count(Arc<AtomicU32>);

    impl<S: Subscriber> Layer<S> for Count {
        fn on_event(&self, _: &Event<'_>, _: Context<'_, S>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn no_error_is_left_out() {
        let count = Arc::new(AtomicU32::new(0));
        let log = tracing_subscriber::registry().with(Count(count.clone())).with(LogLimit::default());
        tracing::subscriber::with_default(log, || (0..4 * BURST).for_each(|_| tracing::error!("rot")));
        assert_eq!(count.load(Relaxed), 4 * BURST);
    }
}
