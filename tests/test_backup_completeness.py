"""`backup` exits with 0 only if it is whole, and `--keep` says what it leaves."""

import pytest

from support.backups import (
    KEEP_ONLY_NEWEST,
    back_up,
    create_tickets,
    drop_collections,
    restore_backup,
    run_refused_restore,
)
from support.cluster import Cluster
from support.proxy import Proxy
from support.s3 import MockS3
from support.system import run_checked_command, run_command


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


def list_backup_ids(location):
    return sorted(path.stem for path in location.glob("manifests/*"))


def run_backup_with_change(cluster, location, change, path="/shards/"):
    """Call `change` before the first request whose path has `path`."""
    changes = [change]

    def apply_change(request, forward):
        if path in request.path and changes:
            changes.pop()()
        return forward(request)

    with Proxy(cluster.get_port(1), apply_change) as proxy:
        return run_command("backup", location, "--url", proxy.url, "--concurrency=1")


def test_backup_during_a_merge_fails_and_deletes_no_backup_that_the_job_needs(cluster, tmp_path):
    for name in ("articles", "tickets"):
        create_tickets(cluster, name)
    for _ in range(3):
        back_up(cluster, tmp_path)
    ids = list_backup_ids(tmp_path)
    options = ("--collection=tickets", "--merge", "--backup=2")
    result = run_backup_with_change(cluster, tmp_path, lambda: run_refused_restore(cluster, tmp_path, *options))
    assert result.returncode == 1 and '["tickets"] half merged' in result.stderr
    result = run_command("backup", tmp_path, "--url", cluster.get_url(), *KEEP_ONLY_NEWEST)
    assert result.returncode == 1 and list_backup_ids(tmp_path)[:3] == ids
    back_up(cluster, tmp_path, "--collection=articles", *KEEP_ONLY_NEWEST)
    restore_backup(cluster, tmp_path, "--collection=articles", "--as=copy", "--backup=2")
    restore_backup(cluster, tmp_path, *options)
    back_up(cluster, tmp_path, *KEEP_ONLY_NEWEST)
    assert len(list_backup_ids(tmp_path)) == 1


def test_backup_stores_no_half_of_a_merge_that_begins_and_ends_during_it(cluster, tmp_path):
    def merge_source():
        restore_backup(cluster, tmp_path / "source", "--merge")

    collection = cluster.create_collection(shards=2)
    cluster.write_bulk(collection, [{"id": id, "text": "merged"} for id in range(20)])
    back_up(cluster, tmp_path / "source")
    cluster.write_bulk(collection, [{"id": id, "text": "replaced"} for id in range(20)])
    assert run_backup_with_change(cluster, tmp_path / "result", merge_source, "/shards/1/").returncode == 0
    drop_collections(cluster)
    restore_backup(cluster, tmp_path / "result")
    assert [document["text"] for document in cluster.scroll_documents(collection).values()] == ["merged"] * 20


def test_limited_key_backs_up_its_aliases_and_notices_a_merge_under_another_name(tmp_path):
    with Cluster(1, use_tls=True) as cluster:
        for name, alias in [("articles", "current-articles"), ("tickets-v2", "tickets"), ("secret", "other")]:
            create_tickets(cluster, name)
            cluster.send_checked(1, "PUT", f"/v1/aliases/{alias}", {"collection": name})
        grant = {"actions": ["backup"], "collections": ["articles", "current-articles", "tickets", "absent"]}
        environment = {"RAFTSEARCH_API_KEY": cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]}
        environment["RAFTSEARCH_CA_FILE"] = str(cluster.credentials / "ca.pem")
        command = ("backup", tmp_path, "--url", cluster.get_url())
        assert " articles,tickets  40 " in run_checked_command(*command, environment=environment).stdout
        target = {"settings": {"dimensions": 2}, "source": 1, "content_hash": ""}
        request = {"backup": "1", "selection": {}, "may_merge": True, "collections": {"tickets-v2": target}}
        cluster.send_checked(1, "PUT", "/v1/restores/job", request)
        result = run_command(*command, environment=environment)
        assert result.returncode == 1 and '["tickets"] half merged' in result.stderr


@pytest.mark.parametrize("is_target_new", [False, True])
def test_backup_follows_an_alias_whose_collection_is_dropped(cluster, tmp_path, is_target_new):
    def move_alias():
        if is_target_new:
            create_tickets(cluster, "v2")
        cluster.send_checked(1, "PUT", "/v1/aliases/tickets", {"collection": "v2"})
        cluster.send_checked(1, "DELETE", "/v1/collections/v1")

    for name in ["v1"] if is_target_new else ["v1", "v2"]:
        create_tickets(cluster, name)
    cluster.send_checked(1, "PUT", "/v1/aliases/tickets", {"collection": "v1"})
    assert run_backup_with_change(cluster, tmp_path, move_alias).returncode == 0
    drop_collections(cluster)
    restore_backup(cluster, tmp_path)
    assert cluster.read_json("/v1/aliases")["aliases"] == {"tickets": "v2"}
    assert len(cluster.scroll_documents("/v1/collections/tickets")) == 20


def test_no_delayed_put_matches_a_later_content_of_the_lock(cluster):
    def record_lock_put(request, forward):
        if request.method == "PUT" and request.path.endswith("/lock"):
            lock_puts.append(request)
        return forward(request)

    create_tickets(cluster)
    lock_puts = []
    with MockS3(record_lock_put) as s3:
        for _ in range(3):
            back_up(cluster, "s3://backups/series", environment=s3.environment)
        assert {s3.forward_request(request).status for request in lock_puts} == {412}


def test_keep_names_the_backups_outside_its_series_and_frees_them_once_they_are_deleted(cluster, tmp_path):
    create_tickets(cluster)
    back_up(cluster, tmp_path)
    restore_backup(cluster, tmp_path, "--collection=tickets", "--as=trial")
    back_up(cluster, tmp_path, "--collection=trial")
    ids, objects = list_backup_ids(tmp_path), set(tmp_path.glob("objects/*"))
    drop_collections(cluster)
    cluster.write_bulk(cluster.create_collection(), [{"id": "new"}])
    command = ("backup", tmp_path, "--url", cluster.get_url(), "--full", *KEEP_ONLY_NEWEST)
    lines = run_checked_command(*command).stdout.splitlines()
    for name, backup_id in zip(("tickets", "trial"), ids, strict=True):
        assert any(f'"{name}"' in line and backup_id in line for line in lines), lines
        (tmp_path / "manifests" / f"{backup_id}.json").unlink()
    assert "Kept" not in run_checked_command(*command).stdout
    assert objects.isdisjoint(tmp_path.glob("objects/*"))


def test_keep_deletes_unused_objects_before_it_stores_new_ones(cluster, tmp_path):
    create_tickets(cluster)
    back_up(cluster, tmp_path)
    objects = set(tmp_path.glob("objects/*"))
    for name in ("0" * 64, "1" * 64 + "#1"):
        (tmp_path / "objects" / name).write_text("unused")
    result = run_command("backup", tmp_path, "--url", cluster.get_url(), "--collection=absent", "--keep=1")
    assert result.returncode == 1 and set(tmp_path.glob("objects/*")) == objects
    run_checked_command("check-backup", tmp_path)


def begin_job(cluster, names, **fields):
    target = {"settings": {"dimensions": 2}, "source": 1, "content_hash": ""}
    request = {"backup": "1", "selection": {}, "may_merge": True, "collections": dict.fromkeys(names, target), **fields}
    cluster.send_checked(1, "PUT", "/v1/restores/job", request)


def test_half_merged_backup_is_neither_restored_by_default_nor_counted(cluster, tmp_path):
    create_tickets(cluster)
    back_up(cluster, tmp_path)
    begin_job(cluster, ["tickets"])
    assert run_command("backup", tmp_path, "--url", cluster.get_url()).returncode == 1
    cluster.send_checked(1, "POST", "/v1/restores/job/cancel")
    assert "unfinished merge" in run_checked_command("check-backup", tmp_path).stdout
    command = ("restore", tmp_path, "--url", cluster.get_url(), "--collection=tickets", "--as=copy")
    assert "unfinished merge" in run_command(*command).stderr
    run_checked_command(*command, "--backup=2")
    first_id = list_backup_ids(tmp_path)[0]
    back_up(cluster, tmp_path, "--collection=tickets", "--keep=2", "--grace-hours=0")
    assert first_id in list_backup_ids(tmp_path)


def test_limited_key_notices_the_jobs_that_also_have_other_names(tmp_path):
    with Cluster(1, use_tls=True) as cluster:
        create_tickets(cluster)
        grant = {"actions": ["backup"], "collections": ["articles", "tickets"]}
        environment = {"RAFTSEARCH_API_KEY": cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]}
        environment["RAFTSEARCH_CA_FILE"] = str(cluster.credentials / "ca.pem")
        command = ("backup", tmp_path, "--url", cluster.get_url(), *KEEP_ONLY_NEWEST)
        run_checked_command(*command, environment=environment)
        [first_id] = list_backup_ids(tmp_path)
        begin_job(cluster, ["copy"], backup=first_id, selection={"collection": "tickets"})
        run_checked_command(*command, environment=environment)
        assert first_id in list_backup_ids(tmp_path)
        cluster.send_checked(1, "POST", "/v1/restores/job/cancel")
        begin_job(cluster, ["articles", "secret"])
        error = run_command(*command, environment=environment).stderr
        assert 'left out the collections ["articles"]' in error
