//! `uses/NAME` is an empty file, whose date is the time.

use std::{
    fs::{self, File},
    io,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use super::Directory;
use crate::RegistryError;

impl Directory {
    pub(super) async fn read_times(&self, names: Vec<String>) -> Result<Vec<Option<f64>>, RegistryError> {
        self.look(move |root| names.iter().map(|it| time_of(&root.join("uses").join(it))).collect()).await
    }

    pub(super) async fn raise_time(&self, name: String, time: f64, enough: f64) -> Result<(), RegistryError> {
        self.look(move |root| {
            let folder = root.join("uses");
            if time_of(&folder.join(&name))?.is_some_and(|it| it >= enough) {
                return Ok(());
            }
            fs::create_dir_all(&folder)?;
            File::create(folder.join(name))?.set_modified(UNIX_EPOCH + Duration::from_secs_f64(time))
        })
        .await
    }
}

fn time_of(path: &Path) -> io::Result<Option<f64>> {
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => Ok(Some(found?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64())),
    }
}
