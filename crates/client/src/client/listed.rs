//! Telling the agent of a server that no lease speaks for.

use std::{thread, time::Duration};

use super::Client;
use crate::{Error, connection::Connection, protocol::Request, status::Server};

/// The agent hangs up after 30 s of silence, and one that has restarted hears of us only with the next report.
const BETWEEN_REPORTS: Duration = Duration::from_secs(2);

impl Client {
    /// Has `status` list the server for as long as this process lives.
    pub fn keep_listed(&self, server: &Server) -> ! {
        loop {
            _ = self.report_until_lost(server);
            thread::sleep(BETWEEN_REPORTS);
        }
    }

    fn report_until_lost(&self, server: &Server) -> Result<(), Error> {
        let mut connection = Connection::open(self.socket(), None)?;
        loop {
            connection.send(Request::Serving(server.clone()))?;
            connection.receive(None)?;
            thread::sleep(BETWEEN_REPORTS);
        }
    }
}
