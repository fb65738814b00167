//! Listing and forgetting the times that are kept for `gc`.

use crate::{Registry, RegistryError};

impl Registry {
    /// The names of all the times of use that begin so.
    pub async fn names_of_uses(&self, start: &str) -> Result<Vec<String>, RegistryError> {
        self.0.driver.names_of_uses(start).await
    }

    pub async fn forget_time_of_use(&self, name: &str) -> Result<(), RegistryError> {
        self.0.driver.forget_time_of_use(name).await
    }
}
