#!/usr/bin/env python3
"""Checks that a restore or an upgrade keeps all data, and that a lost history is refused."""

import argparse
import hashlib
import json
import sys
import uuid
from pathlib import Path

from probe import AMENDED_DOSSIER_COUNT, Probe

LOST_DOSSIER_ID = 100
LOST_COMMIT_COUNT = 5
SQL = f"SELECT * FROM dossiers WHERE dossier_id >= {LOST_DOSSIER_ID} ORDER BY dossier_id LIMIT 4"


def fetch_body(probe, method, path, body=None, mediator=None):
    status, response_body = probe.send_request(method, path, body, mediator, timeout=120)
    if status != 200:
        sys.exit(f"{method} {path} gave status {status}: {response_body}")
    return response_body


def create_amendment():
    return {"amendment_id": uuid.uuid4().hex, "type": "dossiers", "id": LOST_DOSSIER_ID,
            "set": {"container_number": uuid.uuid4().hex}}


def print_digest(probe, _):
    """Prints, for each mediator, a hash of all documents with their versions, and of histories."""
    query = {"sql": "SELECT * FROM dossiers ORDER BY dossier_id", "page_size": 10**6,
             "timeout_ms": 120_000}
    for mediator in probe.mediators:
        rows = fetch_body(probe, "POST", "/v1/query", query, mediator)["rows"]
        histories = [
            fetch_body(probe, "GET", f"/v1/documents/dossiers/{index + 1}/history", None, mediator)
            for index in range(AMENDED_DOSSIER_COUNT)]
        print(len(rows), hashlib.sha256(json.dumps([rows, histories]).encode()).hexdigest())


def record_commits(probe, commits_path):
    """Amends one dossier, and appends each commit's numbers and a cursor to `commits_path`."""
    with commits_path.open("a") as output:
        for _ in range(LOST_COMMIT_COUNT):
            commit = fetch_body(probe, "POST", "/v1/amendments", create_amendment())
            page = fetch_body(probe, "POST", "/v1/query", {"sql": SQL, "page_size": 1})
            print(json.dumps(commit | {"cursor": page["next_cursor"]}), file=output)


def check_lost_commits(probe, commits_path):
    """Expects every snapshot, cursor and version in `commits_path` to be refused."""
    request_count = 0
    for commit in map(json.loads, commits_path.read_text().splitlines()):
        snapshot = commit["snapshot"]
        amendment = create_amendment() | {"expected_version": commit["version"]}
        document_path = f"/v1/documents/dossiers/{LOST_DOSSIER_ID}?snapshot={snapshot}"
        cases = [("SNAPSHOT_EXPIRED", "POST", "/v1/query", {"sql": SQL, "snapshot": snapshot}),
                 ("SNAPSHOT_EXPIRED", "POST", "/v1/query", {"cursor": commit["cursor"]}),
                 ("SNAPSHOT_EXPIRED", "GET", document_path, None),
                 ("VERSION_CONFLICT", "POST", "/v1/amendments", amendment)]
        for mediator in probe.mediators:
            for expected_code, *request in cases:
                status, body = probe.send_request(*request, mediator)
                if body.get("error", {}).get("code") != expected_code:
                    probe.report_violation(
                        f"{request} gave {status} {body}, expected {expected_code}")
            result = probe.run_psql(mediator, [f"SET snapshot = {snapshot};", SQL])
            if "72000" not in result.stderr:
                probe.report_violation(f"snapshot {snapshot} gave {result}, expected 72000")
            request_count += len(cases) + 1
    print(request_count, "requests for lost commits,", len(probe.outcomes), "violations")


def main():
    commands = {"digest": print_digest, "record": record_commits, "check-lost": check_lost_commits}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--mediators", required=True, help="HOST:PORT,HOST:PORT")
    parser.add_argument("--commits", type=Path, default=Path("lost-commits.jsonl"))
    arguments = parser.parse_args()
    probe = Probe(arguments)
    commands[arguments.command](probe, arguments.commits)
    return int("VIOLATION" in probe.outcomes)


if __name__ == "__main__":
    sys.exit(main())
