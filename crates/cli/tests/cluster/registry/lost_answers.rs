//! A change of rollouts acts at most once, though etcd's answer is lost and the agent turns to another member.

use chainload_lab::Shape;

use super::{gate::Gate, rollouts::wanted, *};
use crate::cli::{command, printed};

#[test]
fn neither_a_start_nor_a_cancellation_undoes_a_later_start() -> Result<()> {
    for flag in ["--detach", "--cancel"] {
        let cluster = Cluster::without_agents(with_etcd(&[2]))?;
        let gate = Gate::open(etcd_addr(&cluster))?;
        let _agent = start_with(&cluster, 0, &[("--etcd", &[&*gate.url; 8].join(","))])?;
        cluster.start_agents([1])?;
        await_keys(&cluster, "members", 2)?;
        let [good, bad] = [(); 2].map(|()| cluster.publish("llama", Shape::of(1000)).unwrap().reference);
        printed(&cluster, 1, &["prefetch", &good, "--detach"])?;
        let model = if flag == "--detach" { &bad } else { &good };
        let sign = if flag == "--detach" { &*bad } else { r#""verb":"cancel""# };
        gate.state().loses_answer_to = Some(sign.into());
        let mut first = Background::start(&mut command(&cluster, 0, &["prefetch", model, flag]))?;
        wait_until("it has landed", || stored_record(&cluster).is_ok_and(|it| it.contains(sign)))?;
        printed(&cluster, 1, &["prefetch", &good, "--detach"])?;
        gate.state().is_held = false;
        first.exit_code()?;
        assert_eq!(wanted(&cluster, 1), [good], "{flag}");
    }
    Ok(())
}
