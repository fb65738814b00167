//! The names by which a gate and its readers understand each other. `docs/socket-protocol.md` tells them for
//! other languages.

/// The folder in a tier's root that has the gates' mount points.
pub const GATES: &str = "gates";
/// An extended attribute of a gated directory: [`GATED`], or why the gate cannot serve the process that asks.
pub const VERDICT_ATTRIBUTE: &str = "user.chainload.gate";
pub const GATED: &str = "ok";
/// An extended attribute that only a file which has not arrived has.
pub const LATE_ATTRIBUTE: &str = "user.chainload.late";
/// In the mode of a gate's FIFO, while the version is whole and no path leads through the gate.
pub const BYPASSED: u32 = 0o100;
/// In the same mode, once nothing is open in the gate either.
pub const UNUSED: u32 = 0o010;
