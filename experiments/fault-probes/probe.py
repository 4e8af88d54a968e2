#!/usr/bin/env python3
"""Checks auditing, accounts, policies, transactions and imports on a cluster under faults."""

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
REFUSAL_STATUSES = (400, 401, 403)
POLICY_ID_CONDITION = f"dossier_id <= {2 * AMENDED_DOSSIER_COUNT}"
PREDICATES_BY_ROW_FILTER = {
    "port = 'P01'": lambda row: row["port"] == "P01",
    "port IN ('P02', 'P03') AND declared_value > 20000":
        lambda row: row["port"] in ("P02", "P03") and row["declared_value"] > 20000,
    "NOT (port = 'P04' OR declared_value * 2 < 30000)":
        lambda row: not (row["port"] == "P04" or row["declared_value"] * 2 < 30000),
}
EVALUATORS_BY_POLICY_QUERY = {
    f"SELECT * FROM dossiers WHERE {POLICY_ID_CONDITION} ORDER BY dossier_id": lambda rows: rows,
    f"SELECT count(*) AS total FROM dossiers WHERE carrier = 'BULK' AND {POLICY_ID_CONDITION}":
        lambda rows: [{"total": len(rows)}],
    f"SELECT dossier_id FROM payments WHERE {POLICY_ID_CONDITION} ORDER BY dossier_id LIMIT 3":
        lambda rows: [{"dossier_id": row["dossier_id"]} for row in rows[:3]],
    f"SELECT dossier_id FROM dossiers d WHERE {POLICY_ID_CONDITION} AND NOT EXISTS"
    " (SELECT 1 FROM d.payments p WHERE p.amount < 5)"
    " ORDER BY declared_value DESC, dossier_id LIMIT 3":
        lambda rows: [
            {"dossier_id": row["dossier_id"]}
            for row in sorted(rows, key=lambda row: -row["declared_value"])
            if row["payments"][0]["amount"] >= 5][:3],
    # Every row filter hides P04, whose documents would divide by zero.
    f"SELECT dossier_id FROM dossiers WHERE {POLICY_ID_CONDITION}"
    " AND 1 / (CASE WHEN port = 'P04' THEN 0 ELSE 1 END) = 1 ORDER BY dossier_id":
        lambda rows: [{"dossier_id": row["dossier_id"]} for row in rows],
}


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
        # A restore suspends existing users, so each run needs a new one.
        self.user = f"probe-{uuid.uuid4().hex}"
        self.revocations = []
        self.tokens_by_row_filter = {}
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
        elif response.status in REFUSAL_STATUSES:
            self.answer_keys.append("refusal" + response.getheader("docfed-query-id"))
        return response.status, response_body

    def send_random_request(self, mediator):
        dossier_id = random.randint(1, DOSSIER_COUNT)
        query = {"sql": "SELECT mrn FROM dossiers WHERE dossier_id = $1", "parameters": [dossier_id]}
        amendment = {
            "amendment_id": uuid.uuid4().hex, "type": "dossiers",
            "id": dossier_id % AMENDED_DOSSIER_COUNT + 1,
            "set": {"declared_value": dossier_id, "port": f"P0{random.randint(1, 4)}"}}
        requests = [("POST", "/v1/query", query)] * 3 + [
            ("GET", f"/v1/documents/dossiers/{dossier_id}"),
            ("GET", f"/v1/documents/dossiers/{dossier_id}/history"),
            ("POST", "/v1/amendments", amendment)]
        self.send_request(*random.choice(requests), mediator=mediator)

    def send_invalid_request(self, mediator):
        requests = [("POST", "/v1/query", {"sql": "SELECT 1"}, mediator, "invalid-token"),
                    ("POST", "/v1/query", {"sql": "SELECT absent FROM dossiers"}, mediator)]
        for token in list(self.tokens_by_row_filter.values())[:1]:
            requests.append(("GET", "/v1/users", None, mediator, token))
        request = random.choice(requests)
        if self.send_request(*request)[0] == 200:
            self.report_violation(f"{mediator} accepted {request[:3]}")

    def send_invalid_statement(self, mediator):
        marker = f"marker{uuid.uuid4().hex}"
        if "42601" in self.run_psql(mediator, [f"SELECT '{marker}' FROM dossiers WHERE;"]).stderr:
            self.answer_keys.append("refusal" + marker)

    def run_psql(self, mediator, statements, token=None):
        host, port = mediator.split(":")
        options = f"host={host} port={int(port) + POSTGRES_PORT_OFFSET} dbname=docfed"
        if self.tls_context:
            options += f" sslmode=verify-full sslrootcert={self.authority_path}"
        return subprocess.run(
            ["timeout", "8", "psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose",
             options],
            input="\n".join(statements), env=os.environ | {"PGPASSWORD": token or self.admin_token},
            capture_output=True, text=True, check=False)

    def check_transaction(self, mediator):
        """Sums the amended dossiers 10 times in one REPEATABLE READ transaction."""
        # This protocol has no query id, so a marker in the text identifies the audit record.
        result = self.run_psql(mediator, ["BEGIN ISOLATION LEVEL REPEATABLE READ;"] + [
            f"SELECT 'marker{uuid.uuid4().hex}', count(*), sum(declared_value) FROM dossiers"
            f" WHERE dossier_id <= {AMENDED_DOSSIER_COUNT};" for _ in range(10)])
        rows = [line.split("|", 1) for line in result.stdout.splitlines()]
        self.answer_keys.extend(marker for marker, _ in rows)
        self.outcomes.append("transaction failed" if result.returncode else "transaction complete")
        if len({values for _, values in rows}) > 1:
            self.report_violation(f"one transaction read different snapshots: {rows}")

    def issue_and_revoke_token(self):
        self.send_request("PUT", f"/v1/users/{self.user}", {"role": "analyst"}, timeout=2)
        status, issued = self.send_request("POST", "/v1/tokens", {"user": self.user}, timeout=2)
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

    def send_concurrent_requests(self, *requests):
        """Sends each (method, path, body) to a different mediator, and returns the responses."""
        mediators = random.sample(self.mediators, len(requests))
        with concurrent.futures.ThreadPoolExecutor(len(requests)) as executor:
            return list(executor.map(
                lambda request, mediator: self.send_request(*request, mediator),
                requests, mediators))

    def check_account_changes(self):
        """Races two partial policy updates, and then a user's deletion with a token's issue."""
        name = f"user-{uuid.uuid4().hex}"
        path = f"/v1/users/{name}"
        user = {"role": "analyst"}
        if self.send_request("PUT", path, user)[0] != 200:
            return
        responses = self.send_concurrent_requests(
            ("PUT", path, user | {"row_filter": "port = 'P01'"}),
            ("PUT", path, user | {"hidden_fields": ["payments"]}))
        responses.append(self.send_request("GET", "/v1/users"))
        if all(status == 200 for status, _ in responses):
            self.outcomes.append("policy race")
            stored = [entry for entry in responses[-1][1]["users"] if entry["name"] == name]
            if not (stored and stored[0]["row_filter"] and stored[0]["hidden_fields"]):
                self.report_violation(f"{name} lost an acknowledged policy update: {stored}")
        (deletion_status, _), (issue_status, issued) = self.send_concurrent_requests(
            ("DELETE", path, None), ("POST", "/v1/tokens", {"user": name}))
        if deletion_status == 200:
            self.outcomes.append(f"deletion race {issue_status}")
            if issue_status == 200:
                # A token that outlived the deletion would now work again.
                self.send_request("PUT", path, user)
                self.revocations.append((time.monotonic(), issued["token"]))

    def get_policy_token(self, row_filter):
        """Returns the token of a user with `row_filter`, or None if none could be issued."""
        if row_filter not in self.tokens_by_row_filter:
            name = f"filtered-{uuid.uuid4().hex}"
            user = {"role": "analyst", "row_filter": row_filter}
            self.send_request("PUT", f"/v1/users/{name}", user)
            status, issued = self.send_request("POST", "/v1/tokens", {"user": name})
            if status == 200:
                self.tokens_by_row_filter[row_filter] = issued["token"]
        return self.tokens_by_row_filter.get(row_filter)

    def check_row_policy(self, mediator):
        """Compares a filtered user's answers with the administrator's rows at the same snapshot."""
        row_filter, predicate = random.choice(list(PREDICATES_BY_ROW_FILTER.items()))
        sql, evaluate_query = random.choice(list(EVALUATORS_BY_POLICY_QUERY.items()))
        if not (token := self.get_policy_token(row_filter)):
            return
        status, answer = self.send_request("POST", "/v1/query", {"sql": sql}, mediator, token)
        if status == 200:
            query = {"sql": next(iter(EVALUATORS_BY_POLICY_QUERY)), "snapshot": answer["snapshot"]}
            status, unfiltered = self.send_request("POST", "/v1/query", query)
        self.outcomes.append(f"policy read {status}")
        if status != 200:
            return
        context = f"{sql} with {row_filter} at snapshot {answer['snapshot']}"
        expected_rows = evaluate_query(list(filter(predicate, unfiltered["rows"])))
        if answer["rows"] != expected_rows:
            self.report_violation(f"{context} gave {answer['rows']}, expected {expected_rows}")
        result = self.run_psql(mediator, [f"SET snapshot = {answer['snapshot']};", sql], token)
        self.outcomes.append(f"policy psql exit {result.returncode}")
        values = [line.split("|")[0] for line in result.stdout.splitlines()]
        expected_values = [str(row.get("dossier_id", row.get("total"))) for row in expected_rows]
        if result.returncode == 0 and values != expected_values:
            self.report_violation(f"psql: {context} gave {values}, expected {expected_values}")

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

    tasks = [(0.5, probe.issue_and_revoke_token), (0.3, probe.check_account_changes)]
    if arguments.imports:
        tasks.append((1, probe.run_import))
    for mediator in probe.mediators:
        tasks += [(0.01, probe.send_random_request, mediator)] * 2 + [
            (0.1, function, mediator) for function in
            (probe.check_transaction, probe.check_revoked_token, probe.check_recent_import,
             probe.check_row_policy, probe.send_invalid_statement)]
        tasks.append((0.02, probe.send_invalid_request, mediator))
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
        keys = [record["query_id"], *re.findall("marker[0-9a-f]{32}", record.get("text") or "")]
        if "operation" in record:
            audited_keys.update("refusal" + key for key in keys)
        if record["outcome"] == "STARTED":
            audited_keys.update(keys)
    answer_keys = set(arguments.answers.read_text().split())
    missing_keys = sorted(answer_keys - audited_keys)
    print(f"{len(answer_keys)} answers,"
          f" {sum('marker' in key for key in answer_keys)} by the PostgreSQL protocol,"
          f" {sum(key.startswith('refusal') for key in answer_keys)} refusals;"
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
