//! Against s3s-fs, a real S3 server that checks signatures.

use chainload_store::StoreError;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use s3s::{auth::SimpleAuth, service::S3ServiceBuilder};
use tokio::net::TcpListener;

use crate::*;

/// Returns the store's URL, up to its secret key.
pub async fn serve(root: &Path) -> String {
    let mut service = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root).unwrap());
    service.set_auth(SimpleAuth::from_single("me", "right"));
    let (service, listener) = (service.build(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let addr = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            stream.set_nodelay(true).unwrap();
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service.clone()));
        }
    });
    format!("s3://bucket/models?endpoint=http://{addr}&access_key_id=me&secret_access_key=")
}

#[tokio::test]
async fn a_bucket_publishes_lists_tags_and_loads_like_a_directory() {
    let (root, plain, files) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), checkpoint());
    write(&root.path().join("bucket/models/m"), &files);
    write(&root.path().join("bucket/models/m2"), &[("only", vec![1; 10])]);
    write(plain.path(), &files);
    let store = open_bucket(&(serve(root.path()).await + "right"));

    let model = publish(&store, "m", "org/m").await;
    assert_eq!(model, publish(&open(plain.path()), plain.path().to_str().unwrap(), "org/m").await);
    assert_eq!(model, publish(&store, "s3://bucket/models/m/", "org/m").await);
    assert_holds(&store, &model, &files).await;
    assert_holds(&store, &publish(&store, "m2/only", "one").await, &[("only", vec![1; 10])]).await;

    let tag = store.tag(&model, "prod").await.unwrap();
    assert_eq!(store.resolve(&tag).await.unwrap(), model);
    let versions = store.versions(Some("org/m")).await.unwrap().versions;
    assert!(matches!(&versions[..], [only] if only.model == model && only.tags == ["prod"]));

    assert!(matches!(store.read("m/gone", 0, 1).await, Err(StoreError::Missing(_))));
    assert!(matches!(store.read("m2/only", 5, 6).await, Err(StoreError::Shrunk(_))));
    assert!(matches!(store.read("m2/only", 50, 6).await, Err(StoreError::Shrunk(_))));
    assert!(
        store
            .publish("nowhere", "m", &Selection::default(), CHUNK_BYTES, |_, _| {})
            .await
            .unwrap_err()
            .is_permanent()
    );
}

#[tokio::test]
async fn a_bucket_keeps_a_pack() {
    let root = tempfile::tempdir().unwrap();
    write(&root.path().join("bucket/models/m"), &[("a", pack::weights(30_000)), ("b", pack::weights(9000))]);
    let store = open_bucket(&(serve(root.path()).await + "right"));
    let model = publish(&store, "m", "m").await;
    store.pack(&model, |_, _| {}).await.unwrap();
    assert_eq!(pack::packed_bytes(&store, &model).await, 39_000);
}

#[tokio::test]
async fn a_wrong_key_is_denied() {
    let root = tempfile::tempdir().unwrap();
    write(&root.path().join("bucket/models/m"), &[("a", vec![1])]);
    let store = Store::open(&(serve(root.path()).await + "wrong")).unwrap();
    assert!(matches!(store.read("m/a", 0, 1).await, Err(StoreError::Denied { .. })));
    let published = store.publish("m", "m", &Selection::default(), CHUNK_BYTES, |_, _| {}).await;
    assert!(matches!(published, Err(StoreError::Denied { .. })), "{published:?}");
}

#[tokio::test]
async fn an_object_that_the_bucket_unpacks_is_refused_for_good_and_the_error_says_why() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!(
        "s3://bucket?endpoint=http://{}&access_key_id=me&secret_access_key=it",
        listener.local_addr().unwrap()
    );
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            _ = stream.read(&mut [0; 4096]).await;
            let answer =
                "HTTP/1.1 200 OK\r\nx-goog-stored-content-encoding: gzip\r\nConnection: close\r\n\r\n{}";
            _ = stream.write_all(answer.as_bytes()).await;
        }
    });
    let error = open_bucket(&url).read("m/tokenizer.json", 0, 1).await.unwrap_err();
    assert!(error.is_permanent() && error.to_string().contains("gzip"), "{error}");
}
