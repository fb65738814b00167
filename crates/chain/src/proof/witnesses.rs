//! The modules that may attest a proof.

use super::sealed::Witness;

impl Witness for crate::talk::Hearing {}
impl Witness for crate::health::Stops {}
impl Witness for crate::transfer::Fetches {}
impl Witness for crate::plan::Verdict {}
impl Witness for crate::plan::Census {}
impl Witness for crate::plan::Lapse {}
impl Witness for crate::member::Recall {}
