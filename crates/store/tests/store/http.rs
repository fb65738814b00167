//! A plain file server that knows only GET and Range, and misbehaves to order.

use std::{collections::VecDeque, path::PathBuf, sync::Arc, time::Duration};

use chainload_store::StoreError;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    time::sleep,
};

use crate::*;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Status(u16),
    CloseHalfway,
    StallHalfway,
    AnswerAfter(Duration),
    BytePer(Duration),
    IgnoreRange,
}

#[derive(Default)]
struct Script {
    faults: VecDeque<Fault>,
    /// Other than probes, which ask whether the store is alive and are not subject to `faults`.
    requests: usize,
    probes: usize,
    probe_fault: Option<Fault>,
    connections: usize,
}

impl Script {
    fn fault_for(&mut self, request: &str) -> Option<Fault> {
        if request.starts_with("GET /models/.chainload/probe ") {
            self.probes += 1;
            return self.probe_fault;
        }
        self.requests += 1;
        self.faults.pop_front()
    }
}

struct Server {
    root: tempfile::TempDir,
    script: Arc<Mutex<Script>>,
    store: Store,
}

impl Server {
    /// Serves the file `ten`, and whatever else is put under `root/models`.
    async fn start(faults: &[Fault]) -> Self {
        let root = tempfile::tempdir().unwrap();
        write(root.path(), &[("models/ten", (0..10).collect())]);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = Store::open(&format!("http://{}/models/", listener.local_addr().unwrap())).unwrap();
        let script = Arc::new(Mutex::new(Script { faults: faults.to_vec().into(), ..Script::default() }));
        let (served, shared) = (root.path().to_owned(), script.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                shared.lock().connections += 1;
                stream.set_nodelay(true).unwrap();
                tokio::spawn(serve(BufReader::new(stream), served.clone(), shared.clone()));
            }
        });
        Self { root, script, store }
    }
}

async fn serve(mut stream: BufReader<TcpStream>, root: PathBuf, script: Arc<Mutex<Script>>) -> Option<()> {
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            stream.read_line(&mut head).await.ok().filter(|&read| read > 0)?;
        }
        let fault = script.lock().fault_for(&head);
        let (head, body) = answer(&head, &root, fault);
        if let Some(Fault::AnswerAfter(delay)) = fault {
            sleep(delay).await;
        }
        stream
            .write_all(format!("HTTP/1.1 {head}\r\ncontent-length: {}\r\n\r\n", body.len()).as_bytes())
            .await
            .ok()?;
        match fault {
            Some(Fault::CloseHalfway) => return stream.write_all(&body[..body.len() / 2]).await.ok(),
            Some(Fault::StallHalfway) => {
                stream.write_all(&body[..body.len() / 2]).await.ok()?;
                std::future::pending().await
            }
            Some(Fault::BytePer(gap)) => {
                for byte in body {
                    sleep(gap).await;
                    stream.write_u8(byte).await.ok()?;
                }
            }
            _ => stream.write_all(&body).await.ok()?,
        }
    }
}

fn answer(request: &str, root: &Path, fault: Option<Fault>) -> (String, Vec<u8>) {
    let bare = |status: u16| (format!("{status} Sorry"), Vec::new());
    let Some(target) = request.strip_prefix("GET ").and_then(|rest| rest.split(' ').next()) else {
        return bare(501);
    };
    if let Some(Fault::Status(status)) = fault {
        return bare(status);
    }
    let path =
        url::Url::parse(&format!("file://{}{target}", root.display())).unwrap().to_file_path().unwrap();
    let Some(file) = fs::read(path).ok().filter(|_| !target.contains("//")) else { return bare(404) };
    let range = request.lines().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
    let Some((first, last)) = range.filter(|_| !matches!(fault, Some(Fault::IgnoreRange))) else {
        return ("200 OK\r\netag: \"1\"".to_owned(), file);
    };
    let (first, last): (usize, usize) = (first.parse().unwrap(), last.parse().unwrap());
    if first >= file.len() {
        return bare(416);
    }
    let last = last.min(file.len() - 1);
    let head = format!("206 Partial\r\netag: \"1\"\r\ncontent-range: bytes {first}-{last}/{}", file.len());
    (head, file[first..=last].to_vec())
}

#[tokio::test]
async fn a_version_loads_with_one_get_for_each_chunk_on_a_kept_connection() {
    let (server, files) = (Server::start(&[]).await, checkpoint());
    write(&server.root.path().join("models/my model"), &files);
    let directory = open(&server.root.path().join("models"));
    let model = publish(&directory, "my model", "org/m").await;
    assert_holds(&server.store, &model, &files).await;
    let chunks = directory.manifest(&model).await.unwrap().chunk_count() as usize;
    assert_eq!(server.script.lock().requests, chunks + 2);
    assert_eq!(server.script.lock().probes, 0);
    assert_eq!(server.script.lock().connections, 1);

    let tag = directory.tag(&model, "prod").await.unwrap();
    server.script.lock().faults.extend([Fault::Status(503), Fault::CloseHalfway]);
    assert_eq!(server.store.resolve(&tag).await.unwrap(), model);
    let unknown = ModelRef { digest: Digest::of(b""), ..model };
    assert!(matches!(server.store.manifest(&unknown).await, Err(StoreError::UnknownVersion(_))));
    assert!(server.store.versions(None).await.unwrap_err().to_string().contains("can only be read"));
}

#[tokio::test]
async fn failures_are_sorted_by_who_can_mend_them_and_never_retried() {
    use Fault::*;
    let passing =
        [Status(429), Status(500), Status(503), CloseHalfway, StallHalfway].map(|fault| (fault, false));
    let lasting = [Status(401), Status(403), Status(404), IgnoreRange].map(|fault| (fault, true));
    for (fault, permanent) in passing.into_iter().chain(lasting) {
        let server = Server::start(&[fault]).await;
        let error = server.store.read("ten", 2, 4).await.unwrap_err();
        assert_eq!(error.is_permanent(), permanent, "{fault:?}: {error}");
        assert!(error.to_string().contains("ten"), "{error}");
        assert_eq!(server.script.lock().requests, 1, "{fault:?}");
        assert_eq!(server.script.lock().probes, usize::from(matches!(fault, StallHalfway)), "{fault:?}");
        assert_eq!(server.store.read("ten", 2, 4).await.unwrap(), [2, 3, 4, 5]);
    }
}

#[tokio::test]
async fn a_shrunk_file_is_told_from_a_store_that_is_down() {
    let server = Server::start(&[]).await;
    assert!(matches!(server.store.read("ten", 8, 4).await, Err(StoreError::Shrunk(_))));
    assert!(matches!(server.store.read("ten", 10, 4).await, Err(StoreError::Shrunk(_))));
    let down = Store::open("http://127.0.0.1:1").unwrap();
    assert!(!down.read("ten", 0, 4).await.unwrap_err().is_permanent());
}

#[tokio::test]
async fn a_lookup_that_gets_no_answer_is_raced_on_another_connection() {
    let server = Server::start(&[Fault::AnswerAfter(Duration::from_secs(3600)); 2]).await;
    let model = publish(&open(&server.root.path().join("models")), "ten", "m").await;
    server.store.locate(&model).await.unwrap();
    assert_eq!(server.script.lock().requests, 3);
}

#[tokio::test]
async fn a_read_whose_own_connection_gets_no_answer_takes_one_that_falls_idle() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, listener) = (socket.local_addr().unwrap(), socket.listen(0).unwrap());
    let Server { root, script, .. } = Server::start(&[Fault::AnswerAfter(Duration::from_millis(300))]).await;
    let store = Store::open(&format!("http://{address}/models/")).unwrap();
    let second = async {
        let only = BufReader::new(listener.accept().await.unwrap().0);
        // With the backlog full, the kernel drops every later call.
        let _in_the_way = TcpStream::connect(address).await.unwrap();
        tokio::spawn(serve(only, root.path().into(), script.clone()));
        store.read("ten", 2, 1).await
    };
    let (first, second) = tokio::join!(store.read("ten", 1, 1), second);
    assert_eq!((first.unwrap(), second.unwrap(), script.lock().requests), (vec![1], vec![2], 2));
}

#[tokio::test]
async fn a_trickle_is_not_a_stall() {
    let server = Server::start(&[Fault::BytePer(Duration::from_millis(400))]).await;
    assert_eq!(server.store.read("ten", 0, 10).await.unwrap(), Vec::from_iter(0..10));
}

#[tokio::test]
async fn a_read_that_a_probe_overtakes_gets_time_to_recover_from_loss() {
    let server = Server::start(&[Fault::AnswerAfter(Duration::from_secs(4))]).await;
    assert_eq!(server.store.read("ten", 1, 1).await.unwrap(), [1]);
}

#[tokio::test]
async fn a_store_that_is_always_slow_to_answer_is_learnt() {
    let server = Server::start(&[Fault::AnswerAfter(Duration::from_secs(9)); 3]).await;
    assert!(!server.store.read("ten", 0, 1).await.unwrap_err().is_permanent());
    assert_eq!(server.store.read("ten", 1, 1).await.unwrap(), [1]);
    assert_eq!(server.store.read("ten", 2, 1).await.unwrap(), [2]);
}

#[tokio::test]
async fn slow_weights_are_learnt_though_the_stores_own_files_come_at_once() {
    let server = Server::start(&[]).await;
    let published = publish(&open(&server.root.path().join("models")), "ten", "m").await;
    for _ in 0..4 {
        server.script.lock().faults = [Fault::AnswerAfter(Duration::from_secs(26))].into();
        if server.store.read("ten", 1, 1).await.is_ok() {
            return;
        }
        for _ in 0..3 {
            server.store.manifest(&published).await.unwrap();
        }
    }
    panic!("every read is dropped");
}

#[tokio::test]
async fn a_silent_read_that_nothing_overtakes_is_awaited_but_not_for_ever() {
    let (late, never) = (Duration::from_secs(4), Duration::from_secs(3600));
    let read_after = async |delay| {
        let server = Server::start(&[Fault::AnswerAfter(delay)]).await;
        server.script.lock().probe_fault = Some(Fault::AnswerAfter(never));
        server.store.read("ten", 1, 1).await
    };
    let (late, never) = tokio::join!(read_after(late), read_after(never));
    assert_eq!(late.unwrap(), [1]);
    assert!(!never.unwrap_err().is_permanent());
}

#[tokio::test]
async fn a_store_that_takes_over_a_second_to_connect_to_is_not_unreachable() {
    // While the backlog is full, the kernel drops our first packet. It is sent again after a second.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, listener) = (socket.local_addr().unwrap(), socket.listen(0).unwrap());
    let _in_the_way = TcpStream::connect(address).await.unwrap();
    let root = Server::start(&[]).await.root;
    tokio::spawn(async move {
        sleep(Duration::from_millis(500)).await;
        drop(listener.accept().await);
        serve(BufReader::new(listener.accept().await.ok()?.0), root.path().into(), Arc::default()).await;
        root.close().ok()
    });
    let store = Store::open(&format!("http://{address}/models/")).unwrap();
    assert_eq!(store.read("ten", 1, 1).await.unwrap(), [1]);
}

/// Reads these stretches of `ten` as one run. Each gives its bytes, or whether its error would come again.
fn read_run(
    server: &Server,
    stretches: &[(u64, u32)],
) -> Vec<tokio::task::JoinHandle<Result<Vec<u8>, bool>>> {
    let run = server.store.begin_run();
    let read = |&(offset, len): &(u64, u32)| {
        let (store, run) = (server.store.clone(), run.clone());
        tokio::spawn(async move {
            let stretch = chainload_store::Stretch::raw("ten".into(), offset, len);
            let (bytes, outcome) = store.read_along(Some(run), &stretch, Vec::new()).await;
            outcome.map(|()| bytes).map_err(|error| error.is_permanent())
        })
    };
    stretches.iter().map(read).collect()
}

async fn outcomes_of_run(server: &Server, stretches: &[(u64, u32)]) -> Vec<Result<Vec<u8>, bool>> {
    futures::future::try_join_all(read_run(server, stretches)).await.unwrap()
}

#[tokio::test]
async fn neighbours_in_a_run_share_a_request_and_leave_its_connection_free() {
    let server = Server::start(&[]).await;
    for _ in 0..2 {
        let read = outcomes_of_run(&server, &[(3, 2), (0, 3), (5, 1)]).await;
        assert_eq!(read, [Ok(vec![3, 4]), Ok(vec![0, 1, 2]), Ok(vec![5])]);
    }
    assert!(matches!(*server.script.lock(), Script { requests: 2, connections: 1, .. }));
    assert_eq!(outcomes_of_run(&server, &[(0, 1), (2, 1)]).await, [Ok(vec![0]), Ok(vec![2])]);
    assert_eq!(server.script.lock().requests, 4, "what lies between them is not read");
}

#[tokio::test]
async fn each_read_of_a_run_ends_with_its_own_bytes_and_has_its_own_error() {
    let server = Server::start(&[Fault::StallHalfway, Fault::CloseHalfway]).await;
    let [first, second] = read_run(&server, &[(0, 4), (4, 6)]).try_into().unwrap();
    assert_eq!(first.await.unwrap(), Ok(vec![0, 1, 2, 3]));
    assert!(!second.is_finished());
    second.abort();
    let cut = outcomes_of_run(&server, &[(0, 2), (2, 4), (6, 2)]).await;
    assert_eq!(cut, [Ok(vec![0, 1]), Err(false), Err(false)]);
    assert_eq!(server.script.lock().requests, 2, "a passing fault is not waited out again");
    let shrunk = outcomes_of_run(&server, &[(6, 2), (8, 4), (12, 4)]).await;
    assert_eq!(shrunk, [Ok(vec![6, 7]), Err(true), Err(true)]);
}

#[tokio::test]
async fn a_run_goes_on_without_a_read_that_is_dropped_or_late() {
    let server = Server::start(&[Fault::BytePer(Duration::from_millis(20))]).await;
    let [first, second, third] = read_run(&server, &[(0, 1), (1, 5), (6, 4)]).try_into().unwrap();
    first.await.unwrap().unwrap();
    second.abort();
    assert_eq!(third.await.unwrap(), Ok(vec![6, 7, 8, 9]));
    let run = server.store.begin_run();
    for offset in [0, 1] {
        let stretch = chainload_store::Stretch::raw("ten".into(), offset, 1);
        assert_eq!(server.store.read_along(Some(run.clone()), &stretch, Vec::new()).await.0, [offset as u8]);
    }
}
