#!/usr/bin/env python3
"""Compares pairs of requests that a user with a row filter should be unable to tell apart.

Usage: measure.py PORT DATA_DIRECTORY SAMPLE_COUNT, for a local cluster of 300,000 dossiers.
"""
import http.client
import json
import statistics
import sys
import time
from pathlib import Path

HUGE_ID, ABSENT_ID = 290001, 300777
ROW_FILTERS = ["port = 'P07'", "carrier = 'C0003'"]
connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]), timeout=60)
admin_token = Path(sys.argv[2], "admin.token").read_text().strip()


def send_request(token, method, path, body=None):
    start = time.perf_counter()
    connection.request(method, path, body and json.dumps(body), {"Authorization": "Bearer " + token})
    response = connection.getresponse()
    content = response.read()
    return response.status, content, (time.perf_counter() - start) * 1000


def create_query(predicate):
    return "POST", "/v1/query", {"sql": f"SELECT * FROM dossiers d WHERE {predicate} LIMIT 50"}


def list_pairs():
    items = "EXISTS (SELECT 1 FROM d.line_items l WHERE l.quantity = -1)"
    change = {"amendment_id": "probe", "type": "dossiers", "set": {"status": "HELD"}}
    by_id = {
        "GET": lambda i: ("GET", f"/v1/documents/dossiers/{i}"),
        "history": lambda i: ("GET", f"/v1/documents/dossiers/{i}/history"),
        "preview": lambda i: ("POST", "/v1/amendment-previews", change | {"id": i}),
        "amendment": lambda i: ("POST", "/v1/amendments", change | {"id": i}),
        "id": lambda i: create_query(f"dossier_id = {i}"),
        "id, items": lambda i: create_query(f"dossier_id = {i} AND {items}"),
        "id, sum": lambda i: create_query(
            f"dossier_id = {i} AND (SELECT sum(item_value) FROM d.line_items) < 0"),
        "id, items, OR": lambda i: create_query(
            f"(dossier_id = {i} AND {items}) OR (dossier_id = 0 AND status = 'HELD')"),
    }
    pairs = {name: (create(HUGE_ID), create(ABSENT_ID)) for name, create in by_id.items()}
    line = "EXISTS (SELECT 1 FROM d.line_items l WHERE l.line_number > {})"
    for name, predicate, true_value, false_value in [
        ("guess of status", f"dossier_id = {HUGE_ID} AND status = '{{}}'", "LODGED", "HELD"),
        ("guess of an item", f"dossier_id = {HUGE_ID} AND {line}", 499999, 500000),
        ("guess of mrn, no id", "mrn = '{}'", "ZC8B6FA2A4E2B2D7CF", "ZC8B6FA2A4E2B2D7C0"),
    ]:
        pairs[name] = [create_query(predicate.format(value)) for value in (true_value, false_value)]
    return pairs


for row_filter in ROW_FILTERS:
    send_request(admin_token, "PUT", "/v1/users/probe", {"role": "officer", "row_filter": row_filter})
    token = json.loads(send_request(admin_token, "POST", "/v1/tokens", {"user": "probe"})[1])["token"]
    print(row_filter)
    for name, pair in list_pairs().items():
        samples = [], []
        deadline = time.monotonic() + 2
        while len(samples[0]) < int(sys.argv[3]) and time.monotonic() < deadline:
            for index in (0, 1) if len(samples[0]) % 2 else (1, 0):
                samples[index].append(send_request(token, *pair[index]))
        print(f"  {name:20}", *(
            f"{sorted({s[0] for s in side})} {statistics.median(s[2] for s in side):8.3f} ms"
            for side in samples), f"n={len(samples[0])}")
