//! A bucket's settings and its login, which are settled once, when the store is opened.
//!
//! Each cloud chooses exactly one login, and never falls back to another. The machine's own identity is chosen only if
//! no setting speaks of a different one: see [`Settings::check_none_of`].

mod aws;
mod aws_profile;
mod aws_sdk;
mod azure;
mod google;
mod login;
mod session;
mod settings;

use std::sync::Arc;

pub use login::LoginError;
use object_store::{ObjectStore, multipart::MultipartStore, path::Path, prefix::PrefixStore};
use url::Url;

pub use self::settings::Outcome;
use self::settings::Settings;

/// Gives a client with connections of its own. All of a store's clients share one login.
pub type Connect = Arc<dyn Fn() -> Outcome<Client> + Send + Sync>;

#[derive(Clone)]
pub struct Client {
    pub objects: Arc<dyn ObjectStore>,
    /// The same one, if it is a bucket's.
    pub multipart: Option<Arc<dyn MultipartStore>>,
    /// The whole bucket, and the store's place in it.
    pub bucket: Option<(Arc<dyn ObjectStore>, Path)>,
}

/// With whom it logs in as, in words that hold no secret.
pub fn open(url: &Url) -> Outcome<(Connect, String)> {
    let (bucket, prefix) = (&url[..url::Position::BeforePath], Path::from_url_path(url.path())?);
    let settings = Settings::new(std::env::vars_os(), url);
    // The three builders have the same methods, but no trait in common.
    macro_rules! open {
        ($cloud:ident) => {{
            let (builder, identity) = $cloud::configure(&settings)?;
            let server = super::requests::Server::Bucket(identity.clone());
            let builder = builder
                .with_url(bucket)
                .with_retry(super::requests::one_attempt())
                .with_http_connector(server);
            let login = login::on_own_thread(builder.clone().build()?.credentials())?;
            let builder = builder.with_credentials(login);
            let connect = move || {
                let whole = builder.clone().build()?;
                let objects = Arc::new(PrefixStore::new(whole.clone(), prefix.clone()));
                Ok(Client {
                    multipart: Some(objects.clone()),
                    objects,
                    bucket: Some((Arc::new(whole), prefix.clone())),
                })
            };
            Ok((Arc::new(connect), identity))
        }};
    }
    match url.scheme() {
        "s3" | "s3a" => open!(aws),
        "gs" => open!(google),
        "az" | "azure" | "abfs" | "abfss" => open!(azure),
        _ => Err("unknown scheme; use a directory, or file, http, https, s3, gs or az".into()),
    }
}
