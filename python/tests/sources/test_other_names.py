"""One version, which two nodes call by different names."""

from conftest import wait_until
from server import Server, served


def test_a_node_that_waits_for_another_name_still_lends(cluster):
    ref = cluster.publish("m", {"w": b"weights"})
    other = cluster.publish("other", {"w": b"weights"})

    def answer(exchange):
        return (503, {}, b"") if exchange.path == "/other/w" else served(exchange, cluster.store)

    (empty := cluster.dir / "empty" / ".chainload").mkdir(parents=True)
    with Server(answer) as store:
        lender, borrower = cluster.add_agent(store=store.url), cluster.add_agent(store=empty.parent)
        wait_until(lambda: borrower.command("status").stdout.startswith("2 nodes"))
        lender.spawn("run", other, "--", "true")
        wait_until(lambda: any(it.status == 503 for it in store.log))
        code = borrower.command("run", ref, "--timeout=30", "--", "true").returncode
    assert code == 0, f"it exited with {code}"
