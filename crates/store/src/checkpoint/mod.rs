//! Whether a set of files is a whole checkpoint, by what they say of themselves and of each other.
//!
//! `claim` reads what one file says, and `rule` compares them all. Neither does I/O: `vouch` fetches the bytes for them.

mod claim;
mod gguf;
mod msgpack;
mod names;
mod onnx;
mod pickle;
mod rule;
mod safetensors;
pub mod stamps;
#[cfg(test)]
mod tests;
mod vouch;
mod walk;
