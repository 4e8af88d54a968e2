#!/usr/bin/env python3
"""Checks auditing, revocation, transactions and imports on a customs cluster under faults."""

import argparse
import collections
import concurrent.futures
import http.client
import json
import os
import random
import re
import ssl
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path

DOSSIER_COUNT = 60_000
AMENDED_DOSSIER_COUNT = 20
IMPORT_SIZE = 200
REVOCATION_DELAY_SECONDS = 3
RECOVERY_TIMEOUT_SECONDS = 120
POSTGRES_PORT_OFFSET = 20
UNAUDITED_PATH = "/v1/me"
COLLECTIONS = ("parties", "line_items", "inspections", "payments")


def format_dossiers(first_id, count):
    """Returns `count` dossiers of the ports P01 to P04 as JSON Lines."""
    timestamp = "2026-01-01T07:36:52Z"
    return "\n".join(
        json.dumps({
            "dossier_id": index, "mrn": f"M{index}", "port": f"P0{index % 4 + 1}",
            "carrier": "BULK", "transport_mode": "SEA", "origin_country": "CZ",
            "status": "RELEASED", "lodged_at": timestamp, "declared_value": index % 10_000,
            "parties": [{"role": "IMPORTER", "trader_id": "T1", "name": "N", "country": "MA"}],
            "line_items": [{
                "line_number": 1, "hs_code": f"{10 + index % 80}01500000", "description": "pump",
                "origin_country": "CZ", "quantity": 4, "item_value": 280, "duty": 5}],
            "inspections": [{
                "inspection_number": 1, "lab_code": "L1", "test_type": "XRAY",
                "result": "PASSED" if index % 50 else "FAILED", "inspected_at": timestamp}],
            "payments": [{
                "payment_number": 1, "tax_type": "DUTY", "amount": index % 60_000,
                "status": "PAID" if index % 30 else "UNPAID", "due_date": "2026-01-31"}],
        })
        for index in range(first_id, first_id + count))


class Probe:
    """Concurrent clients that record a key of every answered request, and count violations."""

    def __init__(self, arguments):
        self.mediators = arguments.mediators.split(",")
        self.admin_token = (arguments.data_dir / "admin.token").read_text().strip()
        self.authority_path = arguments.data_dir / "authority.pem"
        self.tls_context = None
        if self.authority_path.exists():
            self.tls_context = ssl.create_default_context(cafile=self.authority_path)
        self.thread_state = threading.local()
        self.outcomes = []
        self.answer_keys = []
        self.revocations = []
        self.permitted_counts_by_import = {}

    def report_violation(self, message):
        self.outcomes.append("VIOLATION")
        print("VIOLATION", time.strftime("%T"), message, flush=True)

    def send_request(self, method, path, body=None, mediator=None, token=None, timeout=8):
        """Returns the status and the body; the status is 0 if there was no response."""
        mediator = mediator or random.choice(self.mediators)
        connections = vars(self.thread_state)
        connection_key = f"{mediator} {timeout}"
        connection = connections.pop(connection_key, None) or (
            http.client.HTTPSConnection(mediator, context=self.tls_context, timeout=timeout)
            if self.tls_context else http.client.HTTPConnection(mediator, timeout=timeout))
        try:
            connection.request(
                method, path, json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": f"Bearer {token or self.admin_token}"})
            response = connection.getresponse()
            response_body = json.loads(response.read())
        except (OSError, http.client.HTTPException):
            connection.close()
            time.sleep(0.2)
            return 0, {}
        connections[connection_key] = connection
        if response.status == 200 and path != UNAUDITED_PATH:
            self.answer_keys.append(response.getheader("docfed-query-id"))
        return response.status, response_body

    def send_random_request(self, mediator):
        dossier_id = random.randint(1, DOSSIER_COUNT)
        query = {"sql": "SELECT mrn FROM dossiers WHERE dossier_id = $1", "parameters": [dossier_id]}
        amendment = {
            "amendment_id": uuid.uuid4().hex, "type": "dossiers",
            "id": dossier_id % AMENDED_DOSSIER_COUNT + 1, "set": {"declared_value": dossier_id}}
        requests = [("POST", "/v1/query", query)] * 3 + [
            ("GET", f"/v1/documents/dossiers/{dossier_id}"),
            ("GET", f"/v1/documents/dossiers/{dossier_id}/history"),
            ("POST", "/v1/amendments", amendment)]
        self.send_request(*random.choice(requests), mediator=mediator)

    def check_transaction(self, mediator):
        """Sums the amended dossiers 10 times in one REPEATABLE READ transaction."""
        host, port = mediator.split(":")
        options = f"host={host} port={int(port) + POSTGRES_PORT_OFFSET} dbname=docfed"
        if self.tls_context:
            options += f" sslmode=verify-full sslrootcert={self.authority_path}"
        # This protocol has no query id, so a marker in the text identifies the audit record.
        statements = ["BEGIN ISOLATION LEVEL REPEATABLE READ;"] + [
            f"SELECT 'marker{uuid.uuid4().hex}', count(*), sum(declared_value) FROM dossiers"
            f" WHERE dossier_id <= {AMENDED_DOSSIER_COUNT};" for _ in range(10)]
        result = subprocess.run(
            ["timeout", "8", "psql", "-XqAt", "-v", "ON_ERROR_STOP=1", options],
            input="\n".join(statements), env=os.environ | {"PGPASSWORD": self.admin_token},
            capture_output=True, text=True, check=False)
        rows = [line.split("|", 1) for line in result.stdout.splitlines()]
        self.answer_keys.extend(marker for marker, _ in rows)
        self.outcomes.append("transaction failed" if result.returncode else "transaction complete")
        if len({values for _, values in rows}) > 1:
            self.report_violation(f"one transaction read different snapshots: {rows}")

    def issue_and_revoke_token(self):
        self.send_request("PUT", "/v1/users/probe", {"role": "analyst"}, timeout=2)
        status, issued = self.send_request("POST", "/v1/tokens", {"user": "probe"}, timeout=2)
        if status != 200:
            return
        for mediator in self.mediators:
            status, _ = self.send_request("GET", UNAUDITED_PATH, None, mediator, issued["token"], 2)
            self.outcomes.append(f"new token {status}")
            if status == 401:
                self.report_violation(f"{mediator} refused the new token {issued['token_id']}")
        for mediator in self.mediators:
            path = f"/v1/tokens/{issued['token_id']}"
            if self.send_request("DELETE", path, mediator=mediator, timeout=2)[0] == 200:
                self.revocations.append((time.monotonic(), issued["token"]))
                return

    def check_revoked_token(self, mediator):
        latest_time = time.monotonic() - REVOCATION_DELAY_SECONDS
        tokens = [token for revoked_at, token in self.revocations if revoked_at < latest_time]
        if tokens:
            token = random.choice([tokens[-1], random.choice(tokens)])
            status, _ = self.send_request("GET", UNAUDITED_PATH, None, mediator, token)
            self.outcomes.append(f"revoked token {status}")
            if status == 200:
                self.report_violation(f"{mediator} accepted a revoked token")

    def run_import(self):
        first_id = random.randint(10**3, 10**9) * 1000
        permitted_counts = self.permitted_counts_by_import[first_id] = {0, IMPORT_SIZE}
        status, body = self.send_request(
            "POST", "/v1/imports", format_dossiers(first_id, IMPORT_SIZE), timeout=20)
        error_code = body.get("error", {}).get("code")
        self.outcomes.append(f"import {error_code or status}")
        if status == 200:
            permitted_counts.discard(0)
        elif error_code not in (None, "COMMIT_LOG_UNAVAILABLE", "TIMEOUT"):
            permitted_counts.discard(IMPORT_SIZE)

    def check_import(self, first_id, mediator=None):
        """Reads the dossiers of one import, and returns whether the query was answered."""
        permitted_counts = set(self.permitted_counts_by_import[first_id])
        query = {
            "sql": "SELECT * FROM dossiers WHERE dossier_id BETWEEN $1 AND $2",
            "parameters": [first_id, first_id + IMPORT_SIZE - 1]}
        status, body = self.send_request("POST", "/v1/query", query, mediator)
        self.outcomes.append(f"import read {status}")
        if status == 200:
            rows = body["rows"]
            whole_count = sum(all(row[name] for name in COLLECTIONS) for row in rows)
            if len(rows) not in permitted_counts or whole_count != len(rows):
                self.report_violation(
                    f"import {first_id} has {len(rows)} dossiers, {whole_count} of them whole;"
                    f" expected one of {permitted_counts}")
            if rows:
                self.permitted_counts_by_import[first_id].discard(0)
        return status == 200

    def check_recent_import(self, mediator):
        if first_ids := list(self.permitted_counts_by_import):
            self.check_import(random.choice([first_ids[-1], random.choice(first_ids)]), mediator)


def record_answers(arguments):
    probe = Probe(arguments)
    end_time = time.monotonic() + arguments.duration

    def repeat_task(task):
        interval_seconds, function, *parameters = task
        while time.monotonic() < end_time:
            function(*parameters)
            time.sleep(interval_seconds)

    tasks = [(0.5, probe.issue_and_revoke_token)]
    if arguments.imports:
        tasks.append((1, probe.run_import))
    for mediator in probe.mediators:
        tasks += [(0.01, probe.send_random_request, mediator)] * 2 + [
            (0.1, function, mediator) for function in
            (probe.check_transaction, probe.check_revoked_token, probe.check_recent_import)]
    with concurrent.futures.ThreadPoolExecutor(len(tasks)) as executor:
        list(executor.map(repeat_task, tasks))
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    for first_id in probe.permitted_counts_by_import:
        while not probe.check_import(first_id):
            if time.monotonic() > deadline:
                probe.report_violation(f"import {first_id} is unreadable after the faults")
                break
            time.sleep(0.2)
    arguments.answers.write_text("\n".join(probe.answer_keys))
    print(dict(sorted(collections.Counter(probe.outcomes).items())))
    print(probe.outcomes.count("VIOLATION"), "violations")
    return int("VIOLATION" in probe.outcomes)


def check_audit_log(arguments):
    audited_keys = set()
    malformed_count = 0
    for line in sys.stdin.buffer:
        try:
            record = json.loads(line)
        except ValueError:
            malformed_count += 1
            continue
        if record["outcome"] == "STARTED":
            audited_keys.add(record["query_id"])
            audited_keys.update(re.findall("marker[0-9a-f]{32}", record.get("text") or ""))
    answer_keys = set(arguments.answers.read_text().split())
    missing_keys = sorted(answer_keys - audited_keys)
    print(f"{len(answer_keys)} answers,"
          f" {sum(key.startswith('marker') for key in answer_keys)} by the PostgreSQL protocol;"
          f" {len(missing_keys)} without an audit record {missing_keys[:5]};"
          f" {malformed_count} malformed lines")
    return int(bool(missing_keys) or not answer_keys)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    generate = commands.add_parser("generate", help="print the initial dossiers")
    generate.set_defaults(run=lambda _: print(format_dossiers(1, DOSSIER_COUNT)))
    record = commands.add_parser("record", help="run the clients")
    record.set_defaults(run=record_answers)
    record.add_argument("--data-dir", type=Path, required=True)
    record.add_argument("--mediators", required=True, help="HOST:PORT,HOST:PORT")
    record.add_argument("--duration", type=int, default=60, help="in seconds")
    record.add_argument("--imports", action="store_true", help="each import drops the cached views")
    audit = commands.add_parser("check-audit", help="read all audit files from standard input")
    audit.set_defaults(run=check_audit_log)
    for command in (record, audit):
        command.add_argument("--answers", type=Path, required=True, help="the answers' keys")
    arguments = parser.parse_args()
    return arguments.run(arguments)


if __name__ == "__main__":
    sys.exit(main())
