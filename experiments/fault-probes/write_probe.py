#!/usr/bin/env python3
"""Checks creates, inserts, large amendments and materialized views on a cluster under faults."""

import argparse
import bisect
import collections
import concurrent.futures
import gzip
import hashlib
import itertools
import json
import random
import sys
import time
import urllib.request
import uuid
from http.client import HTTPException
from pathlib import Path

from probe import PREDICATES_BY_ROW_FILTER, RECOVERY_TIMEOUT_SECONDS, Probe, format_dossiers

LARGE_ITEM_COUNT = 6000
LARGE_DOSSIER_COUNT = 2
DUTY_GAP = ("(SELECT sum(l.duty) FROM d.line_items l) - COALESCE((SELECT sum(p.amount)"
            " FROM d.payments p WHERE p.status = 'PAID' AND p.tax_type = 'DUTY'), 0)")
UNPAID = "EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID')"
FAILED = "EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')"
CONDITIONS = (
    UNPAID, FAILED, f"NOT {FAILED}", f"({FAILED} OR {UNPAID})", "d.port = 'P0{port}'",
    "d.declared_value > {amount}", "d.carrier <> 'BULK'", "d.dossier_id < {amount}",
    "d.container_number IS NULL", DUTY_GAP + " > {amount} - 9000",
    "EXISTS (SELECT 1 FROM d.line_items l WHERE l.hs_code LIKE '{chapter}%')",
    "EXISTS (SELECT 1 FROM d.payments p WHERE p.amount > {amount})",
    "NOT EXISTS (SELECT 1 FROM d.inspections i)")
STATEMENTS = (
    "SELECT * FROM dossiers d WHERE {} ORDER BY dossier_id DESC LIMIT 20",
    "SELECT * FROM dossiers d WHERE {} ORDER BY declared_value DESC LIMIT 20",
    "SELECT dossier_id, port FROM dossiers d WHERE {} ORDER BY dossier_id LIMIT 30 OFFSET 5",
    "SELECT port, count(*), sum(declared_value) FROM dossiers d WHERE {} GROUP BY port ORDER BY 1")


def create_dossier(dossier_id, port=None):
    """Returns a dossier with a unique `mrn`."""
    dossier = json.loads(format_dossiers(dossier_id, 1))
    return dossier | {
        "mrn": uuid.uuid4().hex, "carrier": "WRITES", "port": port or f"P0{random.randint(1, 4)}"}


def summarize_dossier(dossier):
    """Returns a digest of the fields that large amendments change, and the duty gap."""
    items = [(item["line_number"], item["description"], float(item["duty"]))
             for item in dossier["line_items"]]
    parties = sorted((party["role"], party["name"]) for party in dossier["parties"])
    payment = dossier["payments"][0]
    content = (dossier["mrn"], dossier["port"], payment["status"], items, parties)
    paid_amount = payment["amount"] if payment["status"] == "PAID" else 0
    return (hashlib.sha256(repr(content).encode()).hexdigest(),
            sum(duty for _, _, duty in items) - paid_amount)


class WriteProbe(Probe):
    """Writers that learn every outcome, and readers whose answers are checked at the end."""

    def __init__(self, arguments):
        super().__init__(arguments)
        # Above the ids of probe.py's imports, and of earlier runs, so creates are ascending.
        self.first_id = time.time_ns() // 1000
        self.next_ids = itertools.count(self.first_id + 100)
        self.mrns_by_id = {}
        self.findings_by_key = {}
        self.insert_id = self.first_id + LARGE_DOSSIER_COUNT
        self.next_keys = itertools.count(2)
        self.large_dossiers = {}
        self.large_versions = collections.defaultdict(lambda: [(0, None)])
        self.large_reads = []

    def resolve_amendment(self, dossier_id, change, mediator=None):
        """Sends an amendment until its outcome is final, and returns the commit or None."""
        body = {"amendment_id": uuid.uuid4().hex, "type": "dossiers", "id": dossier_id} | change
        status, result = self.send_request("POST", "/v1/amendments", body, mediator, timeout=90)
        if status >= 400:
            return None
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while status not in (200, 400, 404, 409):
            if time.monotonic() > deadline:
                raise TimeoutError(f"amendment {body['amendment_id']} has no outcome: {result}")
            time.sleep(0.2)
            status, result = self.send_request("POST", "/v1/amendments", body, timeout=90)
        return result if status == 200 else None

    def race_amendments(self, name, dossier_id, changes):
        """Sends each change to another mediator, and returns the index of the committed one."""
        with concurrent.futures.ThreadPoolExecutor(len(changes)) as executor:
            commits = list(executor.map(
                lambda change, mediator: self.resolve_amendment(dossier_id, change, mediator),
                changes, random.sample(self.mediators, len(changes))))
        committed_indexes = [index for index, commit in enumerate(commits) if commit]
        self.outcomes.append(f"{name} race with {len(committed_indexes)} commits")
        if len(committed_indexes) > 1:
            self.report_violation(f"{name} on dossier {dossier_id} committed twice: {commits}")
        return committed_indexes[0] if committed_indexes else None

    def race_creates(self):
        dossier_id = next(self.next_ids)
        dossiers = [create_dossier(dossier_id, f"P0{n}") for n in random.sample(range(1, 5), 2)]
        committed_index = self.race_amendments("create", dossier_id, [{"create": d} for d in dossiers])
        self.mrns_by_id[dossier_id] = None if committed_index is None else dossiers[committed_index]["mrn"]

    def repeat_create(self):
        existing_ids = [key for key, mrn in list(self.mrns_by_id.items())[-200:] if mrn]
        if existing_ids:
            dossier_id = random.choice([existing_ids[-1], random.choice(existing_ids)])
            self.outcomes.append("create of a taken id")
            if self.resolve_amendment(dossier_id, {"create": create_dossier(dossier_id)}):
                self.report_violation(f"dossier {dossier_id} was created again")

    def race_import_with_create(self):
        dossier_id = next(self.next_ids)
        imported, created = create_dossier(dossier_id, "P01"), create_dossier(dossier_id, "P02")
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            response = executor.submit(
                self.send_request, "POST", "/v1/imports", json.dumps(imported), timeout=30)
            time.sleep(random.random() ** 2)
            commit = self.resolve_amendment(dossier_id, {"create": created})
        is_imported = response.result()[0] == 200
        self.outcomes.append(f"import race: import {is_imported}, create {bool(commit)}")
        if is_imported and commit:
            self.report_violation(f"dossier {dossier_id} was both imported and created")
        if is_imported or commit:
            self.mrns_by_id[dossier_id] = (created if commit else imported)["mrn"]

    def race_inserts(self):
        key = next(self.next_keys)
        template = create_dossier(1)["inspections"][0] | {"inspection_number": key}
        items = [template | {"findings": uuid.uuid4().hex} for _ in range(2)]
        changes = [{"insert": {"inspections": [item]}} for item in items]
        committed_index = self.race_amendments("insert", self.insert_id, changes)
        if committed_index is not None:
            self.findings_by_key[key] = items[committed_index]["findings"]

    def amend_large_dossier(self, dossier_id):
        before = self.large_dossiers.get(dossier_id)
        name, change, after = draw_large_change(dossier_id, before)
        commit = self.resolve_amendment(dossier_id, change)
        self.outcomes.append(f"large {name} {'committed' if commit else 'refused'}")
        if commit:
            self.large_dossiers[dossier_id] = after
            self.large_versions[dossier_id].append(
                (commit["snapshot"], after and summarize_dossier(after)))

    def send_compressed_query(self, body):
        """Returns a complete answer that was requested with gzip, or None."""
        scheme = "https" if self.tls_context else "http"
        request = urllib.request.Request(
            f"{scheme}://{random.choice(self.mediators)}/v1/query", json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.admin_token}", "Accept-Encoding": "gzip"})
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls_context))
        try:
            with opener.open(request, timeout=30) as response:
                content = response.read()
                is_compressed = response.headers["Content-Encoding"] == "gzip"
        except (OSError, HTTPException):
            return None
        answer = json.loads(gzip.decompress(content) if is_compressed else content)
        self.outcomes.append(f"compressed answer {is_compressed}")
        return answer if answer["complete"] else None

    def read_large_dossier(self):
        """Reads it whole, or through a filter on its sum, which a view keeps from the changes."""
        dossier_id = self.first_id + random.randrange(LARGE_DOSSIER_COUNT)
        acknowledged, summary = self.large_versions[dossier_id][-1]
        gap = summary[1] if summary and random.random() < 0.7 else None
        sql = "SELECT * FROM dossiers d WHERE dossier_id = $1" if gap is None else (
            "SELECT dossier_id FROM dossiers d WHERE carrier = 'WRITES'"
            f" AND dossier_id BETWEEN $1 - 1 AND $1 + 1 AND {DUTY_GAP} = {gap}")
        answer = self.send_compressed_query({"sql": sql, "parameters": [dossier_id]})
        if answer:
            rows = [row for row in answer["rows"] if row["dossier_id"] == dossier_id]
            actual = bool(rows) if gap is not None else rows and summarize_dossier(rows[0])
            self.large_reads.append((dossier_id, answer["snapshot"], gap, actual))
            if answer["snapshot"] < acknowledged:
                self.report_violation(f"snapshot {answer['snapshot']} after commit {acknowledged}")

    def compare_with_sources(self):
        """Asks one query with and without views, half of the time as a user with a row filter."""
        condition = " AND ".join(random.sample(CONDITIONS, random.randint(1, 3))).format(
            port=random.randint(1, 4), amount=random.randint(1, 10_000),
            chapter=random.randint(10, 89))
        query = {"sql": random.choice(STATEMENTS).format(condition), "max_collection_size": 20}
        row_filter = random.choice(list(PREDICATES_BY_ROW_FILTER) + [None] * 3)
        token = row_filter and self.get_policy_token(row_filter)
        status, answer = self.send_request("POST", "/v1/query", query, token=token)
        if status == 200 and answer["complete"]:
            query |= {"snapshot": answer["snapshot"], "use_views": False}
            status, expected = self.send_request("POST", "/v1/query", query, token=token)
            if status == 200 and expected["complete"] and expected["rows"] != answer["rows"]:
                self.report_violation(
                    f"{query} with {row_filter}: views gave {str(answer)[:600]},"
                    f" sources {str(expected)[:600]}")
        self.outcomes.append(f"view comparison {status}")

    def read_all_rows(self, sql, use_views):
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        rows, body = [], {"sql": sql, "use_views": use_views}
        while time.monotonic() < deadline:
            status, answer = self.send_request("POST", "/v1/query", body)
            if status == 200 and answer["complete"]:
                rows += answer["rows"]
                if not answer["next_cursor"]:
                    return rows
                body = {"cursor": answer["next_cursor"]}
            else:
                time.sleep(0.5)
        raise TimeoutError(f"{sql} has no answer after the faults: {answer}")

    def check_final_state(self):
        for dossier_id, snapshot, gap, actual in self.large_reads:
            versions = self.large_versions[dossier_id]
            summary = versions[bisect.bisect([number for number, _ in versions], snapshot) - 1][1]
            expected = summary if gap is None else bool(summary) and summary[1] == gap
            self.outcomes.append("large read")
            if (actual or None) != (expected or None):
                self.report_violation(
                    f"dossier {dossier_id} at snapshot {snapshot} with the duty gap {gap}:"
                    f" expected {expected}, but got {actual}")
        for use_views in (True, False):
            rows = self.read_all_rows(
                f"SELECT dossier_id, mrn FROM dossiers WHERE dossier_id >= {self.first_id + 100}"
                " AND carrier = 'WRITES' ORDER BY 1", use_views)
            actual = [tuple(row.values()) for row in rows if row["dossier_id"] in self.mrns_by_id]
            expected = sorted(item for item in self.mrns_by_id.items() if item[1])
            if actual != expected:
                self.report_violation(f"created dossiers differ: {set(actual) ^ set(expected)}")
            rows = self.read_all_rows(
                "SELECT inspection_number, findings FROM inspections"
                f" WHERE dossier_id = {self.insert_id} AND inspection_number > 1", use_views)
            if dict(row.values() for row in rows) != self.findings_by_key:
                self.report_violation(f"dossier {self.insert_id} has other inserted items")


def draw_large_change(dossier_id, before):
    """Returns a name, the fields of an amendment, and the dossier after it."""
    if before is None:
        after = create_dossier(dossier_id)
        item, party = after["line_items"][0], after["parties"][0]
        after["line_items"] = [
            item | {"line_number": n, "description": uuid.uuid4().hex * 3, "duty": n % 7}
            for n in range(1, LARGE_ITEM_COUNT + 1)]
        after["parties"] = [
            party | {"role": f"R{n}", "name": uuid.uuid4().hex * 6}
            for n in range(LARGE_ITEM_COUNT // 3)]
        after["payments"][0]["status"] = random.choice(["PAID", "UNPAID"])
        return "create", {"create": after}, after
    name = random.choice(["drop", "move", "move", "upsert", "one item", "one item", "payment"])
    if name == "drop":
        return name, {"drop": True}, None
    if name == "move":
        fields = {"port": f"P0{random.randint(1, 4)}", "mrn": uuid.uuid4().hex}
        return name, {"set": fields}, before | fields
    if name == "payment":
        payments = [before["payments"][0] | {"status": random.choice(["PAID", "UNPAID"])}]
        return name, {"upsert": {"payments": payments}}, before | {"payments": payments}
    items = list(before["line_items"])
    indexes = random.sample(range(len(items)), len(items) // 2 if name == "upsert" else 1)
    for index in indexes:
        items[index] = items[index] | {"duty": random.randrange(1000)}
    change = {"upsert": {"line_items": [items[index] for index in indexes]}}
    return name, change, before | {"line_items": items}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--mediators", required=True, help="HOST:PORT,HOST:PORT")
    parser.add_argument("--duration", type=int, default=60, help="in seconds")
    parser.add_argument("--imports", action="store_true", help="also race imports with creates")
    arguments = parser.parse_args()
    probe = WriteProbe(arguments)
    if not probe.resolve_amendment(probe.insert_id, {"create": create_dossier(probe.insert_id)}):
        raise RuntimeError(f"cannot create dossier {probe.insert_id}")
    end_time = time.monotonic() + arguments.duration

    def repeat_task(task):
        interval_seconds, function, *parameters = task
        while time.monotonic() < end_time:
            function(*parameters)
            time.sleep(interval_seconds)

    tasks = [(0.05, probe.race_creates), (0.05, probe.read_large_dossier),
             (0.05, probe.compare_with_sources)] * 2
    tasks += [(0.1, probe.repeat_create), (0.2, probe.race_inserts)]
    tasks += [(0.3, probe.amend_large_dossier, probe.first_id + index)
              for index in range(LARGE_DOSSIER_COUNT)]
    if arguments.imports:
        tasks.append((5, probe.race_import_with_create))
    with concurrent.futures.ThreadPoolExecutor(len(tasks)) as executor:
        list(executor.map(repeat_task, tasks))
    probe.check_final_state()
    print(dict(sorted(collections.Counter(probe.outcomes).items())))
    print(probe.outcomes.count("VIOLATION"), "violations")
    return int("VIOLATION" in probe.outcomes)


if __name__ == "__main__":
    sys.exit(main())
