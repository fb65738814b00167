"""The store and the registry on real NFS, whose clients cache listings and absences for up to a minute."""

import json
import time

import pytest

from agent import Agent, Model, await_fleet, publish, start_fleet
from guest import Guest, together, until

pytestmark = pytest.mark.parametrize("nfs", ["4.2", "3"])
STORAGE = 'received_bytes_total{source="storage"'


def command(guest: Guest, store: str, words: str) -> str:
    return guest.run(f"CHAINLOAD_STORE={store} chainload {words}")


def versions(guest: Guest, store: str) -> set[str]:
    return {it["model"] for it in json.loads(command(guest, store, "versions --json"))}


def small_models(guest: Guest, store: str, count: int) -> list[Model]:
    return [publish(guest, store, 1) for _ in range(count)]


def test_three_load_at_once_and_read_storage_once(agents: list[Agent], store: str) -> None:
    model = publish(agents[0].guest, store, 60)
    start_fleet(agents)
    together(lambda it: it.load(model), agents)
    assert sum(it.count(STORAGE) for it in agents) == model.size


def test_a_load_waits_out_a_server_that_is_cut_off(agents: list[Agent], store: str) -> None:
    model, agent = publish(agents[0].guest, store, 20), agents[1]
    agent.start()
    agent.guest.run("""nft 'add table ip cut; add chain ip cut out { type filter hook output priority 0; }
        add rule ip cut out tcp dport 2049 drop'; (sleep 20; nft delete table ip cut) &>/dev/null &""")
    agent.load(model)


def test_what_one_machine_publishes_another_lists_and_loads_at_once(agents: list[Agent], store: str) -> None:
    first, second, published = agents[0].guest, agents[1].guest, set()
    agents[1].start()
    for _ in range(3):
        model = publish(first, store, 1)
        published.add(model.version)
        assert versions(second, store) == published
        agents[1].load(model)


def test_a_version_that_was_asked_for_too_soon_loads_once_it_is_published(
    agents: list[Agent], store: str
) -> None:
    first, second = agents[:2]
    publish(first.guest, store, 1)
    first.guest.run("rm -rf /run/elsewhere; mkdir /run/elsewhere")
    model = publish(first.guest, "/run/elsewhere", 1)
    second.start()
    assert second.command(f"run {model.version} -- true").code == 66
    first.guest.run(f"cp -r /run/elsewhere/* {store}/new")
    assert command(first.guest, store, "publish new --name model") == model.version
    second.load(model)


def test_publish_takes_every_file_that_another_machine_has_written(guests: list[Guest], store: str) -> None:
    trainer, publisher, fresh = guests
    trainer.run(f"mkdir -p {store}/step/sub; echo one >{store}/step/1; echo one >{store}/step/sub/1")
    early = command(publisher, store, "publish step --name model")
    trainer.run(f"cd {store}/step; echo two >2; echo two >sub/2; echo longer >1")
    late = command(publisher, store, "publish step --name model")
    assert early != late == command(fresh, store, "publish step --name model")


def test_a_folder_that_another_machine_has_swapped_in_is_published_and_loaded(
    agents: list[Agent], store: str
) -> None:
    trainer, publisher = agents[0].guest, agents[1].guest
    agents[2].start()
    trainer.run(f"mkdir {store}/latest")
    for step in range(2):
        sums = trainer.run(f"""cd {store}; mkdir next; echo {step} >next/file
            mv latest old{step}; mv next latest; cd latest; md5sum *""")
        agents[2].load(Model(command(publisher, store, "publish latest --name model"), 0, sums))


def test_publishers_of_one_version_on_three_machines_keep_every_place(
    agents: list[Agent], store: str
) -> None:
    guests = [it.guest for it in agents]
    together(lambda it: it.run(f"mkdir {store}/{it.name}; seq 99999 >{store}/{it.name}/file"), guests)
    [version] = set(together(lambda it: command(it, store, f"publish {it.name} --name model"), guests))
    sums = guests[0].run(f"cd {store}/guest1; md5sum *")
    guests[0].run(f"mkdir {store}/away; mv {store}/guest? {store}/away")
    for agent in agents:
        guests[0].run(f"mv {store}/away/{agent.guest.name} {store}")
        agent.start()
        agent.load(Model(version, 0, sums))
        agent.kill()
        guests[0].run(f"rm -r {store}/{agent.guest.name}")


def test_every_machine_sees_a_tags_move_at_once(guests: list[Guest], store: str) -> None:
    models = small_models(guests[0], store, 4)
    assert guests[1].attempt(f"chainload resolve model:prod --store {store}").code == 66
    for turn, model in enumerate(models):
        command(guests[turn % 3], store, f"tag {model.version} prod")
        assert together(lambda it: command(it, store, "resolve model:prod"), guests) == [model.version] * 3
    command(guests[1], store, "untag model:prod")
    assert [it.attempt(f"chainload resolve model:prod --store {store}").code for it in guests] == [66] * 3


def test_machines_that_race_to_move_a_tag_agree_and_lose_no_move(guests: list[Guest], store: str) -> None:
    rounds = [small_models(guests[0], store, 3) for _ in range(4)]
    for models in rounds:
        together(lambda it: command(it, store, f"tag {models[it.number - 1].version} prod"), guests)  # noqa: B023
        [seen] = set(together(lambda it: command(it, store, "resolve model:prod"), guests))
        assert seen in {it.version for it in models}
    histories = together(lambda it: command(it, store, "tag-history model:prod --json"), guests)
    assert len(set(histories)) == 1


def test_gc_keeps_what_another_machine_has_just_tagged(agents: list[Agent], store: str) -> None:
    publisher, collector = agents[0].guest, agents[1].guest
    uploads = []
    for number in range(4):
        sums = publisher.run(f"mkdir -p /run/upload; cd /run/upload; seq {number} 9999 >file; md5sum *")
        uploads.append(Model(command(publisher, store, "publish /run/upload --upload --name model"), 0, sums))
        time.sleep(1)
    gc = "gc --keep 1 --grace 1s --delete-files --without-fleet"
    command(publisher, store, f"tag {uploads[3].version} prod")
    command(collector, store, gc)
    time.sleep(2)
    command(collector, store, f"{gc} --dry-run")
    command(publisher, store, f"tag {uploads[0].version} prod")
    command(publisher, store, f"tag {uploads[1].version} new")
    command(collector, store, gc)
    assert versions(publisher, store) == {uploads[it].version for it in (0, 1, 3)}
    agents[2].start()
    for kept in (0, 1, 3):
        agents[2].load(uploads[kept])


def test_a_tag_beside_gc_fails_or_leaves_a_version_that_loads(agents: list[Agent], store: str) -> None:
    publisher, collector = agents[0].guest, agents[1].guest
    gc = f"chainload gc --keep 1 --grace 1s --delete-files --without-fleet --store {store}"
    agents[2].start()
    for number in range(5):
        sums = publisher.run(f"mkdir -p /run/upload; cd /run/upload; seq {number} 9999 >file; md5sum *")
        model = Model(command(publisher, store, "publish /run/upload --upload --name model"), 0, sums)
        time.sleep(1)
        publish(publisher, store, 1)
        collector.run(gc)
        time.sleep(2)
        tag = f"sleep {number * 0.3}; chainload tag {model.version} t{number} --store {store}"
        tagged, _ = together(lambda it: it[0].attempt(it[1]), [(publisher, tag), (collector, gc)])
        if tagged.code == 0:
            agents[2].load(model)
        else:
            assert agents[2].command(f"resolve model:t{number}").code == 66


def test_a_fleet_command_reaches_a_member_that_has_just_joined(agents: list[Agent], store: str) -> None:
    model = publish(agents[0].guest, store, 1)
    start_fleet(agents[:2])
    agents[2].start()
    until(lambda: agents[2].count("registry_connected") == 1)
    assert agents[0].command(f"prefetch {model.version}").code == 0
    assert [it["model"] for it in agents[2].json("ls")] == [model.version]


def test_orders_that_race_are_all_recorded_and_a_dead_member_leaves(agents: list[Agent], store: str) -> None:
    models = [publish(agents[0].guest, store, 1, name=it.guest.name) for it in agents]
    start_fleet(agents)
    outcomes = together(lambda it: it.command(f"prefetch {models[it.guest.number - 1].version}"), agents)
    assert [it.code for it in outcomes] == [0] * 3, outcomes
    for agent in agents:
        assert {it["model"] for it in agent.json("ls")} == {it.version for it in models}
    agents[0].kill()
    await_fleet(agents[1:])
