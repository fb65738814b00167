//! `oci://REGISTRY/REPO@DIGEST`: an artifact whose layers are files, or uncompressed archives of them.

pub mod archive;
pub mod artifact;
mod credential;
pub mod descriptor;
pub mod entries;
pub mod layer;
pub mod repository;
pub mod tree;
