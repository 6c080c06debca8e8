"""`import` and `export` through proxies that fail, and with unusual outputs."""

import json
import os
import socket
import threading
import time

import pytest

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse, RequestHandler
from support.requests import encode_lines
from support.system import get_release_binary, run_checked_command, run_command


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


class Importer:
    """Imports into a new collection. Its proxy holds back the first request that contains `interrupt`."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory, self.name, self.held_request = cluster, directory, directory.name, None
        self.path = cluster.create_collection(self.name, multi_tenant=True)
        self.proxy = Proxy(cluster.get_port(1), self.hold_request)

    def hold_request(self, request, forward):
        if self.held_request or b"interrupt" not in request.body:
            return forward(request)
        self.held_request = request
        return None

    def write_rows(self, *rows):
        (self.directory / "rows").write_bytes(encode_lines(rows))
        os.utime(self.directory / "rows", (0, 0))

    def run_import(self, *arguments, tenant="acme", **options):
        command = ["import", self.name, "rows", "--url", self.proxy.url, "--tenant", tenant, "--retry-timeout", 0]
        return run_command(*command, *arguments, cwd=self.directory, **options)

    def resume_import(self, **options):
        return self.run_import("--checkpoint", "checkpoint", "--batch-size", 1, **options)

    def set_send_time(self, first_row_index, send_time):
        """Change when the checkpoint says that an unfinished batch was first sent."""
        checkpoint = json.loads((self.directory / "checkpoint").read_text())
        (checkpoint["append_times"] | checkpoint["send_times"])[str(first_row_index)]["secs_since_epoch"] = send_time
        (self.directory / "checkpoint").write_text(json.dumps(checkpoint))

    def read_texts(self):
        documents = self.cluster.scroll_documents(self.path, tenant="acme")
        return [document["text"] for document in documents.values()]


@pytest.fixture
def importer(cluster, tmp_path):
    importer = Importer(cluster, tmp_path)
    with importer.proxy:
        yield importer


@pytest.mark.parametrize("change", ["collection", "tenant", "file"])
def test_checkpoint_of_another_import_is_refused(cluster, importer, change):
    importer.write_rows({"id": 1, "text": "old"}, {"id": 2, "text": "interrupt"})
    assert "resumes it" in importer.resume_import().stderr
    if change == "collection":
        cluster.send_checked(1, "DELETE", importer.path)
        cluster.create_collection(importer.name, multi_tenant=True)
    elif change == "file":
        importer.write_rows({"id": 1, "text": "new"}, {"id": 2, "text": "interrupt"})
    assert "delete it to start over" in importer.resume_import(tenant="other" if change == "tenant" else "acme").stderr
    assert "interrupt" not in importer.read_texts()


def test_checkpoint_of_an_earlier_release_is_refused(importer):
    importer.write_rows({"id": 1, "text": "first"}, {"id": 2, "text": "interrupt"})
    assert "resumes it" in importer.resume_import(binary=get_release_binary(4)).stderr
    assert "delete it to start over" in importer.resume_import().stderr


def test_late_request_of_an_interrupted_import_changes_nothing(importer):
    importer.write_rows(*({"id": 1, "text": text} for text in ("interrupt", "last")))
    assert [importer.resume_import().returncode for _ in range(2)] == [1, 0]
    assert importer.proxy.forward_request(importer.held_request).status == 200
    assert importer.read_texts() == ["last"]


@pytest.mark.parametrize("is_expired", [False, True])
def test_resumed_append_applies_once(importer, is_expired):
    importer.write_rows({"id": 1, "text": "a"}, {"op": "patch", "id": 1, "append": "interrupt"})
    assert importer.resume_import().returncode == 1
    importer.proxy.forward_request(importer.held_request)
    if is_expired:
        checkpoint = json.loads((importer.directory / "checkpoint").read_text())
        checkpoint["append_times"]["1"]["secs_since_epoch"] -= 3600
        (importer.directory / "checkpoint").write_text(json.dumps(checkpoint))
    result = importer.resume_import()
    assert (result.returncode, "may have applied this `append`" in result.stderr) == (is_expired, is_expired)
    assert importer.read_texts() == ["a\ninterrupt"]


def test_resumed_append_is_not_retried_after_its_key_expires(importer):
    importer.write_rows({"id": 1, "text": "a"}, {"op": "patch", "id": 1, "append": "interrupt"})
    options = ("--checkpoint=checkpoint", "--url", importer.proxy.url)
    command = ("import", importer.name, "rows", "--tenant=t", *options)
    importer.proxy.handle = lambda request, forward: (
        ProxyResponse(502) if b"append" in request.body else forward(request)
    )
    run_command(*command, "--retry-timeout=0", cwd=importer.directory)
    checkpoint = json.loads((importer.directory / "checkpoint").read_text())
    checkpoint["append_times"]["0"]["secs_since_epoch"] = int(time.time()) - 590
    (importer.directory / "checkpoint").write_text(json.dumps(checkpoint))
    assert "has expired" in run_command(*command, "--retry-timeout=40", cwd=importer.directory).stderr


def test_resumed_append_is_not_sent_if_its_key_expires_behind_an_earlier_batch(importer):
    def delay_first_row(request, forward):
        bodies.append(request.body)
        time.sleep(6 if b"first" in request.body else 0)
        return forward(request)

    importer.write_rows({"id": 1, "text": "first"}, {"op": "patch", "id": 1, "append": "interrupt"})
    assert importer.resume_import().returncode == 1
    checkpoint, bodies = json.loads((importer.directory / "checkpoint").read_text()), []
    checkpoint["counts"]["imported"] = 0
    checkpoint["append_times"]["1"]["secs_since_epoch"] = int(time.time()) - 595
    (importer.directory / "checkpoint").write_text(json.dumps(checkpoint))
    importer.proxy.handle = delay_first_row
    assert "has expired" in importer.resume_import().stderr
    assert not any(b"interrupt" in body for body in bodies)


@pytest.mark.parametrize("is_expired", [False, True])
def test_resumed_batch_is_repeated_only_under_keys_that_cannot_have_expired(cluster, importer, is_expired):
    importer.write_rows({"id": 1, "text": "interrupt"})
    assert importer.resume_import().returncode == 1
    importer.proxy.forward_request(importer.held_request)
    cluster.send_checked(1, "PUT", f"{importer.path}/documents/1?tenant=acme", {"text": "edited"})
    checkpoint = json.loads((importer.directory / "checkpoint").read_text())
    for send_time in checkpoint.get("send_times", {}).values():
        send_time["secs_since_epoch"] -= 3600 * is_expired
    (importer.directory / "checkpoint").write_text(json.dumps(checkpoint))
    assert importer.resume_import().returncode == 0
    assert importer.read_texts() == ["interrupt" if is_expired else "edited"]


def test_expired_batch_repeats_no_row_that_would_undo_a_later_versioned_one(importer):
    def resume_import():
        return importer.run_import("--checkpoint", "checkpoint")

    importer.write_rows(
        {"id": 1, "text": "earlier"},
        {"op": "delete", "id": 2},
        *({"id": id, "text": "interrupt", "external_version": 2} for id in (1, 2)),
        {"id": 3, "text": "plain"},
        {"id": 4, "text": "deleted", "if_version": 0},
        {"op": "delete", "id": 4, "external_version": 2},
    )
    assert resume_import().returncode == 1
    importer.proxy.forward_request(importer.held_request)
    importer.set_send_time(0, int(time.time()) - 3600)
    importer.held_request = None
    assert resume_import().returncode == 1
    result = resume_import()
    assert importer.read_texts() == ["interrupt", "interrupt", "plain"]
    assert result.returncode == 1 and "could undo a later row" in result.stderr


@pytest.mark.parametrize("is_append", [False, True])
def test_expired_batch_repeats_no_patch_that_would_undo_a_later_row(cluster, importer, is_append):
    if is_append:
        cluster.send_checked(1, "PUT", f"{importer.path}/documents/1?tenant=acme", {"text": "ticket"})
    last_row = {"op": "patch", "append": "interrupt"} if is_append else {"text": "interrupt", "if_version": 0}
    importer.write_rows(
        {"op": "patch", "id": 1, "metadata": {"status": "open"}},
        {"id": 1, "metadata": {"status": "closed"}, **last_row},
    )
    assert importer.run_import("--checkpoint", "checkpoint").returncode == 1
    importer.proxy.forward_request(importer.held_request)
    importer.set_send_time(0, int(time.time()) - 3600)
    result = importer.run_import("--checkpoint", "checkpoint")
    document = cluster.send_checked(1, "GET", f"{importer.path}/documents/1?tenant=acme")
    assert document["metadata"] == {"status": "closed"}
    assert result.returncode == 1 and "could undo a later row" in result.stderr


def test_batch_is_not_repeated_whole_if_its_key_expires_behind_an_earlier_batch(importer):
    def delay_first_row(request, forward):
        if b"first" in request.body:
            time.sleep(max(0, expiry_time + 1 - time.time()))
        return forward(request)

    def resume_import():
        return importer.run_import("--checkpoint", "checkpoint", "--batch-size", 2)

    importer.write_rows(
        *[{"id": 0, "text": "first"}] * 2,
        {"id": 1, "text": "earlier"},
        {"id": 1, "text": "interrupt", "external_version": 2},
    )
    assert resume_import().returncode == 1
    importer.proxy.forward_request(importer.held_request)
    checkpoint, expiry_time = json.loads((importer.directory / "checkpoint").read_text()), int(time.time()) + 5
    checkpoint["counts"]["imported"] = 0
    (importer.directory / "checkpoint").write_text(json.dumps(checkpoint))
    importer.set_send_time(2, expiry_time - 600)
    importer.proxy.handle = delay_first_row
    result = resume_import()
    assert importer.read_texts() == ["first", "interrupt"]
    if "resumes it" in result.stderr:
        result = resume_import()
    assert importer.read_texts() == ["first", "interrupt"]
    assert result.returncode == 1 and "could undo a later row" in result.stderr


def test_applied_batch_with_a_versioned_last_row_is_not_split_under_a_lowered_limit(importer):
    def limit_body(request, forward):
        return ProxyResponse(413) if len(request.body) > 1500 else forward(request)

    last_text = "interrupt".ljust(1000, ".")
    importer.write_rows({"id": 1, "text": "a" * 1000}, {"id": 1, "text": last_text, "external_version": 5})
    assert importer.run_import("--checkpoint", "checkpoint").returncode == 1
    importer.proxy.forward_request(importer.held_request)
    importer.proxy.handle = limit_body
    result = importer.run_import("--checkpoint", "checkpoint")
    assert importer.read_texts() == [last_text]
    assert "may have applied this row" in result.stderr


def test_part_that_a_resumed_import_has_given_up_is_not_sent_after_a_later_one(importer):
    def resume_import(limit, lost_text=None):
        def limit_body(request, forward):
            response = ProxyResponse(413) if len(request.body) > limit else forward(request)
            return None if lost_text and request.body.count(b"\n") == 1 and lost_text in request.body else response

        importer.proxy.handle = limit_body
        return importer.run_import("--checkpoint", "checkpoint")

    importer.write_rows({"id": 1, "text": "earlier" * 300}, {"id": 1, "text": "last", "external_version": 5})
    assert "resumes it" in resume_import(1500, b"earlier").stderr
    assert "resumes it" in resume_import(1500, b"last").stderr
    assert "may have applied this row" in resume_import(9000).stderr
    assert importer.read_texts() == ["last"]


@pytest.mark.parametrize("is_expired", [False, True])
def test_rows_that_fail_on_their_own_first_attempt_do_not_stop_the_import(cluster, importer, is_expired):
    def limit_body(request, forward):
        return ProxyResponse(413) if len(request.body) > 250 else forward(request)

    if is_expired:
        cluster.write_bulk(importer.path, [{"tenant": "acme", "id": id} for id in range(4)])
        rows = [{"op": "patch", "id": id, "metadata": {"note": "interrupt"}} for id in range(4)]
        rows += [{"op": "delete", "id": id} for id in range(4)]
    else:
        rows = [{"id": id, "text": "interrupt", "external_version": 5} for id in range(8)]
    importer.write_rows(*rows, {"id": 9, "text": "end"})
    options = ("--checkpoint", "checkpoint", "--batch-size", 8, "--max-rejects", 1, "--concurrency", 1)
    assert importer.run_import(*options).returncode == 1
    importer.proxy.forward_request(importer.held_request)
    if is_expired:
        importer.set_send_time(0, int(time.time()) - 3600)
    importer.proxy.handle = limit_body
    assert "resumes it" not in importer.run_import(*options).stderr
    assert "end" in importer.read_texts()


def test_rows_that_an_expired_batch_may_have_applied_do_not_stop_the_import(importer):
    options = ("--checkpoint", "checkpoint", "--batch-size", 4, "--max-rejects", 1)
    rows = [{"id": id, "text": "interrupt", "external_version": 5} for id in range(10)]
    importer.write_rows(*rows)
    assert importer.run_import(*options).returncode == 1
    importer.proxy.forward_request(importer.held_request)
    importer.set_send_time(0, int(time.time()) - 3600)
    result = importer.run_import(*options)
    assert importer.read_texts() == ["interrupt"] * 10
    assert result.stdout.startswith("6 rows imported, 0 skipped, 4 rejected"), result.stdout
    assert (importer.directory / "rejected-rows.jsonl").read_text().count("may have applied this row") == 4
    assert not (importer.directory / "checkpoint").exists()


def test_batch_stays_expired_after_it_has_got_new_keys(importer):
    options = ("--checkpoint", "checkpoint", "--batch-size", 2)
    importer.write_rows(
        {"id": 1, "text": "earlier"}, {"id": 2, "text": "interrupt"}, {"id": 1, "text": "last", "external_version": 2}
    )
    assert importer.run_import(*options).returncode == 1
    importer.set_send_time(0, int(time.time()) - 3600)
    importer.held_request = None
    assert "resumes it" in importer.run_import(*options).stderr
    assert json.loads((importer.directory / "checkpoint").read_text())["resent_batches"] == [0]
    assert "could undo a later row" in importer.run_import(*options).stderr
    assert importer.read_texts() == ["last", "interrupt"]


def test_last_duplicate_wins_without_overwriting(importer):
    importer.write_rows(*({"id": index % 2, "text": str(index)} for index in range(5)))
    assert importer.run_import("--no-overwrite", "--batch-size", 1).stdout.startswith("2 rows imported, 3 skipped")
    assert importer.read_texts() == ["4", "3"]


def test_failed_import_is_reported_with_a_closed_output(importer):
    importer.write_rows({"id": 1, "text": "a"}, {"id": 1.5, "text": "b"})
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as output:
        result = importer.run_import(stdout=output)
    assert result.returncode == 1
    assert "1 rows were rejected" in result.stderr


def test_early_413_shrinks_requests(importer):
    class LimitingHandler(RequestHandler):
        def do_POST(self):
            if int(self.headers.get("Content-Length", 0)) > 1 << 20:
                self.send_error(413)
                self.rfile.close()
                self.connection.close()
            else:
                self.serve_request()

    importer.proxy.RequestHandlerClass = LimitingHandler
    # The reset races with the response, so many rows are too large.
    importer.write_rows(*({"id": index, "text": "a" * (4_000_000 if index % 2 else 1)} for index in range(80)))
    assert importer.run_import().stdout.startswith("40 rows imported, 0 skipped, 40 rejected")


def test_slow_batch_keeps_the_concurrency_low(importer):
    events = []

    def delay_batch(request, forward):
        if request.body and "/bulk" in request.path:
            events.append("start")
            time.sleep(8.5 if len(events) == 1 else 0.3)
            events.append("end")
        return forward(request)

    importer.proxy.handle = delay_batch
    importer.write_rows(*({"id": index, "text": "a"} for index in range(3)))
    assert importer.run_import("--batch-size", 1).returncode == 0
    assert events == ["start", "end"] * 3


def test_slow_page_shrinks_the_next_one(cluster, importer):
    cluster.write_bulk(importer.path, [{"id": str(index), "tenant": "a", "text": "a" * 1000} for index in range(60)])
    limits = []

    def delay_page(request, forward):
        if request.path.endswith("/scroll"):
            limits.append(json.loads(request.body)["limit"])
            time.sleep(0.5)
        return forward(request)

    importer.proxy.handle = delay_page
    run_checked_command("export", importer.name, "--url", importer.proxy.url)
    assert limits[1] <= 1000


def test_first_request_is_retried(importer):
    refusals = [ProxyResponse(429)]
    importer.proxy.handle = lambda request, forward: refusals.pop() if refusals else forward(request)
    importer.write_rows({"id": 1, "tenant": "acme", "text": "a"})
    run_checked_command("import", importer.name, importer.directory / "rows", "--url", importer.proxy.url)
    refusals.append(ProxyResponse(429))
    assert json.loads(run_checked_command("export", importer.name, "--url", importer.proxy.url).stdout)["text"] == "a"


@pytest.mark.parametrize("change", ["alias", "reindex"])
def test_export_stays_in_its_collection(cluster, change):
    for name in (change, f"{change}-new"):
        path = cluster.create_collection(name, multi_tenant=False)
        cluster.write_bulk(path, [{"id": str(index), "text": name} for index in range(60)])
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": change})

    def change_after_first_page(request, forward):
        response = forward(request)
        if request.path.endswith("/scroll") and json.loads(response.body).get("cursor"):
            if change == "alias":
                cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "alias-new"})
            else:
                run_checked_command("reindex", change, "--shards", 5, "--url", cluster.get_url())
        return response

    with Proxy(cluster.get_port(1), change_after_first_page) as proxy:
        result = run_command("export", "current", "--url", proxy.url)
    texts = [json.loads(line)["text"] for line in result.stdout.splitlines()]
    assert (result.returncode, texts) == ((1, [change] * 50) if change == "alias" else (0, [change] * 60))


@pytest.mark.parametrize(("route", "expected"), [("/tenants", (0, 2)), ("/v1/aliases", (1, 0))])
def test_export_omits_no_tenant_if_its_alias_moves_and_returns(cluster, route, expected):
    def move_alias(name):
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": name})

    def move_during_request(request, forward):
        move_alias("new" if route in request.path else "old")
        return forward(request)

    for name, tenants in (("old", "ab"), ("new", "a")):
        lines = [{"id": "1", "tenant": tenant} for tenant in tenants]
        cluster.write_bulk(cluster.create_collection(name, multi_tenant=True), lines)
    with Proxy(cluster.get_port(1), move_during_request) as proxy:
        result = run_command("export", "current", "--url", proxy.url)
    assert (result.returncode, len(result.stdout.splitlines())) == expected


@pytest.mark.parametrize("does_alias_move", [False, True])
def test_empty_tenant_list_is_of_the_exported_collection(cluster, does_alias_move):
    for name in ("old", "new"):
        cluster.create_collection(name, multi_tenant=True)
    cluster.write_bulk("/v1/collections/old", [{"id": "1", "tenant": "acme"}])
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old" if does_alias_move else "new"})

    def move_alias(request, forward):
        response = forward(request)
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
        return response

    with Proxy(cluster.get_port(1), move_alias) as proxy:
        result = run_command("export", "current", "--url", proxy.url)
    assert (result.returncode, "the alias moved" in result.stderr) == (does_alias_move, does_alias_move)


def test_export_orders_tenants_and_repeats_none(cluster, importer):
    cluster.write_bulk(importer.path, [{"id": "1", "tenant": tenant} for tenant in "ab"])
    options = [f"--tenant={tenant}" for tenant in "bab"]
    result = run_checked_command("export", importer.name, "--url", cluster.get_url(), *options)
    assert [json.loads(line)["tenant"] for line in result.stdout.splitlines()] == ["a", "b"]


@pytest.mark.parametrize(("target", "line_count"), [("/proc/self/fd/1", 2), ("output", 1)])
def test_export_follows_a_link(cluster, importer, target, line_count):
    cluster.write_bulk(importer.path, [{"id": "1", "tenant": "acme"}])
    link, output_path = importer.directory / "link", importer.directory / "output"
    link.symlink_to(target)
    output_path.write_text("{}\n")
    with output_path.open("a") as output:
        options = {} if target == "output" else {"stdout": output}
        run_checked_command("export", importer.name, link, "--url", cluster.get_url(), **options)
    lines = output_path.read_text().splitlines()
    assert (link.is_symlink(), len(lines), json.loads(lines[-1]).get("id")) == (True, line_count, "1")


def test_resumed_append_applies_once_after_the_body_limit_changes(tmp_path):
    rows, part_count, is_limited = tmp_path / "rows", 0, True
    rows.write_bytes(encode_lines({"op": "patch", "id": id, "append": "b" * 1000} for id in "12"))

    def limit_request(request, forward):
        nonlocal part_count
        if not (is_limited and request.body):
            return forward(request)
        if len(request.body) > 2000:
            return ProxyResponse(413)
        part_count += 1
        return forward(request) if part_count == 1 else None

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), limit_request) as proxy:
        path = cluster.create_collection()
        cluster.write_bulk(path, [{"id": id, "text": "a"} for id in "12"])
        options = ["--checkpoint", tmp_path / "checkpoint", "--retry-timeout", 0, "--url", proxy.url]
        run_command("import", "tickets", rows, *options)
        is_limited = False
        run_command("import", "tickets", rows, *options).check_returncode()
        assert [document["text"].count("\n") for document in cluster.scroll_documents(path).values()] == [1, 1]


def test_resumed_import_does_not_halve_a_request_that_may_have_applied(cluster, tmp_path):
    (tmp_path / "rows").write_bytes(encode_lines({"op": "patch", "id": id, "append": "b" * 1000} for id in "12"))

    def drop_response(request, forward):
        response = forward(request)
        return None if b"append" in request.body else response

    with Proxy(cluster.get_port(1), drop_response) as proxy:
        path = cluster.create_collection()
        cluster.write_bulk(path, [{"id": id, "text": "a"} for id in "12"])
        command = ("import", "tickets", "rows", "--url", proxy.url, "--checkpoint=checkpoint", "--retry-timeout=0")
        run_command(*command, cwd=tmp_path)
        proxy.handle = lambda request, forward: ProxyResponse(413) if len(request.body) > 2000 else forward(request)
        assert run_command(*command, cwd=tmp_path).returncode == 1
        assert (tmp_path / "rejected-rows.jsonl").read_text().count("may have applied") == 2
        assert [document["text"].count("\n") for document in cluster.scroll_documents(path).values()] == [1, 1]


def test_later_part_of_a_batch_does_not_precede_a_failed_line(cluster, tmp_path):
    (tmp_path / "rows").write_bytes(encode_lines({"id": "1", "text": text * 1000} for text in "ab"))

    def fail_first_line(request, forward):
        if len(request.body) > 2000:
            return ProxyResponse(413)
        if is_failing and b"aaa" in request.body:
            item = {"error": {"code": "no_quorum", "message": "injected"}}
            return ProxyResponse(200, json.dumps({"errors": True, "items": [item], "tokens": []}).encode())
        return forward(request)

    with Proxy(cluster.get_port(1), fail_first_line) as proxy:
        path, is_failing = cluster.create_collection(), True
        command = ("import", "tickets", "rows", "--url", proxy.url, "--checkpoint=checkpoint", "--retry-timeout=0")
        assert "injected" in run_command(*command, cwd=tmp_path).stderr
        is_failing = False
        run_checked_command(*command, cwd=tmp_path)
        assert cluster.scroll_documents(path)["1"]["text"].startswith("b")


@pytest.mark.parametrize("version", ["5", "6"])
def test_export_without_the_feed_and_the_aliases_fails_when_its_alias_moves(version):
    with Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": version}) as cluster:
        for name in ("old", "new"):
            collection = cluster.create_collection(name, multi_tenant=False)
            cluster.write_bulk(collection, [{"id": str(index), "text": name} for index in range(60)])
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old"})

        def move_alias(request, forward):
            if request.path.startswith("/v1/aliases") or "/changes" in request.path:
                return ProxyResponse(403, b'{"error": {"code": "forbidden", "message": "not allowed"}}')
            response = forward(request)
            if request.path.endswith("/scroll"):
                cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
            return response

        with Proxy(cluster.get_port(1), move_alias) as proxy:
            moved, repeated = (run_command("export", "current", "--url", proxy.url) for _ in range(2))
        assert moved.returncode != 0
        assert {json.loads(line)["text"] for line in moved.stdout.splitlines()} == {"old"}
        assert [json.loads(line)["text"] for line in repeated.stdout.splitlines()] == ["new"] * 60


@pytest.mark.parametrize("limits", [(1400, 1800), (1800, 1400), (9000, 1400, 9000), (1200, 1400)])
def test_last_row_wins_if_the_body_limit_changes_between_runs(importer, limits):
    texts = ["a" * 1200, "b" * 300, "c" * 1000, "d" * 1000]
    importer.write_rows(*({"id": 1, "text": text} for text in texts))
    # The first run loses the response to the last row, and the second of three runs that to the first row.
    for limit, last_text in zip(limits, [*[b"ddd", b"aaa"][: len(limits) - 1], None], strict=True):

        def limit_request(request, forward, limit=limit, last_text=last_text):
            if len(request.body) > limit:
                return ProxyResponse(413)
            response = forward(request)
            return None if last_text and last_text in request.body else response

        importer.proxy.handle = limit_request
        result = importer.run_import("--checkpoint", "checkpoint")
        assert ("resumes it" in result.stderr) == bool(last_text)
    assert importer.read_texts() == texts[-1:]


def test_export_shrinks_a_page_that_times_out():
    def stall_large_pages(request, forward):
        if "/scroll" in request.path and json.loads(request.body)["limit"] > 10:
            finished.wait()
            return None
        return forward(request)

    finished = threading.Event()
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), stall_large_pages) as proxy:
        cluster.write_bulk(cluster.create_collection(), [{"id": "1", "text": "refund"}])
        try:
            assert "refund" in run_checked_command("export", "tickets", "--url", proxy.url, timeout=100).stdout
        finally:
            finished.set()


def test_export_avoids_a_node_whose_page_has_timed_out():
    def stall_pages(request, forward):
        if "/scroll" not in request.path:
            return forward(request)
        stalled_limits.add(json.loads(request.body)["limit"])
        finished.wait()
        return None

    finished, stalled_limits = threading.Event(), set()
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), stall_pages) as proxy:
        lines = [{"id": "1", "tenant": str(index)} for index in range(16)]
        cluster.write_bulk(cluster.create_collection(multi_tenant=True), lines)
        try:
            result = run_checked_command("export", "tickets", "--url", f"{proxy.url},{cluster.get_url()}", timeout=200)
        finally:
            finished.set()
    assert (len(result.stdout.splitlines()), len(stalled_limits)) == (16, 1)


def test_last_row_wins_if_only_the_key_of_an_earlier_part_has_expired(cluster, tmp_path):
    (tmp_path / "rows").write_bytes(encode_lines({"id": "1", "text": text * 1000} for text in "ab"))
    is_resumed = False

    def expire_first_key(request, forward):
        if len(request.body) > 2000:
            return ProxyResponse(413)
        if is_resumed and b"a" * 1000 in request.body:
            # To the cluster, an expired key is an unknown one.
            request.headers["idempotency-key"] += "-unknown"
        response = forward(request)
        return None if not is_resumed and b"b" * 1000 in request.body else response

    with Proxy(cluster.get_port(1), expire_first_key) as proxy:
        path = cluster.create_collection("expired-part")
        options = ("--url", proxy.url, "--checkpoint=checkpoint", "--retry-timeout=0")
        assert run_command("import", "expired-part", "rows", *options, cwd=tmp_path).returncode == 1
        is_resumed = True
        run_command("import", "expired-part", "rows", *options, cwd=tmp_path).check_returncode()
        assert cluster.scroll_documents(path)["1"]["text"] == "b" * 1000


@pytest.mark.parametrize("order", [1, -1])
def test_export_retries_its_first_request_beside_a_node_that_is_down(cluster, order):
    def fail_twice(request, forward):
        return responses.pop() if responses else forward(request)

    responses = [ProxyResponse(502)] * 2
    cluster.create_collection()
    with (
        socket.socket() as closed_socket,
        Proxy(cluster.get_port(1), fail_twice) as proxy,
    ):
        closed_socket.bind(("127.0.0.1", 0))
        urls = [proxy.url, f"http://127.0.0.1:{closed_socket.getsockname()[1]}"][::order]
        assert run_command("export", "tickets", "--url", ",".join(urls)).returncode == 0
