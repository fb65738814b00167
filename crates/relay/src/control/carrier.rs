//! What a line runs on: a connection of its own, or its share of a trunk.

use chainload_transport::trunk::Strand;
use chainload_wire::Connection;

pub enum Carrier {
    Own(Connection),
    Shared(Strand),
}
