//! Chunks and manifests, to and from other agents.

#[path = "../../../transport/src/allowance.rs"]
pub mod allowance;
#[path = "../../../transport/src/call.rs"]
pub mod call;
#[path = "../control/claims.rs"]
pub mod claims;
#[path = "../../../origin/src/loose.rs"]
pub mod loose;
#[path = "../../../origin/src/manifests.rs"]
pub mod manifests;
#[path = "../names.rs"]
pub mod names;
#[path = "../../../transport/src/tcp/pipe.rs"]
pub mod pipe;
#[path = "../../../transport/src/protocol.rs"]
pub mod protocol;
#[path = "../../../transport/src/tcp/server.rs"]
pub mod server;
#[path = "../../../transport/src/serving.rs"]
pub mod serving;
#[path = "../index/shared_cap.rs"]
pub mod shared_cap;
