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
mod login_error;
mod session;
mod settings;

use std::sync::{Arc, LazyLock};

use object_store::{
    ObjectStore, aws::AmazonS3Builder, list::PaginatedListStore, multipart::MultipartStore, path::Path,
    prefix::PrefixStore,
};
use url::Url;

use self::settings::Settings;
pub use self::{
    login_error::LoginError,
    settings::{FIXED_KEY, NO_LOGIN, Outcome},
};

/// Gives a client with connections of its own. All of a store's clients share one login.
pub type Connect = Arc<dyn Fn() -> Outcome<Client> + Send + Sync>;

type Lazily =
    LazyLock<Option<Box<dyn ObjectStore>>, Box<dyn FnOnce() -> Option<Box<dyn ObjectStore>> + Send>>;

#[derive(Clone)]
pub struct Client {
    pub objects: Arc<dyn ObjectStore>,
    /// The same one, if it is a bucket's.
    pub multipart: Option<Arc<dyn MultipartStore>>,
    /// The whole bucket, and the store's folder in it.
    pub pages: Option<(Arc<dyn PaginatedListStore>, Path)>,
    /// For S3: the same, but it deletes by `DELETE`, where the other sends `DeleteObjects`.
    pub single_deletes: Option<Arc<Lazily>>,
    pub login: Option<Arc<dyn login::Renew>>,
}

/// With whom it logs in as, in words that hold no secret.
pub fn open(url: &Url) -> Outcome<(Connect, String)> {
    let (bucket, prefix) = (&url[..url::Position::BeforePath], Path::from_url_path(url.path())?);
    let settings = Settings::new(std::env::vars_os(), url);
    // The three builders have the same methods, but no trait in common.
    macro_rules! open {
        ($cloud:ident, $builder:ty, $for_single_deletes:expr) => {{
            let (builder, identity) = $cloud::configure(&settings)?;
            let finish = |builder: $builder, bucket: &str, identity| {
                let server = super::requests::Server::Bucket(identity);
                builder
                    .with_url(bucket)
                    .with_retry(super::requests::one_attempt())
                    .with_http_connector(server)
            };
            let builder = finish(builder, bucket, identity.clone());
            let (bucket, same) = (bucket.to_owned(), identity.clone());
            let begin_again = move || match $cloud::configure(&settings)? {
                (builder, identity) if identity == same => {
                    Ok(finish(builder, &bucket, identity).build()?.credentials().clone())
                }
                _ => Err("the settings now give other credentials".into()),
            };
            let login =
                Arc::new(login::Login::new(builder.clone().build()?.credentials().clone(), begin_again)?);
            let builder = builder.with_credentials(login.clone());
            let can_change = identity != NO_LOGIN && !identity.starts_with(FIXED_KEY);
            let connect = move || {
                let whole = builder.clone().build()?;
                let objects = Arc::new(PrefixStore::new(whole.clone(), prefix.clone()));
                Ok(Client {
                    pages: Some((Arc::new(whole), prefix.clone())),
                    multipart: Some(objects.clone()),
                    objects,
                    single_deletes: $for_single_deletes(&builder, &prefix),
                    login: can_change.then(|| login.clone() as _),
                })
            };
            Ok((Arc::new(connect), identity))
        }};
    }
    match url.scheme() {
        "s3" | "s3a" => open!(aws, AmazonS3Builder, for_single_deletes),
        "gs" => open!(google, object_store::gcp::GoogleCloudStorageBuilder, |_, _| None),
        "az" | "azure" | "abfs" | "abfss" => {
            open!(azure, object_store::azure::MicrosoftAzureBuilder, |_, _| None)
        }
        _ => Err("unknown scheme; use a directory, or file, http, https, s3, gs or az".into()),
    }
}

/// It is built on first use, since an agent never deletes.
fn for_single_deletes(builder: &AmazonS3Builder, prefix: &Path) -> Option<Arc<Lazily>> {
    let (builder, prefix) = (builder.clone().with_disable_bulk_delete(true), prefix.clone());
    Some(Arc::new(LazyLock::new(Box::new(|| {
        Some(Box::new(PrefixStore::new(builder.build().ok()?, prefix)) as _)
    }))))
}
