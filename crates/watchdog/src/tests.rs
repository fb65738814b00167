use super::*;

const PATIENCE: Duration = Duration::from_millis(40);

/// Leaves a call stuck until the sender is dropped.
fn hang(watchdog: &Watchdog) -> (mpsc::Sender<()>, Unheard) {
    let (release, stuck) = mpsc::channel();
    let unheard = watchdog.attempt(&mut Helper::with_patience(PATIENCE), move || stuck.recv()).unwrap_err();
    (release, unheard)
}

fn works(watchdog: &Watchdog) -> bool {
    watchdog.attempt(&mut Helper::with_patience(PATIENCE), || ()).is_ok()
}

fn wait_until(condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(30));
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn calls_fail_at_once_until_a_stuck_one_ends() {
    for watchdog in [Watchdog::default(), Watchdog::irreplaceable()] {
        let (release, unheard) = hang(&watchdog);
        assert_eq!(unheard, Unheard::BeganToHang);
        let patient = &mut Helper::with_patience(Duration::from_secs(3600));
        assert_eq!(watchdog.attempt(patient, || ()), Err(Unheard::Unavailable));
        drop(release);
        wait_until(|| !watchdog.is_hanging());
        assert_eq!(watchdog.attempt(patient, || ()), Ok(()));
    }
}

#[test]
fn no_number_of_calls_that_never_end_closes_an_irreplaceable_device_for_good() {
    let (watchdog, mut stuck) = (Watchdog::irreplaceable(), Vec::new());
    while watchdog.state.lock().stuck.len() < 30 {
        stuck.push(hang(&watchdog));
        thread::sleep(PATIENCE / 4);
    }
    wait_until(|| works(&watchdog));
}

#[test]
fn a_slow_call_is_waited_for_while_an_irreplaceable_device_makes_headway() {
    let (watchdog, (release, stuck)) = (Watchdog::irreplaceable(), mpsc::channel::<()>());
    let patience = Duration::from_secs(1);
    thread::scope(|scope| {
        let slow =
            scope.spawn(|| watchdog.attempt(&mut Helper::with_patience(patience), move || stuck.recv()));
        for _ in 0..200 {
            watchdog.beat();
            thread::sleep(patience / 100);
        }
        drop(release);
        assert!(slow.join().unwrap().is_ok());
    });
}

#[test]
fn an_irreplaceable_device_that_is_always_slow_becomes_readable() {
    let watchdog = Watchdog::irreplaceable();
    let slowly = || thread::sleep(PATIENCE * 3);
    wait_until(|| watchdog.attempt(&mut Helper::with_patience(PATIENCE), slowly).is_ok());
}

#[test]
fn a_trial_is_made_once_half_of_the_patience_has_passed() {
    let (watchdog, (tried, trials)) = (Watchdog::irreplaceable(), mpsc::channel());
    let _stuck = hang(&watchdog);
    thread::sleep(PATIENCE / 2);
    _ = watchdog.attempt(&mut Helper::with_patience(PATIENCE), move || tried.send(()));
    assert_eq!(trials.recv(), Ok(()));
}

#[test]
fn headway_extends_the_patience_without_limit() {
    let watchdog = Watchdog::irreplaceable();
    // As if it never stopped beating.
    watchdog.state.lock().headway = Some(Instant::now() + Duration::from_secs(3600));
    let slowly = || thread::sleep(PATIENCE / 8 * pace::MAX_SLACK * 2);
    assert_eq!(watchdog.attempt(&mut Helper::with_patience(PATIENCE / 8), slowly), Ok(()));
}

#[test]
fn time_in_which_the_process_was_stopped_is_not_held_against_the_device() {
    let call = || {
        let pause = "sleep 0.1; kill -STOP $PPID; sleep 6; kill -CONT $PPID; sleep 0.1";
        std::process::Command::new("sh").args(["-c", pause]).status().is_ok()
    };
    assert_eq!(
        Watchdog::default().attempt(&mut Helper::with_patience(Duration::from_secs(5)), call),
        Ok(true)
    );
}

#[test]
fn a_mended_file_is_tried_though_others_keep_hanging() {
    let (watchdog, mut releases) = (Watchdog::irreplaceable(), Vec::new());
    let mut give_up_on = |file: &str| {
        let (release, back) = mpsc::channel();
        releases.push(release);
        watchdog.state.lock().stuck.add(file.as_ref(), back);
    };
    let (patience, (tried, trials)) = (Duration::from_secs(1), mpsc::channel());
    give_up_on("a/mended");
    thread::sleep(patience);
    give_up_on("b/hung");
    _ = watchdog.attempt_on("a/mended".as_ref(), patience, &mut Helper::with_patience(patience), move || {
        tried.send(())
    });
    assert_eq!(trials.recv(), Ok(()));
}

#[test]
fn a_device_that_has_hung_once_is_given_up_on_as_soon_the_next_time() {
    let watchdog = Watchdog::irreplaceable();
    let (release, _) = hang(&watchdog);
    thread::sleep(PATIENCE * pace::MAX_SLACK);
    drop(release);
    wait_until(|| !watchdog.has_stuck_calls());
    let slowly = || thread::sleep(PATIENCE * pace::MAX_SLACK * 3 / 4);
    assert_eq!(watchdog.attempt(&mut Helper::with_patience(PATIENCE), slowly), Err(Unheard::BeganToHang));
}
