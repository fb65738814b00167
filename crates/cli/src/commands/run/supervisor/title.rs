//! `run`'s command line, as others see it. If the command's words stayed in it, `pkill -f vllm` would signal
//! both of us, and the command would get that signal twice.

use std::{
    env, fs, io,
    os::unix::{ffi::OsStringExt, fs::FileExt},
};

/// They are the last `count` of ours. [`env::args_os`] gives them as empty from now on.
pub fn drop_the_commands_words(count: usize) -> io::Result<()> {
    let words = env::args_os().skip(env::args_os().len().saturating_sub(count));
    let words: Vec<u8> = words.flat_map(|word| word.into_vec().into_iter().chain([0])).collect();
    let stat = fs::read("/proc/self/stat")?;
    // proc_pid_stat(5) numbers the fields. The second is the name, and the 49th is where the words end.
    let after_name = String::from_utf8_lossy(stat.rsplit(|&byte| byte == b')').next().unwrap_or_default());
    let end = after_name.split_whitespace().nth(49 - 3).and_then(|it| it.parse::<u64>().ok());
    let start = end.and_then(|end| end.checked_sub(words.len() as u64)).ok_or(io::ErrorKind::InvalidData)?;

    let memory = fs::File::options().read(true).write(true).open("/proc/self/mem")?;
    let mut found = vec![0; words.len()];
    memory.read_exact_at(&mut found, start)?;
    // An emulator may give another address.
    if found == words { memory.write_all_at(&vec![0; words.len()], start) } else { Ok(()) }
}
