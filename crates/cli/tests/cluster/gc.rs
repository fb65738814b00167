//! `gc` keeps what a running fleet uses.

use std::{os::unix::fs::MetadataExt, process::Command};

use anyhow::{Result, ensure};
use chainload_lab::{Cluster, Model, Shape, wait_until};
use rustix::process::Signal;
use serde_json::Value;

use crate::{BINARY, cli::cached, rollouts::start_joined, spec};

fn in_store(cluster: &Cluster, args: &[&str]) -> Result<String> {
    let store = format!("--store={}", cluster.store_dir().display());
    let output = cluster.cli(0, &[args, &[&store]].concat())?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn fates(cluster: &Cluster, models: &[Model], flags: &[&str]) -> Result<Vec<String>> {
    let args = ["gc", "--keep=0", "--grace=0", "--delete-files", "--json"];
    let verdicts: Vec<Value> = serde_json::from_str(&in_store(cluster, &[&args, flags].concat())?)?;
    let fate = |model: &Model| verdicts.iter().find(|it| it["model"] == model.reference)?["fate"].as_str();
    Ok(models.iter().filter_map(fate).map(Into::into).collect())
}

fn retire_long_ago(cluster: &Cluster, model: &Model) -> Result<()> {
    let path = cluster.store_dir().join(".chainload/versions").join(&model.reference);
    let mut record: Value = serde_json::from_slice(&std::fs::read(&path)?)?;
    record["retired_unix_seconds"] = 1.into();
    Ok(std::fs::write(path, record.to_string())?)
}

#[test]
fn what_is_tagged_leased_pinned_or_rolled_out_stays_and_the_rest_loads_until_it_is_freed() -> Result<()> {
    let cluster = Cluster::start(spec(&[2]))?;
    let publish = |name| cluster.publish(name, Shape::of(100_000));
    let models = Result::<Vec<_>>::from_iter(["tagged", "leased", "pinned", "wanted", "old"].map(publish))?;
    let [tagged, leased, pinned, wanted, old] = &models[..] else { unreachable!() };
    let must = |node, args: &[&str]| cluster.cli(node, args).map(|it| assert!(it.status.success(), "{it:?}"));
    wait_until("they have met", || {
        cluster.cli(0, &["status"]).is_ok_and(|it| it.stdout.starts_with(b"2 nodes"))
    })?;
    in_store(&cluster, &["tag", &tagged.reference, "prod"])?;
    let reader = cluster.load(1, leased)?;
    reader.served()?;
    must(1, &["run", &pinned.reference, "--", "true"])?;
    must(1, &["pin", &pinned.reference])?;
    must(0, &["prefetch", &wanted.reference])?;
    assert_eq!(fates(&cluster, &models, &[])?, ["keep", "keep", "keep", "keep", "retire"]);

    assert!(in_store(&cluster, &["versions", "old"])?.contains("(retired)"));
    let run = cluster.cli(0, &["run", &old.reference, "--", "true"])?;
    assert!(run.status.success() && cluster.nodes[0].log().contains("is retired"), "{run:?}");
    in_store(&cluster, &["gc", "--restore", &old.reference])?;
    assert_eq!(in_store(&cluster, &["untag", "tagged:prod"])?.trim(), tagged.reference);
    assert!(in_store(&cluster, &["tag-history", "tagged:prod"])?.contains(&tagged.reference));
    assert_eq!(fates(&cluster, &models, &[])?, ["retire", "keep", "keep", "keep", "retire"]);

    cluster.nodes[1].signal(Signal::STOP)?;
    let refusal = fates(&cluster, &models, &[]).unwrap_err().to_string();
    assert!(refusal.contains("nothing was freed") && refusal.contains("node-0-1"), "{refusal}");
    cluster.nodes[1].signal(Signal::CONT)?;
    wait_until("it answers", || cluster.cli(0, &["ls", "--fleet"]).is_ok_and(|it| it.status.success()))?;
    for name in ["leased", "pinned", "wanted"] {
        assert!(in_store(&cluster, &["gc", name, "--keep=0", "--without-fleet"])?.contains("retired until"));
    }
    assert_eq!(fates(&cluster, &models, &[])?, ["free", "restore", "restore", "restore", "free"]);
    assert_eq!(fates(&cluster, &models, &[])?, ["keep"; 3]);
    assert!(models.iter().all(|it| it.source.exists()));
    Ok(())
}

#[test]
fn a_version_stays_if_it_was_loaded_within_the_grace_or_its_readers_agent_is_stopped() -> Result<()> {
    let cluster = start_joined(spec(&[2]))?;
    let models =
        [cluster.publish("nightly", Shape::of(100_000))?, cluster.publish("idle", Shape::of(100_000))?];
    for model in &models {
        retire_long_ago(&cluster, model)?;
    }
    assert!(cluster.cli(1, &["run", &models[0].reference, "--", "true"])?.status.success());
    wait_until("its lease has ended", || cached(&cluster, 1, &models[0])["leased"] == false)?;
    wait_until("all answer", || in_store(&cluster, &["gc", "--keep=0", "--grace=0"]).is_ok())?;
    let left = in_store(&cluster, &["versions"])?;
    assert!(left.contains("nightly@") && !left.contains("idle@"), "{left}");

    let reader = cluster.load(1, &models[0])?;
    reader.served()?;
    retire_long_ago(&cluster, &models[0])?;
    cluster.nodes[1].signal(Signal::TERM)?;
    wait_until("it has stopped", || cluster.nodes[1].exit_status().is_some())?;
    let refusal = fates(&cluster, &models, &[]).unwrap_err().to_string();
    assert!(refusal.contains("node-0-1") && models[0].source.exists(), "{refusal}");
    Ok(())
}

#[test]
fn a_version_in_rare_use_among_busy_ones_is_neither_retired_nor_freed() -> Result<()> {
    let cluster = start_joined(spec(&[1]))?;
    let publish_and_run = |step: u8| {
        std::fs::write(cluster.store_dir().join(step.to_string()), [step])?;
        let version = in_store(&cluster, &["publish", &step.to_string(), "--name=m"])?.trim().to_owned();
        ensure!(cluster.cli(0, &["run", &version, "--", "true"])?.status.success());
        Ok(version)
    };
    let versions = Result::<Vec<_>>::from_iter((0..10).map(publish_and_run))?;
    let idle = cluster.publish("idle", Shape::of(100_000))?;
    let gc = || in_store(&cluster, &["gc", "--keep=0"]).map(|it| it.matches("in use").count());
    assert_eq!(gc()?, 10);
    retire_long_ago(&cluster, &Model { reference: versions[0].clone(), ..idle })?;
    assert_eq!(gc()?, 10);
    Ok(())
}

#[test]
fn run_and_prefetch_warn_of_a_retired_version_even_where_it_came_from_a_peer() -> Result<()> {
    let cluster = start_joined(spec(&[2]))?;
    let model = cluster.publish("old", Shape::of(100_000))?;
    retire_long_ago(&cluster, &model)?;
    let warns = |node, args: &[&str]| {
        let output = cluster.cli(node, args).unwrap();
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("is retired")
    };
    let run = ["run", &model.reference, "--", "true"];
    assert!(warns(0, &run));
    wait_until("the word has come", || warns(1, &run))?;
    assert!(warns(1, &["prefetch", &model.reference]));
    Ok(())
}

#[test]
fn a_private_umask_shuts_no_publisher_out_and_a_grace_needs_its_unit() -> Result<()> {
    let store = tempfile::tempdir()?;
    std::fs::write(store.path().join("weights"), "1")?;
    let script = r#"umask 077; "$0" publish weights --name m; gc() { "$0" gc --without-fleet --keep=0 "$@"; }
        gc --grace=0 && ! gc --grace=7 && gc --grace=0"#;
    let output =
        Command::new("sh").args(["-c", script, BINARY]).env("CHAINLOAD_STORE", store.path()).output()?;
    assert!(output.status.success(), "{output:?}");
    let sweeps = store.path().join(".chainload/sweeps");
    let modes = sweeps.read_dir()?.flatten().map(|it| it.path()).chain([sweeps]).flat_map(|it| it.metadata());
    assert_eq!(Vec::from_iter(modes.map(|it| it.mode() & 0o7)), [4, 4, 4, 4, 4, 5]);
    Ok(())
}

/// Runs a script in which `cl` is the program, with a store that has one version, `$V`, in the folder `a`.
fn script(text: &str) -> Result<()> {
    let top = tempfile::tempdir_in("/dev/shm")?;
    let start = r#"
        cl() { "$0" "$@"; }
        gc() { cl gc --keep=0 --grace=0 --delete-files "$@"; }
        up() { "$0" agent --listen=127.0.0.1:0 --ram-dir=ram --ram-size=9MB --state-dir=state --gate=off "$@" >log 2>&1 &
               agent=$!; until cl ls; do kill -0 $agent; sleep 0.05; done; }
        down() { kill $agent; wait $agent; agent=; }
        retire() { sed -i 's/"files"/"retired_unix_seconds":1,&/' store/.chainload/versions/$V; }
        trap '[ -z "$agent" ] || down; chattr -Rf -i ram || true' EXIT
        mkdir -p store/a; echo 1 > store/a/weights; V=$(cl publish a --name=m)
    "#;
    let mut bash = Command::new("bash");
    bash.args(["-exc", &format!("{start}{text}"), BINARY]).current_dir(&top);
    let output = bash
        .env("CHAINLOAD_STORE", top.path().join("store"))
        .env("CHAINLOAD_SINGLE_AGENT", "true")
        .env("CHAINLOAD_ALLOW_VOLATILE_PINS", "true")
        .env("CHAINLOAD_SOCKET", top.path().join("s"))
        .output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[test]
fn a_dry_run_names_every_folder_that_would_go() -> Result<()> {
    script(
        "cp -r store/a store/b; cl publish b --name=m; retire; gc --without-fleet --dry-run | grep 'b,a .*would be freed'
         gc --without-fleet --dry-run --json | tr -d ' \\n' | grep 'unneeded_folders.:..a.,.b.]'
         [ $(gc --without-fleet | grep -cx '[ab]') = 2 ]; cat store/{a,b}/weights",
    )
}

#[test]
fn gc_lists_nothing_that_was_never_published() -> Result<()> {
    script(
        r#"(cd store; mkdir -p one run/step reused resized; for it in one/{old,other} run/{w,step/w} {reused,resized}/w; do echo $it > $it; done)
           for it in one/old reused resized; do cl publish $it --name=m; done; cl publish run --exclude='step/*' --name=m
           touch -d '1 minute' store/reused/w; echo 1 > store/resized/w; gc --without-fleet
           listed() { gc --without-fleet "$@" | sed '1,/^No version/d' | xargs; }
           [ "$(listed --dry-run)" = "a one/old run/w" ]; [ "$(listed)" = "a one/old run/w" ]"#,
    )
}

#[test]
fn gc_fails_and_retires_nothing_while_a_node_cannot_vouch_for_what_it_holds() -> Result<()> {
    script(
        "up --disk-dir=disk --disk-size=9MB; cl run $V -- true; cl pin $V; down; up
         echo 2 > store/b; cl publish b --name=idle
         if gc >&2 2>said; then exit 1; fi; grep 'cannot verify its pins' said; cl versions idle | grep ' - '
         cl forget; gc idle | grep 'retired until'",
    )
}

#[test]
fn a_prefetch_that_has_ended_counts_as_a_use() -> Result<()> {
    script("retire; up; cl prefetch $V; cl prefetch --cancel $V; cl evict $V; gc | grep 'restored: in use'")
}

#[test]
fn a_pin_that_has_ended_counts_as_a_use() -> Result<()> {
    script(
        "up; cl run $V -- true; gc | grep 'retired until'
         retired=$(date +%s); until [ $(date +%s) -gt $((retired + 2)) ]; do sleep 0.05; done
         cl pin $V; cl unpin $V; gc | grep 'restored: in use'",
    )
}

#[test]
fn a_load_counts_if_only_the_record_of_loads_or_a_copy_is_left_of_it() -> Result<()> {
    script(
        "up; cl run $V -- true; until [ -s state/loads.json ]; do sleep 0.05; done; down
         retire; rm state/uses* s.state/spare-uses*; mv state/loads.json .; up; gc | grep 'restored: in use'; cl evict $V; down
         retire; rm -f state/uses* s.state/spare-uses*; mv loads.json state; up; gc | grep 'restored: in use'",
    )
}

#[test]
fn a_load_counts_though_the_state_folder_has_moved_or_been_lost() -> Result<()> {
    script("retire; up; cl run $V -- true; cl evict $V; down; rm -rf state; up; gc | grep 'restored: in use'")
}

#[test]
fn a_load_counts_though_another_agent_shares_the_state_folder() -> Result<()> {
    script(
        r#"echo 2 > store/b; B=$(cl publish b --name=b); retire
           "$0" agent --node=other --socket=t --listen=127.0.0.1:0 --ram-dir=ram2 --ram-size=9MB --state-dir=state --gate=off >log2 2>&1 &
           other=$!; until cl ls --socket=t; do kill -0 $other; sleep 0.05; done
           up; cl run $V -- true; down; chattr -Rf -i ram || true; rm -rf ram
           cl run $B --socket=t -- true; cl evict $B --socket=t; kill $other; wait $other
           rm -rf s.state state/owner; up; cl forget; gc m | grep 'restored: in use'"#,
    )
}

#[test]
fn a_use_counts_though_the_seal_was_deleted() -> Result<()> {
    script(
        "echo 2 > store/b; B=$(cl publish b --name=b); retire; up; cl run $B -- true; down
         up; kill -9 $agent; wait $agent || true; up; gc m --dry-run | grep 'would be freed'; down
         rm -f s.new; up; down; up; gc m | grep 'restored: in use'",
    )
}

#[test]
fn a_use_counts_though_some_or_all_of_its_records_hung() -> Result<()> {
    let (one, all) = ("state/uses.json", "state/uses*.json s.state/spare-uses*.json");
    let cases =
        [(one, "[ $(grep -oE '[0-9]\":' s.state/spare-uses*.json | wc -l) = 2 ]"), (all, "[ ! -e s.new ]")];
    cases.into_iter().try_for_each(|(hung, is_noted)| {
        script(&format!(
            "echo 2 > store/b; B=$(cl publish b --name=b); retire; up; cl run $B -- true; cl evict $B; down
             up; for it in {hung}; do rm -f ${{it%json}}draft; mkfifo ${{it%json}}draft; done
             cl run $B -- true; cl run $V -- true; cl evict $V
             until {is_noted}; do [ $SECONDS -lt 60 ]; sleep 0.05; done
             kill -9 $agent; wait $agent || true; rm -f *state/*uses*.draft; up; gc m | grep 'restored: in use'"
        ))
    })
}

#[test]
fn a_full_store_is_cleared() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    script(
        r#"retire; mv store was; mkdir store; export -f cl gc
           unshare -m bash -exc 'mount -t tmpfs -o size=1m none store; cp -r was/. store
             cat /dev/zero > store/next || gc --without-fleet; [ -z "$(cl versions | grep ^m@)" ]; [ ! -s store/.chainload/trails/* ]' "$0""#,
    )
}

#[test]
fn a_gc_that_is_out_of_inodes_and_frees_none_holds_up_no_publisher() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    // A file that is open keeps its inode.
    script(
        r#"gc --without-fleet; mv store was; mkdir store; export -f cl
           unshare -m bash -exc 'mount -t tmpfs -o nr_inodes=99 none store; cp -r was/. store
             for it in $(find store); do exec {held}<$it; done
             touch store/m{1..99} || cl gc --keep=0 --grace=0 --without-fleet || true
             rm store/m*; ls store/.chainload/versions/*.freed-*
             echo 2 > store/b; cl publish b --name=n' "$0""#,
    )
}

#[test]
fn a_store_that_is_out_of_inodes_is_cleared_each_time() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    script(
        r#"mkdir store/b; echo 2 > store/b/weights; cl publish b --name=n; gc --without-fleet
           mv store was; mkdir store; export -f cl gc
           unshare -m bash -exc 'mount -t tmpfs -o nr_inodes=99 none store; cp -r was/. store
             touch store/m{1..99} || gc m --without-fleet; [ -z "$(cl versions | grep ^m@)" ]
             touch store/n{1..99} || gc n --without-fleet; [ -z "$(cl versions | grep @)" ]
             rm store/m*; cp -r was/a store; cl publish a --name=m' "$0""#,
    )
}

#[test]
fn an_agent_with_no_registry_does_not_speak_for_other_servers() -> Result<()> {
    script(
        "retire; up; if CHAINLOAD_SINGLE_AGENT=false gc 2>said; then exit 1; fi; grep 'has no registry' said
         cl resolve $V; gc | grep ' freed '",
    )
}

#[test]
fn a_load_counts_though_its_node_has_lost_everything() -> Result<()> {
    script(
        "echo 2 > store/b; B=$(cl publish b --name=idle); retire; V=$B retire; export CHAINLOAD_REGISTRY_DIR=registry
         up; cl run $V -- true; cl evict $V; down; chattr -Rf -i ram || true; rm -rf state s.state ram; up
         gc --at-least=1% > said; grep 'm@.*restored: in use' said; grep 'idle@.* freed ' said",
    )
}

#[test]
fn a_lone_agent_on_empty_or_old_state_frees_nothing_for_one_grace() -> Result<()> {
    script(
        r#"echo 2 > store/b; B=$(cl publish b --name=b); retire; up; cl run $V -- true; down
           chattr -Rf -i ram || true; rm -rf state s.state s.new ram; up
           cl gc m --keep=0 2>&1 | grep 'nothing is freed yet'; cl resolve $V
           cl run $B -- true; down; up; cl gc m --keep=0 2>&1 | grep 'nothing is freed yet'; down
           sed -i -E "s/(\"since\":)[0-9.]+/\1$(date -d '8 days ago' +%s)/" *state/*uses*.json
           age() { sed -i -E "s/(\"written\":)[0-9.]+/\1$(date -d '1 hour ago' +%s)/" *state/*uses*.json; }
           # An idle hour is no gap, but a snapshot that is as old is one.
           up; age; down; up; cl gc m --keep=0 --dry-run | grep 'would be freed'; down; age
           up; cl gc m --keep=0 2>&1 | grep 'nothing is freed yet'; cl resolve $V"#,
    )
}

#[test]
fn a_brief_gap_counts_for_a_short_grace_however_long_ago_the_version_was_retired() -> Result<()> {
    script(
        r#"echo 2 > store/b; B=$(cl publish b --name=b); retire; up; cl run $B -- true; down
           sed -i -E 's/("since[a-z_]*":)[0-9.]+/\11/g' *state/*uses*.json
           sed -i -E "s/(\"written\":)[0-9.]+/\1$(date -d '20 seconds ago' +%s)/" *state/*uses*.json
           up; cl gc m --keep=0 --dry-run | grep 'would be freed'
           cl gc m --keep=0 --grace=15m 2>&1 | grep 'nothing is freed yet'; cl resolve $V"#,
    )
}

#[test]
fn a_use_that_the_registry_has_missed_is_copied_after_a_restart() -> Result<()> {
    script(
        "up; cl run $V -- true; cl evict $V; down; retire; export CHAINLOAD_REGISTRY_DIR=registry
         up; until [ -n \"$(ls registry/uses)\" ]; do [ $SECONDS -lt 60 ]; sleep 0.05; done
         down; chattr -Rf -i ram || true; rm -rf state s.state ram; up; gc --at-least=1% | grep 'restored: in use'",
    )
}

#[test]
fn a_new_registry_frees_nothing_for_one_grace() -> Result<()> {
    script(
        "retire; up --registry-dir=registry; cl gc --keep=0 2>&1 | grep 'nothing is freed yet'; cl resolve $V
         touch -d '6 days ago' registry/uses/since; cl gc --keep=0; cl resolve $V
         touch -d '8 days ago' registry/uses/since; cl gc --keep=0 | grep ' freed '",
    )
}

#[test]
fn a_registry_that_has_gone_back_to_a_backup_counts_as_new() -> Result<()> {
    script(
        "echo 2 > store/b; B=$(cl publish b --name=b); retire; up --registry-dir=registry; cl gc --keep=0
         touch -d '8 days ago' registry/uses/since; cl gc m --keep=0 --dry-run | grep 'would be freed'
         use() { cl run $1 -- true; until [ -e registry/uses/${1:2:16} ]; do [ $SECONDS -lt 60 ]; sleep 0.05; done; }
         use $B; rm registry/uses/${B:2:16}; echo 3 > store/c; use $(cl publish c --name=b)
         cl gc --keep=0 2>&1 | grep 'nothing is freed yet'",
    )
}

#[test]
fn etcd_keeps_the_uses_of_a_node_that_has_vanished() -> Result<()> {
    let mut spec = spec(&[2]);
    spec.registry = chainload_lab::Registry::Etcd;
    let cluster = start_joined(spec)?;
    let models = [cluster.publish("used", Shape::of(100_000))?, cluster.publish("idle", Shape::of(100_000))?];
    models.iter().try_for_each(|it| retire_long_ago(&cluster, it))?;
    assert!(cluster.cli(1, &["run", &models[0].reference, "--", "true"])?.status.success());
    cluster.nodes[1].signal(Signal::TERM)?;
    wait_until("it has stopped", || cluster.nodes[1].exit_status().is_some())?;
    assert_eq!(fates(&cluster, &models, &["--at-least=50%"])?, ["restore", "free"]);
    Ok(())
}

/// `$V` is due, and the registry has had every use for eight days. `node NAME` starts another agent, as `$other`.
fn script_with_an_old_registry(text: &str) -> Result<()> {
    let start = r#"
        await() { until "$@"; do [ $SECONDS -lt 120 ]; sleep 0.05; done; }
        sessions() { [ $(ls registry/uses | grep -c ^node) = $1 ]; }
        node() { "$0" agent --node=$1 --socket=$1.socket --listen=127.0.0.1:0 --ram-dir=$1 --ram-size=9MB --state-dir=$1.state \
                   --gate=off >$1.log 2>&1 & other=$!; await cl ls --socket=$1.socket; }
        age() { touch -d '8 days ago' registry/uses/since; }
        fate() { cl gc m --keep=0 --dry-run --json | grep "\"fate\":\"$1\""; }
        trap '[ -z "$other" ] || kill -9 $other || true; [ -z "$agent" ] || down; chattr -Rf -i . || true' EXIT
        export CHAINLOAD_REGISTRY_DIR=registry; retire; up; await sessions 1; await fate wait; age; fate free
    "#;
    script(&format!("{start}{text}"))
}

#[test]
fn only_a_node_that_vanishes_with_no_last_report_begins_the_grace_again_and_only_once() -> Result<()> {
    script_with_an_old_registry(
        r#"node b; await sessions 2; kill -9 $other; wait $other || true; node b; await fate free
           kill $other; wait $other; sessions 1; await fate free
           node b; await sessions 2; kill -9 $other; wait $other || true; chattr -Rf -i b || true; rm -rf b b.s*; node b
           await sessions 3; await fate wait; sessions 2; age; fate free"#,
    )
}

#[test]
fn a_gap_in_the_registrys_history_begins_the_grace_again() -> Result<()> {
    script_with_an_old_registry(
        "down; up; fate free; down; touch -d '5 minutes ago' registry/uses/beat; up; fate wait; age; fate free",
    )
}

#[test]
fn a_brief_gap_counts_only_for_a_short_grace() -> Result<()> {
    script_with_an_old_registry(
        r#"sed -i "s/_seconds\":1,/_seconds\":$(($(date +%s) - 45)),/" store/.chainload/versions/$V
           short() { cl gc --keep=0 --grace=40s --dry-run; }; short | grep 'would be freed'
           down; touch -d '1 minute ago' registry/uses/beat; up; short | grep 'retired until'
           sed -i 's/"retired_unix_seconds":[0-9]*,//' store/.chainload/versions/$V; retire; fate free"#,
    )
}

#[test]
fn a_second_use_is_reported_though_the_first_was_only_seconds_ago() -> Result<()> {
    script_with_an_old_registry(
        r#"copy=registry/uses/${V:2:16}; cl run $V -- true; await test -e $copy
           sleep 2; touch between; sleep 0.1; cl run $V -- true; await test $copy -nt between"#,
    )
}

#[test]
fn a_retired_version_that_another_fleet_serves_is_restored() -> Result<()> {
    script_with_an_old_registry(
        r#"CHAINLOAD_REGISTRY_DIR=others node b; cl run $V --socket=b.socket -- true
           await fate restore; cl gc --keep=0 | grep 'restored: in use'"#,
    )
}

#[test]
fn a_load_that_is_refused_as_unpublished_is_no_use() -> Result<()> {
    script(
        "retire; up; mv store/.chainload/versions aside; if cl run $V -- true; then exit 1; fi
         mv aside store/.chainload/versions; gc | grep ' freed '",
    )
}

#[test]
fn a_restoring_prints_json_and_paths_that_nobody_read_are_listed_again() -> Result<()> {
    script(
        r#"retire; [ "$(cl gc --restore $V --json)" = "{\"model\":\"$V\"}" ]; retire
           mkfifo pipe; exec 3<>pipe 4>pipe 3<&-; gc --without-fleet >&4; gc --without-fleet | grep -x a"#,
    )
}

#[test]
fn a_use_in_another_fleet_counts_though_its_agent_has_since_stopped() -> Result<()> {
    let outcome = script_with_an_old_registry(
        r#"CHAINLOAD_REGISTRY_DIR=others node b; cl run $V --socket=b.socket -- true; await fate restore
           kill $other; wait $other; fate restore || { fate free; echo "it would be" "freed" >&2; exit 1; }"#,
    );
    chainload_abilities::known_bug("A112", "it would be freed", || outcome.unwrap());
    Ok(())
}
