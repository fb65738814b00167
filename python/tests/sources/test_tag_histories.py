"""No other history undoes a confirmed tag, and a refused one changes nothing."""

import itertools
import json
import random
import time
from pathlib import Path
from subprocess import CompletedProcess
from urllib.parse import unquote

import pytest
from bucket import Bucket
from checks import BAD_DATA, BAD_REQUEST, DENIED, NO_SUCH_VERSION, assert_fails
from conftest import known_bug
from server import Exchange, Server
from test_tags import FOLDERS, publish_all, resolve, tag, writes_tag

HEAD = ".chainload/tags/m@prod"
# Of a move: the turn, the mark, the move and the head.
WRITES = 4
# For each release, what it wrote on tagging versions 0 and then 1 of `FOLDERS`.
OLD_TAGS = json.loads((Path(__file__).parent / "old-tags.json").read_text())


class Rig:
    """A bucket with three versions, and a gateway to it whose answers a test can replace."""

    def __init__(self, cluster, bucket):
        self.cluster, self.bucket, self.refs = cluster, bucket, publish_all(cluster, bucket)

    def tag(self, *versions):
        for version in versions:
            tag(self.cluster, self.refs[version], self.bucket.store)

    def run_through(self, intercept, *argv):
        def answer(exchange):
            key = unquote(exchange.path).removeprefix("/bucket/")
            return intercept(exchange.method, key) or self.bucket.answer(exchange)

        with Server(answer) as gateway:
            return self.cluster.command(
                *argv, "--store", self.bucket.store.replace(self.bucket.url, gateway.url)
            )

    def tag_through(self, intercept, version):
        return self.run_through(intercept, "tag", self.refs[version], "prod")

    def tag_by_view(self, view, version):
        """The writer sees the tag's files as `view` has them, until it writes them itself."""
        written = set()

        def stale(method, key):
            written.update([key] if method == "PUT" else [])
            if key.startswith(f"{HEAD}@") and key not in written:
                return (200, self.bucket.headers(key), view[key]) if key in view else (403, {}, b"")

        assert_fails(self.tag_through(stale, version), 0)

    def write_by_hand(self, version):
        self.bucket.objects[HEAD] = self.refs[version][-64:].encode()

    def tag_as(self, release: str, step: int) -> None:
        self.bucket.objects |= {key: it.encode() for key, it in OLD_TAGS[release][step].items()}

    def assert_refused(self, phrase: str) -> None:
        found = self.cluster.command("resolve", "m:prod", "--store", f"{self.bucket.url}/bucket")
        assert_fails(found, BAD_REQUEST, phrase)

    def files(self):
        return {key: it for key, it in self.bucket.objects.items() if key.startswith(HEAD)}

    def start_afresh(self):
        return {key: self.bucket.objects.pop(key) for key in self.files()}

    def version(self):
        return self.refs.index(resolve(self.cluster, f"{self.bucket.url}/bucket"))

    def history(self):
        listed = self.cluster.command("tag-history", "m:prod", "--json", "--store", self.bucket.store)
        return [(self.refs.index(it["model"]), it["unix_seconds"]) for it in json.loads(listed.stdout)]


@pytest.fixture
def rig(cluster):
    with Bucket(dict(FOLDERS), has_conditions=True) as bucket:
        yield Rig(cluster, bucket)


def deny_nth_write(nth):
    writes = []

    def deny(method, key):
        if method == "PUT" and key.startswith(HEAD):
            writes.append(key)
            return len(writes) == nth + 1 and (403, {}, b"")

    return deny


@pytest.mark.parametrize("seed", range(12))
def test_a_tag_is_always_what_was_last_confirmed(rig, seed):
    draw = random.Random(seed)
    rig.tag(*draw.choices(range(3), k=8))
    other_store, views = rig.start_afresh(), [{}]
    rig.tag(confirmed := 0)
    for _ in range(10):
        views.append(rig.files())
        version, act = (confirmed + draw.randint(1, 2)) % 3, draw.randrange(5)
        if act == 0:
            rig.bucket.objects = other_store | rig.bucket.objects
        elif act == 1:
            deny, denied = deny_nth_write(draw.randrange(5) % WRITES), []

            def note(method, key, deny=deny, denied=denied):
                denied.extend([key] if (answer := deny(method, key)) else [])
                return answer

            outcome = rig.tag_through(note, version)
            # The head is only a hint.
            assert_fails(outcome, 0 if denied == [f"{HEAD}@moves"] else DENIED)
            confirmed = confirmed if outcome.returncode else version
        elif act == 2:
            rig.write_by_hand(version)
            rig.assert_refused("in doubt")
            rig.tag(confirmed := version)
        elif act == 3:
            rig.tag_by_view(draw.choice(views), confirmed := version)
        else:
            rig.bucket.log.clear()
            rig.tag(confirmed := version)
            rig.bucket.answer(draw.choice(list(filter(writes_tag, rig.bucket.log))))
        assert rig.version() == confirmed == rig.history()[0][0], act


def test_filling_a_store_from_an_older_one_moves_no_tag(rig):
    rig.tag(0, 1, 0, 1)
    old = rig.start_afresh()
    rig.tag(2)
    rig.bucket.objects = old | rig.bucket.objects
    assert rig.version() == 2
    rig.tag(0)
    assert [version for version, _ in rig.history()] == [0, 2]


@pytest.mark.parametrize("release", OLD_TAGS)
def test_an_earlier_releases_tag_resolves_moves_on_and_keeps_its_history(rig: Rig, release: str) -> None:
    for step in 0, 1:
        rig.tag_as(release, step)
        assert rig.version() == step
    old = rig.files()
    # The fence, a trial of conditions, and the note. Once that is written, the fence again and the move.
    for write in [0, 1, 2, 3, *range(1 + WRITES)]:
        assert_fails(rig.tag_through(deny_nth_write(write), 2), DENIED)
        assert rig.version() == 1
    rig.tag(2)
    assert rig.version() == 2
    history = [version for version, _ in rig.history()]
    assert history[:2] == [2, 1] and history[-1] == (1 if release == "0.2.0" else 0)
    assert rig.files()[HEAD].startswith(old[HEAD] + b"#")
    assert not [it for it in rig.bucket.log if it.method == "PUT" and unquote(it.path).endswith(HEAD)]


@pytest.mark.parametrize("release", OLD_TAGS)
def test_a_bucket_without_conditions_moves_an_old_tag_only_once_it_is_closed_by_hand(
    rig: Rig, release: str
) -> None:
    rig.bucket.has_conditions = False
    rig.tag_as(release, 0)
    old = rig.files()[HEAD]
    assert_fails(rig.tag_through(lambda *_: None, 1), BAD_REQUEST, "Add `#`", HEAD)
    assert (rig.version(), rig.files()[HEAD]) == (0, old)
    rig.bucket.objects[HEAD] += b"#\n"
    assert rig.version() == 0
    rig.tag(1)
    assert [version for version, _ in rig.history()] == [1, 0]


@pytest.mark.parametrize("write", range(3 + WRITES))
def test_closing_an_old_tag_erases_no_rollback_and_leaves_no_stale_version(rig: Rig, write: int) -> None:
    rig.write_by_hand(0)
    writes = itertools.count()

    def roll_back(method: str, key: str) -> None:
        if method == "PUT" and key.startswith(HEAD) and next(writes) == write:
            rig.write_by_hand(1)

    assert_fails(rig.tag_through(roll_back, 2), 0)
    for late in list(filter(writes_tag, rig.bucket.log)):
        rig.bucket.answer(late)
    assert rig.files()[HEAD].startswith(rig.refs[1][-64:].encode())
    if b"#" in rig.files()[HEAD]:
        assert [version for version, _ in rig.history()] == [2, 1]
    else:
        rig.assert_refused("in doubt")


@pytest.mark.parametrize("release", OLD_TAGS)
@pytest.mark.parametrize("had_tagged", [False, True])
def test_a_move_by_an_earlier_release_fails_resolve_until_the_next_tag(
    rig: Rig, release: str, had_tagged: bool
) -> None:
    if had_tagged:
        rig.tag_as(release, 0)
    rig.tag(2)
    rig.tag_as(release, 1)
    rig.assert_refused("in doubt")
    assert_fails(rig.cluster.command("versions", "--store", rig.bucket.store), 1, "in doubt")
    for write in [0, 1, *reversed(range(WRITES))]:
        assert_fails(rig.tag_through(deny_nth_write(write), 0), DENIED)
        rig.assert_refused("in doubt")
    rig.tag(0)
    assert rig.version() == 0


@pytest.mark.parametrize("release", ["55530738", "0.3.0"])
def test_a_reader_of_only_the_old_files_fails_once_the_tag_has_moved(rig: Rig, release: str) -> None:
    rig.tag_as(release, 0)
    rig.tag(2)
    rig.bucket.objects |= {key: it for key, it in rig.start_afresh().items() if "@moves" not in key}
    rig.tag_as(release, 0)  # Even with its head reopened.
    rig.assert_refused("damaged")


@pytest.mark.parametrize("release", OLD_TAGS)
def test_an_earlier_copy_of_all_of_a_tags_files_undoes_no_move(rig: Rig, release: str) -> None:
    rig.tag_as(release, 0)
    backups = [rig.files()]
    rig.tag(1)
    backups.append(rig.files())
    rig.tag(2)
    rig.bucket.objects |= backups[0]
    rig.assert_refused("in doubt")  # A rollback by that release writes the same bytes.
    rig.bucket.objects |= backups[1]
    assert rig.version() == 2


@pytest.mark.parametrize("release", ["55530738", "0.3.0"])
def test_a_move_that_may_be_another_stores_fails_resolve(rig: Rig, release: str) -> None:
    """A backup over a later move by 55530738 leaves the same files as a fill from another store."""
    rig.tag_as("55530738", 1)
    rig.tag_as(release, 0)
    rig.assert_refused("another store")
    rig.tag(2)
    assert rig.version() == 2


@pytest.mark.parametrize("seen", [0, 1], ids=["another login", "a stale mount"])
def test_a_writer_that_misses_later_moves_still_moves_the_tag(rig, seen):
    rig.tag(*[0][:seen])
    view = rig.files()
    rig.tag(1, 0, 1)
    rig.tag_by_view(view, 2)
    assert rig.version() == 2


@pytest.mark.parametrize("by_hand", [False, True])
def test_guarded_files_hold_the_tag_at_every_moment(rig, by_hand):
    (rig.write_by_hand if by_hand else rig.tag)(0)
    seen = set()

    def guard(method, key):
        seen.add(rig.version())
        return method == "PUT" and key.startswith(f"{HEAD}@") and (403, {}, b"")

    assert_fails(rig.tag_through(guard, 1), DENIED)
    assert_fails(rig.run_through(guard, "untag", "m:prod"), DENIED)
    assert seen == {rig.version()} == {0}


@pytest.mark.parametrize("has_conditions", [False, True])
def test_no_write_of_a_tag_hides_a_rollback_by_hand(rig: Rig, has_conditions: bool) -> None:
    rig.bucket.has_conditions = has_conditions
    rig.tag(0)

    def roll_back(method: str, key: str) -> None:
        if method == "PUT" and HEAD not in rig.files() and rig.version() == 1:
            rig.write_by_hand(0)

    assert_fails(rig.tag_through(roll_back, 1), 0)
    for write in list(filter(writes_tag, rig.bucket.log)):
        rig.assert_refused("in doubt")
        rig.bucket.answer(write)
    rig.assert_refused("in doubt")


def test_the_history_has_each_change_once_with_its_own_time(rig):
    """This bucket dates every object in 1970."""
    began = int(time.time())
    rig.write_by_hand(2)
    rig.tag(0, 1, 1, 0, 0)
    history = rig.history()
    assert [version for version, _ in history] == [0, 1, 0, 2]
    assert all(began <= since <= time.time() for version, since in history if version != 2)


def test_a_login_that_may_neither_read_nor_write_the_head_says_that_the_outcome_is_unknown(rig: Rig) -> None:
    rig.tag(0)
    failed = rig.tag_through(lambda method, key: key == f"{HEAD}@moves" and (403, {}, b""), 1)
    assert_fails(failed, 74, "may have moved")
    rig.tag(1)
    assert [version for version, _ in rig.history()] == [1, 0]


def test_a_move_that_gets_no_answer_is_unknown_and_is_not_taken_back(rig: Rig) -> None:
    def lose_answer(exchange: Exchange) -> object:
        answer = rig.bucket.answer(exchange)
        return (503, {}, b"") if exchange.method == "PUT" and rig.version() == 1 else answer

    rig.tag(0)
    with Server(lose_answer) as gateway:
        store = rig.bucket.store.replace(rig.bucket.url, gateway.url)
        assert_fails(rig.cluster.command("tag", rig.refs[1], "prod", "--store", store), 74, "may have moved")
    assert [version for version, _ in rig.history()] == [1, 0]


def test_tagging_the_same_version_again_adds_no_file(rig: Rig) -> None:
    rig.tag(0, 1)
    before = rig.files()
    rig.tag(1, 1)
    assert rig.files() == before


def test_tagging_the_same_version_again_overrules_a_request_that_is_still_on_its_way(rig: Rig) -> None:
    rig.tag(0, 1)
    late = {f"{HEAD}@moves@2": rig.bucket.objects.pop(f"{HEAD}@moves@2")}
    rig.bucket.objects[f"{HEAD}@moves"] = b"1\n"
    rig.tag(0)
    rig.bucket.objects |= late
    assert [version for version, _ in rig.history()] == [rig.version()] == [0]


@pytest.mark.parametrize("first", range(6))
def test_no_two_denied_requests_give_an_old_version(rig: Rig, first: int) -> None:
    rig.tag(0, 1, 0, 2)
    for second in range(first + 1, 8):
        denials = (number in (first, second) for number in itertools.count())
        found = rig.run_through(lambda *_, it=denials: next(it) and (403, {}, b""), "resolve", "m:prod")
        assert (found.returncode, found.stdout.strip()) in [(0, rig.refs[2]), (DENIED, "")]


def test_a_tag_that_is_listed_and_denied_is_not_absent(rig: Rig) -> None:
    def deny(method: str, key: str) -> object:
        return key in rig.files() and (403, {}, b"")

    rig.tag(0)
    assert_fails(rig.run_through(deny, "resolve", "m:prod"), DENIED)
    assert rig.run_through(deny, "gc", "--without-fleet", "--keep=0").returncode != 0


@pytest.mark.parametrize("lacks", [["3"], ["3", "3.taken"], ["3", "3.taken", "2", "2.taken"]])
def test_a_backup_whose_head_is_newer_than_its_moves_has_the_tag(rig: Rig, lacks: list[str]) -> None:
    rig.tag(0, 1, 2)
    for part in lacks:
        del rig.bucket.objects[f"{HEAD}@moves@{part}"]
    kept = [0] if "2" in lacks else [1, 0] if "3.taken" in lacks else [2, 1, 0]
    assert [version for version, _ in rig.history()] == kept and rig.version() == kept[0]
    rig.cluster.command("gc", "--without-fleet", "--store", rig.bucket.store, check=True)
    rig.tag(2)
    assert [version for version, _ in rig.history()] == [2, *(it for it in kept if it != 2)]


def test_a_tag_whose_last_move_is_lost_gives_no_earlier_version(rig: Rig) -> None:
    rig.tag(0, 1)
    del rig.bucket.objects[f"{HEAD}@moves@2"]
    assert rig.version() == 1
    rig.tag(2)
    assert [version for version, _ in rig.history()] == [2, 1, 0]


def test_nor_does_one_whose_head_has_no_copy_of_that_move(rig: Rig) -> None:
    rig.tag(0, 1)
    del rig.bucket.objects[f"{HEAD}@moves@2"]
    rig.bucket.objects[f"{HEAD}@moves"] = b"2\n"
    found = rig.cluster.command("resolve", "m:prod", "--store", rig.bucket.store)
    assert found.returncode and "is missing" in found.stderr
    rig.tag(1)
    assert rig.version() == 1


@pytest.mark.parametrize("write", range(WRITES - 1))
def test_back_fails_if_the_tag_has_moved_since_it_looked(rig: Rig, write: int) -> None:
    rig.tag(0, 1)
    writes = itertools.count()

    def overtake(method: str, key: str) -> None:
        if method == "PUT" and next(writes) == write:
            rig.tag(2)

    assert_fails(rig.run_through(overtake, "tag", "--back", "m:prod"), 1, "has moved meanwhile")
    assert [version for version, _ in rig.history()] == [2, 1, 0]


def test_two_rivals_that_are_killed_leave_a_tag_that_resolves_and_stays(rig: Rig) -> None:
    def refuse_move(method: str, key: str) -> object:
        return method == "PUT" and key == f"{HEAD}@moves@3" and (403, {}, b"")

    rig.tag(0, 1)
    late = {f"{HEAD}@moves@2": rig.bucket.objects.pop(f"{HEAD}@moves@2")}
    rig.bucket.objects[f"{HEAD}@moves"] = b"1\n"
    assert_fails(rig.tag_through(refuse_move, 2), DENIED)
    rig.bucket.objects |= late
    assert f"{HEAD}@moves@2.fenced" in rig.files() and rig.version() == 1
    assert "prod" in rig.cluster.command("versions", "--store", rig.bucket.store, check=True).stdout
    rig.tag(2)
    assert [version for version, _ in rig.history()] == [2, 1, 0]


def test_the_history_has_a_move_that_showed_while_its_rival_was_stalled(rig: Rig) -> None:
    def hold_back(number: int) -> dict[str, bytes]:
        rig.bucket.objects[f"{HEAD}@moves"] = b"1\n"
        return {f"{HEAD}@moves@{number}": rig.bucket.objects.pop(f"{HEAD}@moves@{number}")}

    rig.tag(0, 1)
    first = hold_back(2)
    rig.tag(2)
    second = hold_back(3)
    for version, late in (1, first), (2, second):
        rig.bucket.objects |= late
        assert rig.version() == version
    with known_bug("B116", "it is left out"):
        assert [version for version, _ in rig.history()] == [2, 1, 0], "it is left out"


@pytest.mark.parametrize("release", OLD_TAGS)
def test_the_history_has_an_earlier_releases_move_between_two_of_ours(rig: Rig, release: str) -> None:
    rig.tag(0)
    rig.tag_as(release, 1)
    rig.tag(2)
    assert [version for version, _ in rig.history()] == [2, 1, 0]


def test_a_conditional_write_that_lands_twice_hides_no_rollback(rig: Rig) -> None:
    rig.write_by_hand(0)
    rig.tag(1)
    [closing] = [it for it in rig.bucket.log if it.method == "PUT" and unquote(it.path).endswith(HEAD)]
    rig.write_by_hand(0)
    rig.bucket.answer(closing)
    found = rig.cluster.command("resolve", "m:prod", "--store", rig.bucket.store)
    with known_bug("B115", "the rollback is lost"):
        assert found.stdout.strip() != rig.refs[1], "the rollback is lost"


def test_a_repeat_that_cannot_read_the_last_move_does_not_let_back_go_forward(rig: Rig) -> None:
    back = ["tag", "--back", "m:prod", "--store", rig.bucket.store]
    rig.tag(0, 1)
    rig.cluster.command(*back, check=True)
    assert_fails(rig.tag_through(lambda _, key: key == f"{HEAD}@moves@3" and (403, {}, b""), 0), 0)
    assert rig.cluster.command(*back, check=True).stdout.strip() == rig.refs[0]


def test_back_goes_to_the_last_other_version_and_passes_over_failures_and_removals(rig: Rig) -> None:
    def back() -> CompletedProcess[str]:
        return rig.cluster.command("tag", "--back", "m:prod", "--store", rig.bucket.store)

    assert_fails(back(), NO_SUCH_VERSION)
    rig.tag_as("0.3.0", 0)
    assert_fails(back(), BAD_REQUEST, "no earlier version")
    rig.tag(1, 1)
    assert_fails(rig.tag_through(deny_nth_write(WRITES - 2), 2), DENIED)
    for is_repeat in False, True:
        said = back()
        assert (said.stdout.strip(), rig.version()) == (rig.refs[0], 0)
        assert (f"chainload tag {rig.refs[1]} prod" in said.stderr) == is_repeat
    rig.tag(1)
    rig.cluster.command("untag", "m:prod", "--store", rig.bucket.store, check=True)
    assert back().stdout.strip() == rig.refs[1]
    rig.tag(0, 1)
    del rig.bucket.objects["0/w"]
    assert_fails(back(), BAD_DATA, "0/w")
    assert rig.version() == 1
