#!/usr/bin/env python3
"""Checks that every type's edge values come back unchanged, in every form of answer."""

import argparse
import collections
import csv
import datetime
import io
import json
import random
import subprocess
import sys
import urllib.request
import uuid
from decimal import Decimal
from pathlib import Path

from probe import Probe

DOCUMENT_COUNT = 3000
AMENDED_DOCUMENT_COUNT = 300
TYPES = {"flag": "BOOLEAN", "small": "INTEGER", "large": "BIGINT", "text": "VARCHAR",
         "day": "DATE", "moment": "TIMESTAMP", "a_text_whose_key_has_over_24_bytes": "VARCHAR",
         **{f"scale_{scale}": f"DECIMAL(18,{scale})" for scale in (0, 1, 2, 6, 7, 8, 9, 17, 18)}}
FIELDS = TYPES | {f"{name}_or_null": f"{name_type}?" for name, name_type in TYPES.items()}
SPECIAL_CHARACTERS = '"\\\x01\x1f\n\t\r\x7f !#[]/\x80\xa2\xdc\u2028\u20ac\ufffd\U0001f600'


def draw_integer(limit):
    """Returns a value in -limit..limit, mostly beside a power of 2 or 10."""
    magnitude = random.choice([
        10 ** random.randrange(20), 2 ** random.randrange(64),
        random.randrange(10 ** random.randrange(1, 20))]) + random.randint(-1, 1)
    return random.choice([1, 1, -1]) * min(abs(magnitude), limit)


def draw_value(field_type):
    if field_type.endswith("?"):
        return None if random.random() < 0.2 else draw_value(field_type[:-1])
    if field_type == "BOOLEAN":
        return random.random() < 0.5
    if field_type in ("INTEGER", "BIGINT"):
        limit = 2 ** (31 if field_type == "INTEGER" else 63)
        return min(draw_integer(limit), limit - 1)
    if field_type == "VARCHAR":
        length = random.randrange(5000 if random.random() < 0.01 else 34)
        characters = random.choices("abcXYZ019", k=length)
        if characters and random.random() < 0.7:
            characters[random.randrange(length)] = random.choice(SPECIAL_CHARACTERS)
        return "".join(characters)
    if field_type.startswith("DECIMAL"):
        return Decimal(draw_integer(10 ** 18 - 1)).scaleb(-int(field_type[11:-1]))
    moment = random.choice([
        datetime.datetime.min, datetime.datetime.max, datetime.datetime(2000, 2, 29),
        datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=draw_integer(10 ** 16)),
        datetime.datetime.min + datetime.timedelta(seconds=abs(draw_integer(315 * 10 ** 9)))])
    return moment.date() if field_type == "DATE" else moment


def draw_document(document_id):
    def draw_row():
        return {name: draw_value(field_type) for name, field_type in FIELDS.items()}
    return {"id": document_id, **draw_row(),
            "items": [{"number": number, **draw_row()} for number in range(random.randrange(3))]}


def encode_json(value):
    return json.dumps(value, default=lambda leaf: (
        format(leaf, "f") if isinstance(leaf, Decimal) else leaf.isoformat()))


def is_equal(actual, expected):
    """Compares a parsed JSON value or a PostgreSQL text value with the written one."""
    if isinstance(expected, dict):
        return all(is_equal(actual[name], value) for name, value in expected.items())
    if isinstance(expected, list):
        items = json.loads(actual, parse_float=Decimal) if isinstance(actual, str) else actual
        return len(items) == len(expected) and all(map(is_equal, items, expected))
    if actual is None or expected is None or isinstance(expected, str):
        return actual == expected
    if isinstance(expected, bool):
        return actual in (expected, "t" if expected else "f")
    if isinstance(expected, datetime.datetime):
        seconds, _, fraction = actual.removesuffix("Z").partition(".")
        return datetime.datetime.fromisoformat(f"{seconds}.{fraction:0<6}") == expected
    if isinstance(expected, datetime.date):
        return actual == expected.isoformat()
    return Decimal(actual).as_tuple() == Decimal(expected).as_tuple()


def print_federation(_):
    print(json.dumps({
        "document": "samples", "identity": {"id": "BIGINT"}, "fields": FIELDS,
        "collections": {"items": {"number": "INTEGER", **FIELDS}},
        "materialized_views": {"all_samples": {"fields": ["*", "items"], "indexes": ["small"]}},
        "sources": {"headers": {"view": f"SELECT id, {', '.join(FIELDS)} FROM samples"},
                    "details": {"view": "SELECT id, items FROM samples"}}}, indent=1))


def check_values(arguments):
    random.seed(arguments.seed)
    probe = Probe(arguments)

    def fetch_json(path, body=None):
        request = urllib.request.Request(
            f"http://{probe.mediators[0]}{path}", body and body.encode(),
            {"Authorization": f"Bearer {probe.admin_token}"})
        with urllib.request.urlopen(request) as response:
            return json.loads(response.read().decode(), parse_float=Decimal)

    def compare_rows(label, rows, expected_rows):
        if len(rows) != len(expected_rows):
            probe.report_violation(f"{label}: {len(rows)} rows, expected {len(expected_rows)}")
        for row, expected in zip(rows, expected_rows):
            for name, value in expected.items():
                probe.outcomes.append(label)
                if not is_equal(row[name], value):
                    probe.report_violation(f"{label}: {name} is {row[name]!r}, expected {value!r}")

    ids = {abs(draw_integer(2 ** 63 - 1)) for _ in range(DOCUMENT_COUNT)}
    documents = [draw_document(document_id) for document_id in sorted(ids, reverse=True)]
    created = {document["id"] for document in random.sample(documents, AMENDED_DOCUMENT_COUNT)}
    fetch_json("/v1/imports", "\n".join(
        encode_json(document) for document in documents if document["id"] not in created))
    for document in documents:
        if document["id"] in created:
            fetch_json("/v1/amendments", encode_json({
                "amendment_id": uuid.uuid4().hex, "type": "samples", "id": document["id"],
                "create": document}))
    subprocess.run([arguments.docfed, "view", "list", "--wait", "--data-dir", arguments.data_dir],
                   check=True)
    csv_path = arguments.data_dir / "run" / "values.csv"
    columns = ", ".join(FIELDS)
    expected_by_statement = {
        "SELECT * FROM samples": documents,
        "SELECT * FROM samples WHERE small > 0": [row for row in documents if row["small"] > 0],
        f"SELECT id, {columns} FROM samples":
            [{name: row[name] for name in ("id", *FIELDS)} for row in documents],
        f"SELECT number, {columns} FROM items ORDER BY id DESC, number":
            [item for document in documents for item in document["items"]]}
    for sql, expected_rows in expected_by_statement.items():
        for use_views in (True, False):
            for as_strings in (True, False):
                answer = fetch_json("/v1/query", json.dumps({
                    "sql": sql, "use_views": use_views, "numbers_as_strings": as_strings,
                    "page_size": 100_000}))
                origin = "sources" if answer["stats"]["sources_contacted"] else "view"
                compare_rows(f"query from {origin}", answer["rows"], expected_rows)
        result = probe.run_psql(probe.mediators[0], [
            f"COPY ({sql}) TO STDOUT (FORMAT csv, HEADER, NULL '<null>') \\g {csv_path}"])
        result.check_returncode()
        csv.field_size_limit(sys.maxsize)
        text = io.StringIO(csv_path.read_bytes().decode(), newline="")
        rows = [{name: None if value == "<null>" else value for name, value in row.items()}
                for row in csv.DictReader(text)]
        compare_rows("psql", rows, expected_rows)
    compare_rows(
        "get", [fetch_json(f"/v1/documents/samples/{row['id']}") for row in documents], documents)
    print(dict(sorted(collections.Counter(probe.outcomes).items())))
    print(probe.outcomes.count("VIOLATION"), "violations")
    return int("VIOLATION" in probe.outcomes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    federation = commands.add_parser("federation", help="print the federation file")
    federation.set_defaults(run=print_federation)
    check = commands.add_parser("check", help="write to an empty cluster, and read it back")
    check.set_defaults(run=check_values)
    check.add_argument("--docfed", required=True, help="the docfed command")
    check.add_argument("--data-dir", type=Path, required=True)
    check.add_argument("--mediators", required=True, help="HOST:PORT")
    check.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    return arguments.run(arguments)


if __name__ == "__main__":
    sys.exit(main())
