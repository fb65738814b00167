//! One lease, as its keeper holds it.

use std::{
    fs::File,
    os::fd::{OwnedFd, RawFd},
};

use chainload_client::{Check, CheckOrder, Error};
use chainload_process::keeper_locks;

use super::gate::Gate;

pub struct Kept {
    /// Of its descriptor in `run`.
    pub number: RawFd,
    lock: File,
    check: Check,
    gate: Option<Gate>,
}

impl Kept {
    pub fn new(number: RawFd, lock: File, order: &CheckOrder, device: Option<File>) -> Self {
        let check = order.accept();
        keeper_locks::take(&lock);
        Self { number, lock, gate: device.and_then(|it| Gate::with(&check, OwnedFd::from(it).into())), check }
    }

    pub fn check(&self) -> Result<(), Error> {
        self.check.make(&self.lock)
    }

    pub fn gate(&self) -> Option<&Gate> {
        self.gate.as_ref()
    }

    pub fn take_gate(&mut self) -> Option<Gate> {
        self.gate.take()
    }

    pub fn take_gate_if_dead(&mut self) -> Option<Gate> {
        self.gate.take_if(|it| it.has_died())
    }

    pub fn say_that_we_stay(&self) {
        keeper_locks::stay(&self.lock);
    }
}
