//! What `--rdma` does on a machine that has no such card. `scripts/test-guests` has the rest.

use anyhow::Result;
use chainload_lab::{Cluster, Shape, Spec};

use crate::{BINARY, MODEL_BYTES, assert_read_once};

#[test]
fn agents_whose_card_is_missing_relay_by_tcp_and_say_so() -> Result<()> {
    let mut spec = Spec::new(BINARY, &[2]).in_the_clear();
    spec.agent_args.push("--rdma=absent0".into());
    let cluster = Cluster::start(spec)?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    cluster.all().try_for_each(|node| cluster.load(node, &model)?.served().map(drop))?;
    assert_read_once(&cluster, &model);
    for (command, words) in [("status", "failed, so it uses TCP"), ("doctor", "absent0 cannot be used")] {
        let shown = String::from_utf8(cluster.cli(1, &[command])?.stdout)?;
        assert!(shown.contains(words), "{shown}");
    }
    Ok(())
}

#[test]
fn rdma_is_refused_on_a_network_that_is_not_trusted_and_with_a_cap_that_it_cannot_keep() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, "rdma = ['mlx5_0']\nencrypt = false\nmax-send-rate = '1GB'")?;
    let cases: [(&[_], _); 4] = [
        (&["--config", file.path().to_str().unwrap()], "cannot be used with"),
        (&["--rdma=mlx5_0"], "give --encrypt false"),
        (&["--rdma=mlx5_0", "--encrypt=false", "--max-send-rate=1GB"], "cannot be used with"),
        (&["--rdma=mlx5_0,", "--encrypt=false"], "a value is required"),
    ];
    for (flags, words) in cases {
        let refusal = cluster.agent_command(0).args(flags).output()?;
        let said = String::from_utf8(refusal.stderr)?;
        assert!(!refusal.status.success() && said.contains(words), "{flags:?}: {said}");
    }
    Ok(())
}
