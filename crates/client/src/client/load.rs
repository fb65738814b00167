//! Loading versions, and taking their leases.

use std::time::Instant;

use super::{Client, LoadOptions, unexpected};
use crate::{
    Error, Lease, ModelRef, Progress, Stage,
    connection::Connection,
    early::gate::Sight,
    own_leases,
    protocol::{Offer, Reply, Request},
    ranges::{Ranges, shortened},
};

impl Client {
    /// Waits until all of `model` is verified and in memory, through any absence of the agent.
    pub fn load(
        &self,
        model: &ModelRef,
        options: &LoadOptions,
        on_progress: impl FnMut(&Progress),
    ) -> Result<Lease, Error> {
        Ok(self.load_with(model, &[], options, on_progress)?.remove(0))
    }

    /// Loads several versions under one admission, and returns `model`'s lease first. Loading them one by one
    /// could deadlock with another reader that does the same.
    pub fn load_with(
        &self,
        model: &ModelRef,
        with: &[ModelRef],
        options: &LoadOptions,
        on_progress: impl FnMut(&Progress),
    ) -> Result<Vec<Lease>, Error> {
        self.load_unless(model, with, options, false, on_progress, |sight, on_progress| {
            let Some(cause) = sight.why_barred(false) else { return false };
            let waiting_for = Some(format!("the whole model: {cause}"));
            on_progress(&Progress { stage: Stage::Fetching, waiting_for, ..Progress::default() });
            true
        })
    }

    /// The same, for directories that any program may be given. Unless a gate makes it wait for late files,
    /// `on_no_gate` hears why, and an early load waits for the whole versions after all.
    pub fn load_for_any_program(
        &self,
        model: &ModelRef,
        with: &[ModelRef],
        options: &LoadOptions,
        on_progress: impl FnMut(&Progress),
        mut on_no_gate: impl FnMut(&str),
    ) -> Result<Vec<Lease>, Error> {
        let has_heirs = !self.is_for_others;
        self.load_unless(model, with, options, has_heirs, on_progress, |sight, _| {
            sight.why_no_gate().or_else(|| sight.why_barred(has_heirs)).map(&mut on_no_gate).is_some()
        })
    }

    fn load_unless(
        &self,
        model: &ModelRef,
        with: &[ModelRef],
        options: &LoadOptions,
        has_heirs: bool,
        mut on_progress: impl FnMut(&Progress),
        mut is_too_early: impl FnMut(&Sight, &mut dyn FnMut(&Progress)) -> bool,
    ) -> Result<Vec<Lease>, Error> {
        let began = Instant::now();
        let load = |options: &LoadOptions, on_progress: &mut dyn FnMut(&Progress)| {
            let timeout = options.timeout.map(|timeout| timeout.saturating_sub(began.elapsed()));
            let leases = self.persist(timeout, on_progress, |deadline, on_progress| {
                self.try_load(model, with, options, deadline, on_progress)
            })?;
            // A spread version has no path but its gate, so there is nothing to wait for.
            match leases.iter().filter(|it| it.is_spread).find_map(|it| it.sight.why_barred(has_heirs)) {
                Some(cause) => Err(Error::NoGate(format!("{cause}; or raise --ram-size until it fits"))),
                None => Ok(leases),
            }
        };
        let leases = load(options, &mut on_progress)?;
        match options.early && leases.iter().any(|lease| is_too_early(&lease.sight, &mut on_progress)) {
            true => load(
                &LoadOptions { early: false, no_wait: false, has_lease: true, ..options.clone() },
                &mut on_progress,
            ),
            false => Ok(leases),
        }
    }

    /// `None` at the deadline.
    fn try_load(
        &self,
        model: &ModelRef,
        with: &[ModelRef],
        options: &LoadOptions,
        deadline: Option<Instant>,
        on_progress: &mut dyn FnMut(Progress),
    ) -> Result<Option<Vec<Lease>>, Error> {
        let part = options.part.as_ref().map(shortened);
        let request = Request::Load {
            model: model.clone(),
            tier: options.tier,
            no_wait: Some(options.no_wait),
            has_lease: options.has_lease
                || !self.is_for_others && with.is_empty() && own_leases::include_a_part_of(model.digest),
            early: options.early,
            knows_gate: options.early,
            with: Some(with.into()),
            part: part.clone(),
        };
        let mut connection = Connection::ask_unless(&self.socket, request, deadline, || self.check_wanted())?;
        let mut leases: Result<Vec<_>, _> = match self.outcome(&mut connection, deadline, on_progress)? {
            Some(Reply::Ready { part: false, .. }) if part.is_some() => {
                return Err(Error::Protocol("it is older than 0.3.0, and knows no parts".into()));
            }
            Some(Reply::Ready { path, lease, showing, with: others, .. }) if others.len() == with.len() => {
                let offers = [Offer { path, lease, showing }].into_iter().chain(others);
                let mut part = part.clone();
                let take = |(offer, model)| Lease::take(&self.socket, model, part.take(), offer);
                offers.zip([model].into_iter().chain(with)).map(take).collect()
            }
            Some(other) => return Err(unexpected(&other)),
            None => return Ok(None),
        };
        if let (Ok([first, ..]), Some(part)) = (leases.as_deref_mut(), &part) {
            let Some(ranges) = Ranges::read(&mut connection, part, deadline)? else { return Ok(None) };
            first.ranges = ranges.into();
        }
        // An answer proves that the same agent kept the version in place until we had our lock.
        connection.send(Request::Leased)?;
        match connection.receive(deadline)? {
            Some(Reply::Done { .. }) if self.checks_itself => leases.map(Some),
            Some(Reply::Done { .. }) => leases?.into_iter().map(|it| it.guarded().map(Some)).collect(),
            Some(other) => Err(unexpected(&other)),
            None => Ok(None),
        }
    }
}
