//! The files in the three tiers.

mod backend;
mod bus_error;
pub(crate) mod coded;
pub(crate) mod device;
pub(crate) mod disk_copy;
pub(crate) mod early;
pub(crate) mod extent;
pub(crate) mod files;
pub(crate) mod folders;
pub(crate) mod gate;
pub(crate) mod immutable;
mod mapping;
pub(crate) mod model_dir;
mod model_tree;
pub(crate) mod names;
pub(crate) mod open;
pub(crate) mod orphans;
pub(crate) mod readers_view;
pub(crate) mod record;
pub(crate) mod removal;
pub(crate) mod replica;
pub(crate) mod root;
pub(crate) mod stable_path;
pub(crate) mod tracking;
pub(crate) mod unsynced;
pub(crate) mod watcher;
pub(crate) mod withdrawal;
