//! An agent plans on one thread. Work keeps that busy, and what falls due meanwhile waits its turn.
//!
//! The prices fit a real planner, which used 0.65 CPU-s for each load of 13 s among 150 racks.

use std::collections::VecDeque;

use super::{Due, Task, World};
use crate::{HostId, Time};

#[derive(Clone, Copy)]
pub enum Work {
    /// Either end of a handshake.
    Call,
    /// Sent or heard.
    Message,
    /// Of a state machine with so many connections.
    Tick(usize),
}

#[derive(Default)]
pub struct Cpu {
    busy_until: Time,
    /// A [`Due::Cpu`] is on the agenda for as long as there are any.
    waiting: VecDeque<Task>,
}

impl World<'_> {
    pub(super) fn charge(&mut self, host: HostId, work: Work) {
        let Some(cores) = self.scenario.fleet.cores else { return };
        let micros = match work {
            Work::Call => 300,
            Work::Message => 30,
            Work::Tick(lines) => 30 + 8 * lines as u64,
        };
        let (cost, cpu) = (Time::from_micros(micros).div_f64(cores), &mut self.hosts[host].cpu);
        cpu.busy_until = cpu.busy_until.max(self.agenda.now) + cost;
        self.report.traffic[host].cpu += Time::from_micros(micros);
    }

    /// Returns false if the task need not wait.
    pub(super) fn wait_for_cpu(&mut self, host: HostId, task: Task) -> bool {
        let cpu = &mut self.hosts[host].cpu;
        if cpu.waiting.is_empty() {
            if cpu.busy_until <= self.agenda.now {
                return false;
            }
            self.agenda.at(cpu.busy_until, Due::Cpu(host));
        }
        cpu.waiting.push_back(task);
        true
    }

    pub(super) fn run_next(&mut self, host: HostId) {
        let task = self.hosts[host].cpu.waiting[0];
        self.perform_now(host, task);
        let cpu = &mut self.hosts[host].cpu;
        cpu.waiting.pop_front();
        if !cpu.waiting.is_empty() {
            self.agenda.at(cpu.busy_until, Due::Cpu(host));
        }
    }
}
