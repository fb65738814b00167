"""A reader that queues is not starved by short jobs whose leases overlap."""

import time
from subprocess import PIPE


def test_jobs_that_wait_for_a_compile_cache_let_a_queued_reader_in_and_keep_their_version(cluster, held):
    old, new = (cluster.publish(name, {"w": name.encode() * 1_000_000}) for name in ["old", "new"])
    late = cluster.publish("kernels", {"k.safetensors": b"held back"})
    agent, jobs = cluster.add_agent(store=held.url, ram_size="4500kB"), []
    cache = ["--compile-cache", late, "--compile-cache-wait=2", "--compile-cache-dir", cluster.dir / "cache"]

    def start_a_job():
        jobs.append(agent.spawn("run", old, "--no-wait", *cache, "--", "sleep", "1", stderr=PIPE))
        time.sleep(1)

    for _ in range(4):
        start_a_job()
    queued = agent.spawn("run", new, "--timeout=100", "--", "true")
    while queued.poll() is None:
        start_a_job()
    assert queued.returncode == 0
    assert {job.wait() for job in jobs if "without the compile cache" in job.stderr.read()} == {0}
