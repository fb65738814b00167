"""Pods that compete for a tier."""

from node import Model, Pod, as_job, daemon, limit_tier, server, until, with_volume


def test_a_failed_volume_keeps_its_room_from_a_queued_pod() -> None:
    first, second = Model("first", 25), Model("second", 10)
    limit_tier(30)
    pod = Pod("server", server(first.version))
    until(pod.is_running)
    queued = Pod("queued", server(second.version))
    until(lambda: "ModelWaiting" in queued.events())
    daemon("chainload-gate").kill()
    until(lambda: pod.status()["restartCount"] and pod.is_running())
    pod.await_serving(first)
    assert not queued.is_running()


def test_jobs_with_two_volumes_each_take_turns() -> None:
    limit_tier(5)
    pairs = [(Model(f"model{at}", 3), Model(f"draft{at}", 1)) for at in range(4)]
    specs = [with_volume(server(model.version), "draft", model=draft.version) for model, draft in pairs]
    script = "cat /models/llama/* | sha256sum; cat /draft/* | sha256sum"
    jobs = [Pod(f"job-{at}", as_job(spec, script)) for at, spec in enumerate(specs)]
    for job, pair in zip(jobs, pairs, strict=True):
        assert job.exit_code() == 0
        assert job.kubectl("logs").split()[::2] == [it.hash("*") for it in pair]
