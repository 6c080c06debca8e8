"""The lock of an S3 location, and the retries of its requests."""

import calendar
import time

import pytest

from support.backups import KEEP_ONLY_NEWEST, back_up, create_tickets, write_tickets
from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.s3 import MockS3
from support.system import run_checked_command, run_command, wait_until

LOCATION = "s3://backups/series"
LOCK_KEY = "series/lock"
OTHER_HOLDER = b"[1,0]"


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        create_tickets(cluster)
        yield cluster


def take_over_lock(s3):
    """Do what another backup with `--keep` does after the lock has stayed unchanged for a minute."""
    s3.objects[LOCK_KEY] = OTHER_HOLDER
    for key in [key for key in list(s3.objects) if "/objects/" in key]:
        del s3.objects[key]


def check_backup_fails(cluster, s3):
    result = run_command("backup", LOCATION, "--url", cluster.get_url(), environment=s3.environment)
    assert result.returncode == 1 and "another backup" in result.stderr
    assert s3.objects[LOCK_KEY] == OTHER_HOLDER
    assert not any("/manifests/" in key for key in s3.objects)


@pytest.mark.parametrize("delayed_number", [1, 2], ids=["acquisition", "renewal"])
def test_delayed_put_does_not_take_the_lock_from_another_backup(cluster, delayed_number):
    lock_responses = []

    def delay_lock_put(request, forward):
        if request.method == "PUT" and request.path.endswith("/lock"):
            if len(lock_responses) + 1 == delayed_number:
                take_over_lock(s3)
            lock_responses.append(forward(request))
            return lock_responses[-1]
        response = forward(request)
        if request.method == "PUT":
            wait_until(lambda: len(lock_responses) >= delayed_number)
        return response

    with MockS3(delay_lock_put) as s3:
        check_backup_fails(cluster, s3)


def test_manifest_that_is_stored_after_a_takeover_is_no_backup(cluster):
    def delay_manifest(request, forward):
        if request.method == "PUT" and "/manifests/" in request.path:
            take_over_lock(s3)
        return forward(request)

    with MockS3(delay_manifest) as s3:
        check_backup_fails(cluster, s3)


def test_deletion_is_not_retried_after_a_takeover(cluster):
    def fail_first_deletion(request, forward):
        if request.method == "POST" and s3.objects[LOCK_KEY] != OTHER_HOLDER:
            s3.objects[LOCK_KEY] = OTHER_HOLDER
            return ProxyResponse(503)
        return forward(request)

    with MockS3(fail_first_deletion) as s3:
        s3.objects[unused_key := f"series/objects/{'0' * 64}"] = b""
        result = run_command("backup", LOCATION, "--url", cluster.get_url(), "--keep=1", environment=s3.environment)
        assert unused_key in s3.objects and "taken over" in result.stderr


def create_deletion_delay(deletions):
    """Return a handler that appends each deletion of objects to `deletions` instead of forwarding it."""

    def delay_deletion(request, forward):
        if request.method == "POST" and b"/objects/" in request.body:
            deletions.append(request)
            return ProxyResponse(403)  # Ends the backup without the minute of a takeover.
        return forward(request)

    return delay_deletion


@pytest.mark.parametrize("last_options", [(), ("--full",)], ids=["incremental", "full"])
def test_delayed_deletion_damages_no_later_backup(cluster, last_options):
    deletions = []
    with MockS3(create_deletion_delay(deletions)) as s3:
        # The third backup has the same synonyms as the first, whose object the second deletes.
        for term, options in [("credit", ()), ("return", KEEP_ONLY_NEWEST), ("credit", last_options)]:
            cluster.send_checked(1, "PUT", "/v1/collections/tickets/synonyms", {"rules": [{"terms": ["refund", term]}]})
            result = run_command("backup", LOCATION, "--url", cluster.get_url(), *options, environment=s3.environment)
        s3.forward_request(deletions[0])
        assert result.returncode == 0
        run_checked_command("check-backup", LOCATION, environment=s3.environment)


def test_no_backup_builds_on_a_manifest_that_was_stored_after_its_command_failed(cluster):
    def delay_first_manifest(request, forward):
        if request.method == "PUT" and "/manifests/" in request.path and not manifests:
            manifests.append(request)
            return ProxyResponse(403)
        return create_deletion_delay(deletions)(request, forward)

    manifests, deletions = [], []
    create_tickets(cluster, "other")
    write_tickets(cluster, "/v1/collections/other", "another text")
    with MockS3(delay_first_manifest) as s3:
        for options in [("--collection=tickets",), ("--collection=other", *KEEP_ONLY_NEWEST)]:
            run_command("backup", LOCATION, "--url", cluster.get_url(), *options, environment=s3.environment)
        s3.forward_request(manifests[0])
        back_up(cluster, LOCATION, environment=s3.environment)
        s3.forward_request(deletions[0])
        run_checked_command("check-backup", LOCATION, environment=s3.environment)


def list_manifest_keys(s3):
    return sorted(key for key in s3.objects if "/manifests/" in key)


def hold_manifest_put(cluster, s3, puts, is_held, *options):
    """Run a backup whose puts of manifests are appended to `puts` instead of stored, if `is_held` accepts them."""

    def hold_put(request, forward):
        if request.method == "PUT" and "/manifests/" in request.path and is_held(request):
            puts.append(request)
            return ProxyResponse(403)
        return forward(request)

    with Proxy(s3.server_port, hold_put) as proxy:
        environment = s3.environment | {"AWS_ENDPOINT": proxy.url}
        run_command("backup", LOCATION, "--url", cluster.get_url(), *options, environment=environment)


def test_unconfirmed_manifest_displaces_no_backup(cluster):
    with MockS3() as s3:
        back_up(cluster, LOCATION, environment=s3.environment)
        hold_manifest_put(cluster, s3, [], lambda request: b"is_unconfirmed" not in request.body)
        keys = list_manifest_keys(s3)
        back_up(cluster, LOCATION, "--keep=2", "--grace-hours=0", environment=s3.environment)
        assert list_manifest_keys(s3)[:2] == keys
        back_up(cluster, LOCATION, "--keep=2", "--grace-hours=0", environment=s3.environment)
        assert set(keys).isdisjoint(list_manifest_keys(s3))


def test_delayed_rewrite_of_a_manifest_brings_no_deleted_backup_back(cluster):
    create_tickets(cluster, "other")
    puts = []
    with MockS3() as s3:
        back_up(cluster, LOCATION, environment=s3.environment)
        options = ("--collection=other", *KEEP_ONLY_NEWEST)
        hold_manifest_put(cluster, s3, puts, lambda request: b"is_unconfirmed" not in request.body, *options)
        back_up(cluster, LOCATION, "--full", *KEEP_ONLY_NEWEST, environment=s3.environment)
        keys = list_manifest_keys(s3)
        # One put confirms the second backup, and one removes `other` from the first.
        assert [s3.forward_request(request).status for request in puts] == [412, 412]
        assert list_manifest_keys(s3) == keys


def test_unchanged_collection_adds_no_object_and_retention_frees_replaced_ones(cluster):
    def back_up_and_list_objects(*options):
        back_up(cluster, LOCATION, *options, environment=s3.environment)
        return {key for key in s3.objects if "/objects/" in key}

    with MockS3(lambda request, forward: forward(request)) as s3:
        first_keys = back_up_and_list_objects()
        assert back_up_and_list_objects() == first_keys
        full_keys = back_up_and_list_objects("--full", *KEEP_ONLY_NEWEST)
        assert len(full_keys) == len(first_keys) and not full_keys & first_keys


def test_lost_responses_fail_no_backup(cluster):
    lost_requests = set()

    def lose_first_response(request, forward):
        response, description = forward(request), (request.method, request.path, "if-match" in request.headers)
        if description in lost_requests:
            return response
        lost_requests.add(description)
        return None

    with MockS3(lose_first_response) as s3:
        for text in ("first", "second"):
            write_tickets(cluster, "/v1/collections/tickets", text)
            back_up(cluster, LOCATION, *KEEP_ONLY_NEWEST, environment=s3.environment)
        run_checked_command("check-backup", LOCATION, environment=s3.environment)
        assert sum("/manifests/" in key for key in s3.objects) == 1


def test_each_retry_has_a_new_signature(cluster):
    signature_lifetime, attempt_times = 3, []

    def fail_manifest_upload(request, forward):
        if request.method != "PUT" or "/manifests/" not in request.path:
            return forward(request)
        attempt_times.append(time.time())
        if attempt_times[-1] - attempt_times[0] < signature_lifetime:
            return ProxyResponse(503)
        signing_time = calendar.timegm(time.strptime(request.headers["x-amz-date"], "%Y%m%dT%H%M%SZ"))
        return forward(request) if signing_time > attempt_times[0] else ProxyResponse(403, b"RequestTimeTooSkewed")

    with MockS3(fail_manifest_upload) as s3:
        back_up(cluster, LOCATION, environment=s3.environment)


def test_server_without_conditional_puts_needs_a_setting(cluster):
    def refuse_conditions(request, forward):
        return ProxyResponse(501) if {"if-match", "if-none-match"} & set(request.headers) else forward(request)

    with MockS3(refuse_conditions) as s3:
        result = run_command("backup", LOCATION, "--url", cluster.get_url(), environment=s3.environment)
        assert "conditional put" in result.stderr
        back_up(cluster, LOCATION, environment=s3.environment | {"AWS_CONDITIONAL_PUT": "disabled"})
