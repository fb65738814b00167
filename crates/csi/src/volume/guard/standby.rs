//! A thread of the plug-in that holds the gate's device too, in case the guard is killed along with the gate.
//!
//! The volume's own thread cannot, since it makes calls into the gate, and would wait for itself.

use std::{io, path::Path, sync::Weak, thread, time::Instant};

use chainload_client::{BETWEEN_CHECKS, device::HeldDevice};
use chainload_gate::ALIVE;

use super::duty::FOR_LATE_CONTAINERS;
use crate::volume::{
    Record,
    containers::Containers,
    watch::{has_no_writer, living_gate},
};

/// It ends with the gate, or once it is not `wanted`. With no gate there is none.
pub fn start(record: &Record, lease: &Path, wanted: Weak<()>) -> io::Result<()> {
    let Some((gate, alive)) = living_gate(lease) else { return Ok(()) };
    let Some(device) = HeldDevice::of(lease.with_file_name(ALIVE)) else { return Ok(()) };
    let (pod, folder) = (record.request.pod.clone(), record.folder().to_owned());
    let stand_by = move || {
        while !has_no_writer(&alive) {
            if wanted.strong_count() == 0 {
                return;
            }
            thread::sleep(BETWEEN_CHECKS);
        }
        let (containers, died) = (Containers { pod: &pod, folder: &folder }, Instant::now());
        containers.kill_those_in(gate);
        while died.elapsed() < FOR_LATE_CONTAINERS {
            thread::sleep(BETWEEN_CHECKS);
            containers.kill_those_in(gate);
        }
        drop(device);
    };
    thread::Builder::new().name("standby".into()).spawn(stand_by).map(drop)
}
