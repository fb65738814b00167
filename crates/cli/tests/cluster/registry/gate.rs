//! A proxy in front of etcd, which records what agents send and can hold some of it back.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

const PREFACE_BYTES: usize = 24;
const HEADER_BYTES: usize = 9;
const DATA_FRAME: u8 = 0;

pub struct Gate {
    pub url: String,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub struct State {
    /// All that was sent on each connection.
    pub sent: Vec<Vec<u8>>,
    pub is_shut: bool,
    /// Streams that have begun go on, as renewals do on a member whose disk hangs. New calls get no answer.
    pub is_stalled: bool,
    /// A message with this text in it is this late.
    pub delay: Option<(&'static str, Duration)>,
    /// The next message with these bytes in it is passed on, its connection gets no more answers, and the gate is held.
    pub loses_answer_to: Option<Vec<u8>>,
    deaf: Option<usize>,
    /// New connections wait.
    pub is_held: bool,
    connections: Vec<TcpStream>,
}

impl Gate {
    pub fn open(etcd: SocketAddr) -> io::Result<Self> {
        Self::open_at(([127, 0, 0, 1], 0).into(), etcd)
    }

    pub fn open_at(addr: SocketAddr, etcd: SocketAddr) -> io::Result<Self> {
        let (listener, state) = (TcpListener::bind(addr)?, Arc::<Mutex<State>>::default());
        let gate = Self { url: format!("http://{}", listener.local_addr()?), state: state.clone() };
        thread::spawn(move || {
            for (near, state) in listener.incoming().flatten().map(|near| (near, state.clone())) {
                thread::spawn(move || pass_on(near, etcd, &state));
            }
        });
        Ok(gate)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn hang_up(&self) {
        self.state().connections.drain(..).for_each(|near| _ = near.shutdown(Shutdown::Both));
    }

    pub fn shut(&self) {
        self.state().is_shut = true;
        self.hang_up();
    }

    /// How many connections have carried this text.
    pub fn count(&self, text: &str) -> usize {
        self.state().sent.iter().filter(|sent| contains(sent, text)).count()
    }
}

/// A frame of HTTP/2 at a time.
fn pass_on(mut near: TcpStream, etcd: SocketAddr, state: &Arc<Mutex<State>>) -> io::Result<()> {
    while state.lock().unwrap().is_held {
        thread::sleep(Duration::from_millis(10));
    }
    let (mut far, mut frame) = (TcpStream::connect(etcd)?, vec![0; PREFACE_BYTES]);
    let number = {
        let mut state = state.lock().unwrap();
        if state.is_shut {
            return Ok(());
        }
        state.connections.extend([near.try_clone()?, far.try_clone()?]);
        state.sent.push(Vec::new());
        state.sent.len() - 1
    };
    let (mut answers, mut back) = (far.try_clone()?, near.try_clone()?);
    _ = (far.set_nodelay(true), near.set_nodelay(true));
    let (shared, mut bytes) = (state.clone(), vec![0; 64 << 10]);
    thread::spawn(move || {
        while let len @ 1.. = answers.read(&mut bytes)? {
            if shared.lock().unwrap().deaf != Some(number) {
                back.write_all(&bytes[..len])?;
            }
        }
        io::Result::Ok(())
    });
    near.read_exact(&mut frame)?;
    let (mut is_new_call, mut stream, mut newest) = (false, 0, 0);
    loop {
        let (is_stalled, delay) = {
            let mut state = state.lock().unwrap();
            state.sent[number].extend(&frame);
            if state
                .loses_answer_to
                .take_if(|it| frame.windows(it.len()).any(|window| window == *it))
                .is_some()
            {
                (state.deaf, state.is_held) = (Some(number), true);
            }
            (state.is_stalled, state.delay.filter(|(text, _)| contains(&frame, text)))
        };
        thread::sleep(delay.map_or(Duration::ZERO, |(_, delay)| delay));
        if !(is_stalled && is_new_call) {
            far.write_all(&frame)?;
        }
        if !is_stalled {
            newest = newest.max(stream);
        }
        frame.resize(HEADER_BYTES, 0);
        near.read_exact(&mut frame)?;
        stream = u32::from_be_bytes([frame[5], frame[6], frame[7], frame[8]]);
        is_new_call = frame[3] == DATA_FRAME && stream > newest;
        frame.resize(HEADER_BYTES + u32::from_be_bytes([0, frame[0], frame[1], frame[2]]) as usize, 0);
        near.read_exact(&mut frame[HEADER_BYTES..])?;
    }
}

pub fn contains(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

/// What was sent on a connection, up to the end of its last request.
pub fn until_last_data(sent: &[u8]) -> &[u8] {
    let (mut at, mut end) = (PREFACE_BYTES, 0);
    while let Some(&[a, b, c, kind]) = sent.get(at..at + 4) {
        at += HEADER_BYTES + u32::from_be_bytes([0, a, b, c]) as usize;
        end = if kind == DATA_FRAME { at } else { end };
    }
    &sent[..end]
}
