"""One version, which two nodes call by different names."""

import pytest
from conftest import wait_until
from server import Server, served


@pytest.mark.parametrize("is_published", [False, True])
def test_a_node_that_waits_for_another_name_still_lends(cluster, is_published):
    ref = cluster.publish("m", {"w": b"weights"})
    other = cluster.publish("other", {"w": b"weights"}) if is_published else ref.replace("m@", "other@")

    def answer(exchange):
        is_down = ("/other/w" if is_published else "/other") in exchange.path
        return (503, {}, b"") if is_down else served(exchange, cluster.store)

    (empty := cluster.dir / "empty" / ".chainload").mkdir(parents=True)
    with Server(answer) as store:
        lender, borrower = cluster.add_agent(store=store.url), cluster.add_agent(store=empty.parent)
        wait_until(lambda: borrower.command("status").stdout.startswith("2 nodes"))
        lender.spawn("run", other, "--", "true")
        wait_until(lambda: any(it.status == 503 for it in store.log))
        code = borrower.command("run", ref, "--timeout=30", "--", "true").returncode
    assert code == 0, f"it exited with {code}"
