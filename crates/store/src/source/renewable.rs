//! Logins and signed links: many reads share one until it stops working, and then one of them gets the next.

use std::{collections::HashMap, sync::Arc};

/// Peers choose the keys. Forgetting costs only lookups, and a large version has about a thousand files.
const MAX_KEYS: usize = 8192;

#[derive(Clone)]
pub struct Renewables<T>(Arc<parking_lot::Mutex<HashMap<String, Renewable<T>>>>);

#[derive(Clone)]
pub struct Renewable<T>(Arc<tokio::sync::Mutex<Option<T>>>);

impl<T: Clone> Renewables<T> {
    pub fn of(&self, key: &str) -> Renewable<T> {
        let mut all = self.0.lock();
        if all.len() >= MAX_KEYS {
            all.clear();
        }
        all.entry(key.to_owned()).or_insert_with(|| Renewable(Arc::default())).clone()
    }
}

impl<T> Default for Renewables<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + PartialEq> Renewable<T> {
    pub async fn get(&self) -> Option<T> {
        self.0.lock().await.clone()
    }

    /// Runs `fetch` only if nobody else has replaced `stale` meanwhile.
    pub async fn renew<E>(
        &self,
        stale: Option<T>,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut current = self.0.lock().await;
        match current.clone() {
            Some(fresh) if *current != stale => Ok(fresh),
            _ => Ok(current.insert(fetch.await?).clone()),
        }
    }
}
