//! What local servers say that they are serving. Each is listed for as long as its connection lasts.

use std::sync::{Arc, Weak};

use chainload_client::status::Server;
use parking_lot::Mutex;

/// Of each text. With 512 clients, a node's status thus grows by 2 MB at most.
const MAX_CHARS: usize = 400;

#[derive(Clone, Default)]
pub struct Servers(Arc<Mutex<Vec<Weak<Server>>>>);

impl Servers {
    /// It is listed until the result is dropped.
    pub fn enter(&self, server: Server) -> Arc<Server> {
        let one_line = |text: String| {
            text.chars().take(MAX_CHARS).map(|c| if c.is_control() { ' ' } else { c }).collect()
        };
        let server =
            Arc::new(Server { tag: one_line(server.tag), note: server.note.map(one_line), ..server });
        let mut all = self.0.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&server));
        server
    }

    pub fn list(&self) -> Vec<Server> {
        self.0.lock().iter().filter_map(Weak::upgrade).map(|it| Server::clone(&it)).collect()
    }
}
