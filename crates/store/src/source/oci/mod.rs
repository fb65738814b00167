//! `oci://REGISTRY/REPO@DIGEST`: an artifact whose layers are files, or uncompressed archives of them.

mod archive;
pub mod artifact;
mod credential;
mod descriptor;
pub mod layer;
pub mod repository;
