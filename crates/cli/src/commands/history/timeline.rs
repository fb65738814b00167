//! A restart, drawn in text: a bar for each of the slowest servers, and for a sample of the rest.

use chainload_client::history::Course;

use super::{report::MOST_SERVERS, restart::Restart};
use crate::output::table;

const COLUMNS: usize = 72;
const KEY: &str = ". no byte yet   q queued   = loading   ! stalled   - engine starting   | ready   x failed";

pub fn draw(restart: &Restart) -> String {
    let (servers, seconds) = (&restart.servers, restart.seconds().max(0.001));
    let step = servers.len().saturating_sub(MOST_SERVERS).div_ceil(MOST_SERVERS).max(1);
    let is_shown = |rank: usize| rank < MOST_SERVERS || (servers.len() - 1 - rank).is_multiple_of(step);
    let rows = servers.iter().enumerate().filter(|(rank, _)| is_shown(*rank)).map(|(rank, server)| {
        let (course, start) = (&server.loads[0].course, restart.start_of(&server.loads[0]));
        let width = seconds / COLUMNS as f64;
        let mut bar =
            Vec::from_iter((0..COLUMNS).map(|column| mark(course, (column as f64 + 0.5) * width - start)));
        let column = |at: f64| (((start + at) / width) as usize).min(COLUMNS - 1);
        bar[column(course.last_seen_at)] = match (&course.failure, course.last_byte_at) {
            (Some(_), _) => 'x',
            (None, Some(_)) => '=',
            (None, None) => mark(course, course.last_seen_at),
        };
        course.engine_ready_at.into_iter().for_each(|at| bar[column(at)] = '|');
        format!("{}\t{}\t{}", rank + 1, server.member.node, String::from_iter(bar).trim_end())
    });
    let axis = format!("0 s{:>1$}", format!("{seconds:.1} s"), COLUMNS - 3);
    format!("{}\n{KEY}", table(&format!("RANK\tNODE\t{axis}"), rows))
}

fn mark(course: &Course, at: f64) -> char {
    let is_within = |from: f64, seconds: f64| (from..=from + seconds).contains(&at);
    if course.stalls.iter().any(|it| is_within(it.at, it.seconds)) {
        '!'
    } else if !is_within(0.0, course.last_seen_at) {
        if course.engine_ready_at.is_some_and(|ready| is_within(0.0, ready)) { '-' } else { ' ' }
    } else if course.queued_seconds > 0.0 && is_within(course.manifest_seconds, course.queued_seconds) {
        'q'
    } else if course.first_byte_at.is_none_or(|first| at < first) {
        '.'
    } else {
        '='
    }
}
