//! How an agent talks to the Kubernetes API, against a server whose every answer is scripted.

use std::{
    fs,
    net::ToSocketAddrs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use chainload_registry::KubernetesConfig;
use parking_lot::Mutex;
use serde_json::json;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, timeout},
};

use crate::*;

const OK: &str = "200 OK";

/// Asks for times of use, and for nothing else that is answered.
struct Client {
    registry: Registry,
    dir: TempDir,
}

impl Client {
    fn of(server: &str) -> Self {
        let dir = TempDir::new().unwrap();
        let text = json!({
            "clusters": [{"name": "it", "cluster": {"server": format!("http://{server}")}}],
            "users": [{"name": "it", "user": {"tokenFile": "token"}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "current-context": "it",
        });
        let kubeconfig = dir.path().join("kubeconfig");
        fs::write(&kubeconfig, text.to_string()).unwrap();
        fs::write(dir.path().join("token"), "first").unwrap();
        let backend =
            Backend::Kubernetes(KubernetesConfig { fleet: "f".into(), kubeconfig: Some(kubeconfig) });
        Self { registry: start(&backend, "a1", None), dir }
    }

    /// Makes a request for each of up to sixteen shards, all at once.
    async fn is_answered(&self, names: usize) -> bool {
        self.registry.times_of_use(&Vec::from_iter((0..names).map(|it| it.to_string()))).await.is_ok()
    }
}

/// `answer` takes the connection's number and the request's head, and gives a status, or nothing ever.
fn serve(
    listener: TcpListener,
    answer: impl Fn(usize, &str) -> Option<&'static str> + Send + Sync + 'static,
) {
    serve_bodies(listener, move |number, head| {
        head.contains("-uses-").then(|| answer(number, head))?.map(|status| (status, "{}".into()))
    })
}

fn serve_bodies(
    listener: TcpListener,
    answer: impl Fn(usize, &str) -> Option<(&'static str, String)> + Send + Sync + 'static,
) {
    let answer = Arc::new(answer);
    tokio::spawn(async move {
        for number in 0.. {
            let (mut stream, answer) = (BufReader::new(listener.accept().await.unwrap().0), answer.clone());
            tokio::spawn(async move {
                let mut head = String::new();
                while stream.read_line(&mut head).await.is_ok_and(|count| count > 0) {
                    let Some(head) = head.ends_with("\r\n\r\n").then(|| std::mem::take(&mut head)) else {
                        continue;
                    };
                    let length =
                        head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
                    _ = stream.read_exact(&mut vec![0; length.unwrap_or(0)]).await;
                    if let Some((status, body)) = answer(number, &head) {
                        let reply =
                            format!("HTTP/1.1 {status}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
                        _ = stream.write_all(reply.as_bytes()).await;
                    }
                }
            });
        }
    });
}

async fn client_of(answer: impl Fn(usize, &str) -> Option<&'static str> + Send + Sync + 'static) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::of(&listener.local_addr().unwrap().to_string());
    serve(listener, answer);
    client
}

#[tokio::test]
async fn a_request_that_is_turned_away_is_repeated_when_the_server_says() {
    let times = Arc::new(Mutex::new(Vec::new()));
    let asked = times.clone();
    let client = client_of(move |_, _| {
        let mut asked = asked.lock();
        asked.push(Instant::now());
        Some(if asked.len() == 1 { "429 Too Many Requests\r\nRetry-After: 2" } else { OK })
    });
    assert!(client.await.is_answered(1).await);
    let [first, second] = times.lock()[..] else { panic!("it did not ask twice") };
    assert!(second - first >= Duration::from_secs(2));
}

#[tokio::test]
async fn a_renewed_token_is_used_at_once_even_if_it_ends_in_a_newline() {
    let token = Arc::new(Mutex::new("first"));
    let valid = token.clone();
    let client = client_of(move |_, head| {
        Some(if head.contains(&format!("Bearer {}\r\n", valid.lock())) { OK } else { "401 Unauthorized" })
    });
    let client = client.await;
    assert!(client.is_answered(1).await);
    *token.lock() = "second";
    assert!(!client.is_answered(1).await);
    fs::write(client.dir.path().join("token"), "second\n").unwrap();
    // Whatever that says by now is for another cluster.
    fs::write(client.dir.path().join("kubeconfig"), "{}").unwrap();
    assert!(client.is_answered(1).await);
}

#[tokio::test]
async fn once_a_connection_is_silent_no_older_one_is_tried() {
    let (opened, dead) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let (seen, silent) = (opened.clone(), dead.clone());
    let client = client_of(move |number, _| {
        seen.fetch_max(number + 1, Relaxed);
        (number >= silent.load(Relaxed)).then_some(OK)
    });
    let client = client.await;
    assert!(client.is_answered(100).await && opened.load(Relaxed) > 4);
    dead.store(opened.load(Relaxed), Relaxed);
    assert!(timeout(Duration::from_millis(100), client.is_answered(1)).await.is_err());
    assert!(client.is_answered(1).await);
}

#[tokio::test]
async fn one_request_with_no_answer_costs_no_connection_that_others_are_answered_on() {
    let (opened, must_hang) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let (seen, hangs) = (opened.clone(), must_hang.clone());
    let client = client_of(move |number, _| {
        seen.fetch_max(number + 1, Relaxed);
        (hangs.swap(0, Relaxed) == 0).then_some(OK)
    });
    let client = client.await;
    assert!(client.is_answered(100).await && opened.load(Relaxed) > 4);
    let before = opened.load(Relaxed);
    must_hang.store(1, Relaxed);
    tokio::select! {
        _ = client.is_answered(1) => panic!("it was answered"),
        () = async {
            until("the request", || must_hang.load(Relaxed) == 0).await;
            assert!(client.is_answered(1).await);
        } => {}
    }
    assert!(client.is_answered(1).await);
    assert_eq!(opened.load(Relaxed), before);
}

#[tokio::test]
async fn neither_a_failed_heartbeat_nor_a_refused_or_ended_watch_costs_a_view_or_a_second_list() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (client, counts) =
        (Client::of(&listener.local_addr().unwrap().to_string()), Arc::new(Mutex::new([0; 2])));
    let (own, seen) = (Mutex::new(json!({})), counts.clone());
    serve_bodies(listener, move |_, head| {
        let (mut words, [lists, watches]) = (head.split([' ', '?']), &mut *seen.lock());
        let (verb, name) = (words.next()?, words.next()?.rsplit('/').next()?);
        Some(match (verb, name) {
            ("GET", "configmaps") if head.contains("watch=true") => {
                *watches += 1;
                (if *watches == 1 { "429 Too Many Requests" } else { OK }, String::new())
            }
            ("GET", "configmaps") => {
                *lists += 1;
                (OK, json!({"metadata": {"resourceVersion": "7"}, "items": [*own.lock()]}).to_string())
            }
            ("GET", name) if name.contains("-agent-") => {
                let metadata = json!({"name": name, "resourceVersion": "5", "labels": {"chainload/audience": "everyone"}});
                *own.lock() = json!({"metadata": metadata, "data": {"text": json!(peer("a1")).to_string()}});
                (OK, own.lock().to_string())
            }
            ("PATCH", _) => ("500 Internal Server Error", "{}".into()),
            _ => return None,
        })
    });
    assert_eq!(first_view(&client.registry).await, view(&["a1"], &["a1"]));
    until("three watches", || counts.lock()[1] >= 3).await;
    assert_eq!(counts.lock()[0], 1);
}

#[tokio::test]
async fn a_dead_address_of_the_servers_name_hides_no_other() {
    let hosts = tempfile::NamedTempFile::new().unwrap();
    if !has_own_mounts() {
        return;
    }
    fs::write(&hosts, "127.0.0.2 api.test\n127.0.0.3 api.test\n").unwrap();
    rustix::mount::mount_bind(hosts.path(), "/etc/hosts").unwrap();
    let [first, second] = Vec::from_iter("api.test:0".to_socket_addrs().unwrap())[..] else { panic!() };
    let (alive, dead) = (TcpListener::bind(second).await.unwrap(), TcpSocket::new_v4().unwrap());
    let port = alive.local_addr().unwrap().port();
    // Once its backlog is full, it drops every call.
    dead.bind((first.ip(), port).into()).unwrap();
    let dead = dead.listen(0).unwrap();
    let _waiting = TcpStream::connect(dead.local_addr().unwrap()).await.unwrap();
    serve(alive, |_, _| Some(OK));
    assert!(Client::of(&format!("api.test:{port}")).is_answered(1).await);
}
