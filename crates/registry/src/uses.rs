//! Times that the registry keeps for `gc`, by name, so that they outlast the node that knew them. Each only rises.

use crate::{Registry, RegistryError, Service};

impl Registry {
    /// If not, nothing is kept.
    pub fn is_shared(&self) -> bool {
        !matches!(self.0.service, Service::Alone)
    }

    /// In Unix seconds.
    pub async fn times_of_use(&self, names: &[String]) -> Result<Vec<Option<f64>>, RegistryError> {
        match &self.0.service {
            Service::Etcd(etcd) => etcd.times_of_use(names).await,
            Service::Directory(directory) => directory.times_of_use(names.into()).await,
            Service::Alone => Ok(vec![None; names.len()]),
        }
    }

    /// Sets it to `time`, unless it is `enough` already. `name` is made of letters and digits.
    pub async fn raise_time_of_use(&self, name: &str, time: f64, enough: f64) -> Result<(), RegistryError> {
        match &self.0.service {
            Service::Etcd(etcd) => etcd.raise_time_of_use(name, time, enough).await,
            Service::Directory(directory) => directory.raise_time_of_use(name.into(), time, enough).await,
            Service::Alone => Ok(()),
        }
    }
}
