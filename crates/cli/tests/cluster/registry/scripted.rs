//! What a script does: it names versions by their tags, and reads JSON.

use chainload_lab::Shape;
use serde_json::{Value, json};

use super::*;

#[test]
fn every_command_takes_a_tag_and_answers_in_json_whether_or_not_it_succeeds() -> Result<()> {
    let cluster = Cluster::start(with_etcd(&[2]))?;
    let model = cluster.publish("llama", Shape::of(1000))?.reference;
    let run = |words: &str, flags: &[&str]| {
        let mut command = cluster.command();
        command.env("CHAINLOAD_STORE", cluster.store_dir()).env("CHAINLOAD_JSON", "true");
        command.env("CHAINLOAD_SOCKET", &cluster.nodes[0].socket);
        let ran = command.args(words.split(' ')).args(flags).output().unwrap();
        (ran.status.code().unwrap(), String::from_utf8(ran.stdout).unwrap())
    };
    let ends = |code: i32, words: &str| -> Value {
        let (ended, said) = run(words, &["--json"]);
        assert_eq!(ended, code, "{words}");
        serde_json::from_str(&said).unwrap_or_else(|_| panic!("{words} printed {said}"))
    };
    let other = ends(0, "publish llama --name llama --chunk-size 7")["model"].as_str().unwrap().to_owned();
    assert_eq!(ends(0, &format!("tag {other} prod")), json!({"tag": "llama:prod", "model": other}));
    ends(0, &format!("tag {model} canary"));
    assert_eq!(ends(0, "tag llama:canary prod"), json!({"tag": "llama:prod", "model": model}));
    assert_eq!(ends(0, "resolve llama:prod"), json!({"model": model}));
    assert_eq!(run("resolve llama:prod", &[]), (0, format!("{model}\n")));

    assert_eq!(ends(66, "pin llama:prod --fleet")["outcomes"][1]["outcome"], "not_cached");
    let staged = ends(0, "prefetch llama:prod");
    assert_eq!([&staged["rollout"]["model"], &staged["nodes"]], [&json!(model), &json!(2)]);
    assert_eq!((staged["staged"].as_array().unwrap().len(), &staged["failed"]), (2, &json!([])));
    assert_eq!(ends(0, "prefetch llama:prod --detach")["rollout"]["model"], model);
    assert_eq!(ends(0, "prefetch llama:prod --cancel"), json!({"model": model}));
    assert_eq!(ends(0, "ls llama:prod")[0]["model"], model);
    assert!(run("doctor llama:prod", &[]).1.contains("findings"));
    assert_eq!(ends(0, "unpin llama:prod"), json!({"model": model, "outcome": "done"}));
    assert_eq!(ends(0, "pin llama:prod")["model"], model);
    assert_eq!(ends(76, "evict llama:prod --fleet --dry-run")["outcomes"][0]["outcome"], "pinned");
    assert_eq!(ends(0, "unpin llama:prod --fleet")["is_recorded"], true);
    assert_eq!(ends(0, "evict llama:prod")["model"], model);
    assert_eq!(ends(0, "ls llama:prod"), json!([]));
    assert_eq!(run("evict llama:absent --fleet", &["--json"]), (66, String::new()));

    let file = cluster.log_dir.join("models.toml");
    std::fs::write(&file, "[[models]]\nmodel = 'llama:prod'")?;
    for flag in ["", " --detach"] {
        assert_eq!(ends(0, &format!("apply {}{flag}", file.display()))["rollout"]["declared"], "llama:prod");
    }
    assert_eq!(ends(0, "tag --back llama:prod"), json!({"tag": "llama:prod", "model": other}));
    assert_eq!(ends(0, "untag llama:canary"), json!({"tag": "llama:canary", "models": [model]}));
    assert_eq!(ends(0, "forget"), json!({}));
    Ok(())
}
