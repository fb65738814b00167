use std::io::{ErrorKind, Write};

use chainload_wire::{Security, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Authority, Server, secret, trusting};

fn plain_and_encrypted() -> [Security; 3] {
    [trusting("s"), secret("s"), Authority::new("ours").member(Some("s"))]
}

#[tokio::test]
async fn part_of_a_file_arrives_intact_between_two_frames() {
    // More than the socket buffers hold, so that sends come up short.
    let mut content = vec![0; 20_000_003];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(&content).unwrap();
    let part = &content[7..content.len() - 5];

    for security in plain_and_encrypted() {
        let (mut near, mut far) = Server::start(security.clone()).connect(security).await.unwrap();
        let send = async {
            frame::write(&mut far, "before").await.unwrap();
            match far.is_encrypted() {
                true => far.write_all(part).await.unwrap(),
                false => far.in_the_clear().unwrap().send_file(&file, 7, part.len()).await.unwrap(),
            }
            frame::write(&mut far, "after").await.unwrap();
        };
        let receive = async {
            assert_eq!(frame::read::<String>(&mut near, 100).await.unwrap(), "before");
            let mut received = vec![0; part.len()];
            near.read_exact(&mut received).await.unwrap();
            assert!(received == part);
            assert_eq!(frame::read::<String>(&mut near, 100).await.unwrap(), "after");
        };
        tokio::join!(send, receive);

        assert_eq!(far.is_encrypted(), far.in_the_clear().is_none());
        if let Some(mut socket) = far.in_the_clear() {
            let past_the_end = socket.send_file(&file, content.len() as u64 - 1, 2).await;
            assert_eq!(past_the_end.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        }
    }
}

#[tokio::test]
async fn a_connection_moves_to_another_runtime_with_its_unread_bytes() {
    for security in plain_and_encrypted() {
        let (mut near, mut far) = Server::start(security.clone()).connect(security).await.unwrap();
        near.write_all(&[1, 2]).await.unwrap();
        near.flush().await.unwrap();
        assert_eq!(far.read_u8().await.unwrap(), 1);

        let detached = far.detach().unwrap();
        let elsewhere = std::thread::spawn(|| {
            tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap().block_on(async {
                let mut far = detached.attach().unwrap();
                let unread = far.read_u8().await.unwrap();
                frame::write(&mut far, &unread).await.unwrap();
            });
        });
        // Our own runtime is blocked meanwhile.
        elsewhere.join().unwrap();
        assert_eq!(frame::read::<u8>(&mut near, 1).await.unwrap(), 2);
    }
}

#[tokio::test]
async fn bytes_written_ahead_wait_for_those_that_follow() {
    for security in plain_and_encrypted() {
        let (mut near, mut far) = Server::start(security.clone()).connect(security).await.unwrap();
        for _each_way in 0..2 {
            let began = std::time::Instant::now();
            far.write_ahead(b"head").await.unwrap();
            let arrived = rustix::io::ioctl_fionread(near.tcp()).unwrap();
            // The kernel keeps them for only 200 ms.
            assert!(arrived == 0 || began.elapsed().as_millis() >= 200, "{arrived} bytes went alone");
            far.write_all(b"body").await.unwrap();
            far.flush().await.unwrap();
            assert_eq!(&near.read_u64().await.unwrap().to_be_bytes(), b"headbody");
            std::mem::swap(&mut near, &mut far);
        }
    }
}
