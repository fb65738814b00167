//! Why a load was slow: where it lost the most time, against the median load of its version. No I/O.

use std::collections::{BTreeMap, HashMap};

use chainload_client::history::{Course, LoadRecord};
use chainload_model::Digest;

use crate::units::size;

/// The median seconds of each of the [`phases`].
pub struct Usual([f64; 5]);

impl Usual {
    pub fn by_version<'a>(loads: impl Iterator<Item = &'a LoadRecord>) -> HashMap<Digest, Self> {
        let mut versions = HashMap::<_, Vec<_>>::new();
        loads.for_each(|it| versions.entry(it.model.digest).or_default().push(phases(&it.course)));
        let medians = |all: Vec<[f64; 5]>| {
            Self(std::array::from_fn(|at| {
                percentiles(all.iter().map(|it| it[at]), [50]).map_or(0.0, |[it]| it)
            }))
        };
        versions.into_iter().map(|(version, all)| (version, medians(all))).collect()
    }

    /// If it was much like the rest, this says what took the longest.
    pub fn explain(&self, course: &Course) -> String {
        let took = phases(course);
        let lost: [f64; 5] = std::array::from_fn(|at| took[at] - self.0[at]);
        let is_usual = lost.iter().all(|it| *it <= took.iter().sum::<f64>() / 10.0);
        let mut ranked = Vec::from_iter(if is_usual { took } else { lost }.into_iter().zip(describe(course)));
        ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
        let most = ranked[0].0;
        let causes = ranked.into_iter().take(2).filter(|(seconds, _)| *seconds > (most / 4.0).max(0.05));
        let held =
            format!("{}%", u128::from(course.held_bytes) * 100 / u128::from(course.total_bytes.max(1)));
        let state = match (&course.failure, course.last_byte_at) {
            (Some(cause), _) => Some(format!("ended at {held}: {cause}")),
            (None, None) => Some(format!("still loading, at {held}")),
            _ if course.awaits_engine() => Some("its engine has not answered".into()),
            (None, Some(_)) => course.first_byte_at.is_none().then(|| "had it in memory".into()),
        };
        let all = state.into_iter().chain(causes.map(|(_, words)| words));
        all.reduce(|all, next| format!("{all}; {next}")).unwrap_or("nothing held it up".into())
    }
}

/// By nearest rank. `None` if there are no values.
pub fn percentiles<const N: usize>(values: impl Iterator<Item = f64>, ranks: [usize; N]) -> Option<[f64; N]> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    (!values.is_empty()).then(|| ranks.map(|rank| values[(values.len() * rank).div_ceil(100) - 1]))
}

/// The seconds that went to the manifest, the queue, stalls with a cause, the transfer, and the engine after that.
fn phases(course: &Course) -> [f64; 5] {
    let stalls = course.stalls.iter().filter(|it| it.cause.is_some());
    let stalled_within: f64 = stalls.clone().filter(|it| it.at >= 0.0).map(|it| it.seconds).sum();
    let transfer = course.last_seen_at - course.manifest_seconds - course.queued_seconds - stalled_within;
    let engine = course.engine_ready_at.map_or(0.0, |at| at - course.last_seen_at);
    [
        course.manifest_seconds,
        course.queued_seconds,
        stalls.map(|it| it.seconds).sum(),
        transfer.max(0.0),
        engine.max(0.0),
    ]
}

fn describe(course: &Course) -> [String; 5] {
    let [manifest, queued, _, transfer, engine] = phases(course);
    let mut stalls = BTreeMap::<_, f64>::new();
    for (cause, seconds) in course.stalls.iter().filter_map(|it| Some((it.cause.as_deref()?, it.seconds))) {
        *stalls.entry(cause).or_default() += seconds;
    }
    let (cause, stalled) = stalls.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
    let it = course.received;
    let sources = [
        (it.domain, "its domain"),
        (it.fleet, "other domains"),
        (it.storage, "storage"),
        (it.tier, "its own tiers"),
    ];
    let bytes: f64 = sources.iter().map(|(bytes, _)| *bytes as f64).sum();
    let (rate, (_, source)) =
        (size((bytes / transfer.max(0.001)) as u64), sources.into_iter().max().unwrap_or_default());
    [
        format!("waited {manifest:.1} s for the manifest"),
        format!("queued {queued:.1} s for {}", course.queued_for.as_deref().unwrap_or("room")),
        format!("{cause} ({stalled:.1} s)"),
        match (course.first_byte_at, course.last_byte_at) {
            (Some(_), _) => format!("got {rate}/s, mostly from {source}"),
            (None, Some(_)) => format!("verified it for {transfer:.1} s"),
            (None, None) => format!("got nothing for {transfer:.1} s"),
        },
        format!("its engine took {engine:.1} s after the last byte"),
    ]
}
