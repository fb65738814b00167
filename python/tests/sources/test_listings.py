"""A busy bucket's listings cost what was asked for, and a refused page costs no other."""

from collections import Counter
from urllib.parse import parse_qs, urlsplit

from bucket import Bucket
from checks import assert_fails, load
from conftest import Cluster
from server import Exchange, Server


def test_twelve_digits_list_no_other_version(cluster: Cluster) -> None:
    with Bucket({"top/m/w": b"weights"}) as bucket:
        store = bucket.store.replace("s3://bucket", "s3://bucket/top")
        short = cluster.index("m", name="org/m", store=store)[:-52]
        agent = cluster.add_agent(store=store)
        bucket.log.clear()
        assert load(agent, short) == {"w": b"weights"}
        prefixes = {
            it for asked in bucket.log for it in parse_qs(urlsplit(asked.path).query).get("prefix", [])
        }
        assert prefixes == {f"top/.chainload/versions/{short}"}


def test_versions_asks_again_only_for_the_page_that_was_refused(cluster: Cluster) -> None:
    tries = Counter[int]()

    def answer(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        query = parse_qs(urlsplit(exchange.path).query)
        if query.get("prefix") != [".chainload/versions/"]:
            return bucket.answer(exchange)
        tries[page := int(query.get("continuation-token", ["0"])[0])] += 1
        if tries[page] == 1:
            return 503, {}, b""
        more = (
            f"<ListBucketResult><NextContinuationToken>{page + 1}</NextContinuationToken></ListBucketResult>"
        )
        return bucket.answer(exchange) if page == 9 else (200, {}, more.encode())

    with Bucket({"m/w": b"weights"}) as bucket, Server(answer) as gateway:
        ref = cluster.index("m", store=bucket.store)
        listed = cluster.command("versions", "--store", bucket.store.replace(bucket.url, gateway.url))
    assert_fails(listed, 0)
    assert ref in listed.stdout and tries == dict.fromkeys(range(10), 2)
