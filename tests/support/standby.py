"""Runs the commands that connect two clusters."""

import contextlib
import os
import subprocess
import time

from support.system import BINARY, run_command, wait_until

COLLECTION = "/v1/collections/tickets"


def create_environment(target, source=None):
    """Return the variables that give a command its own cluster and the credentials of its source."""
    environment = {"RAFTSEARCH_URL": ",".join(target.list_urls())}
    for prefix, cluster in (("RAFTSEARCH_", target), ("RAFTSEARCH_FROM_", source)):
        if cluster and cluster.use_tls:
            environment[f"{prefix}API_KEY"] = cluster.admin_key
            environment[f"{prefix}CA_FILE"] = str(cluster.credentials / "ca.pem")
    return environment


def format_source_option(source):
    return f"--from={','.join(source.list_urls())}"


def run_between(source, target, *arguments):
    """Return the `CompletedProcess` of a command of `target`, which has no source if that is None."""
    options = [format_source_option(source)] if source else []
    return run_command(*arguments, *options, environment=create_environment(target, source))


def read_success(source, target, *arguments):
    result = run_between(source, target, *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def read_failure(source, target, *arguments):
    result = run_between(source, target, *arguments)
    assert result.returncode == 1, result.stdout + result.stderr
    return result.stderr


@contextlib.contextmanager
def run_follower(source, target, checkpoint, *arguments):
    """Yield the process of `follow`, which is killed at the end. It logs to the test's standard error."""
    command = [BINARY, "follow", format_source_option(source), f"--checkpoint={checkpoint}", *arguments]
    with subprocess.Popen(command, env={**os.environ, **create_environment(target, source)}) as process:
        try:
            yield process
        finally:
            process.kill()


def read_progress(standby, query=""):
    return standby.read_json(f"{COLLECTION}/role{query}").get("progress", {})


def wait_until_replicated(standby, query="", field="replicated_until"):
    """Wait until `field` of the follower's progress has passed the time of this call, and return that progress."""
    time_ms = time.time() * 1000
    wait_until(
        lambda: read_progress(standby, query).get(field, 0) > time_ms, 120, lambda: read_progress(standby, query)
    )
    return read_progress(standby, query)


def read_documents(cluster, **selection):
    """Return all documents without their versions, by tenant and id. It works in a standby."""
    documents, request = {}, {"include_vector": True, "timeout_ms": 60_000, **selection}
    while True:
        page = wait_until(
            lambda: (it := cluster.send(1, "POST", f"{COLLECTION}/changes", request)).status == 200 and it
        )
        for change in page.body["changes"]:
            documents[change.get("tenant"), change["id"]] = {**change, "version": None}
        if not page.body["has_more"]:
            return {key: change for key, change in documents.items() if change["op"] == "put"}
        request["cursor"] = page.body["cursor"]
