//! The difference between two versions of a model, and rebuilding one from the other. No I/O.
//!
//! A difference has a *patch* for each chunk of the new version that is worth one. A patch divides its chunk into
//! *runs*, and says for each where in the base it comes from, and which of its values have moved by how much.
//! docs/guides/differences.md has the format. Nothing in it is trusted: the caller verifies what is rebuilt.

mod bits;
mod changes;
mod matching;
mod patch;
mod rebuild;
mod table;
mod tensors;

pub use changes::Lanes;
pub use matching::Matching;
pub use patch::{Cipher, PatchWriter, RUN_BYTES, Run, Source};
pub use rebuild::{Rebuilder, Step};
pub use table::PatchFile;
