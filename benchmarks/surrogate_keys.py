"""Times searches of a read-only source whose items hold the identity, or only a surrogate key.

Usage: surrogate_keys.py DIRECTORY PORT, with PGHOST, PGPORT, PGUSER and PGDATABASE set to an empty
database. It starts two clusters at PORT and PORT + 500, alternates their requests, and compares
their answers.
"""

import http.client
import json
import os
import random
import statistics
import subprocess
import sys
import time
from pathlib import Path

DOCFED = Path(__file__).resolve().parent.parent / "docfed"
WARMUP_COUNT = 150
ROUND_SIZE = 60
TABLES = """
CREATE TABLE declarations (id bigint PRIMARY KEY, mrn text COLLATE "C" NOT NULL UNIQUE, carrier int NOT NULL);
INSERT INTO declarations SELECT i, upper(left(md5(i::text), 18)), 2000 * random() ^ 2 FROM generate_series(1, 1000000) i;
CREATE INDEX ON declarations (carrier, mrn);
CREATE TABLE joined_goods AS SELECT id AS owner, n, (5000 * random() ^ 2)::int AS code, (300000 * random())::int AS serial
  FROM declarations, generate_series(1, 3) n ORDER BY 1, 2;
CREATE TABLE plain_goods AS SELECT mrn, n, code, serial FROM joined_goods JOIN declarations ON id = owner ORDER BY owner, n;
ALTER TABLE joined_goods ADD PRIMARY KEY (owner, n), ALTER code SET NOT NULL, ALTER serial SET NOT NULL;
ALTER TABLE plain_goods ADD PRIMARY KEY (mrn, n), ALTER code SET NOT NULL, ALTER serial SET NOT NULL;
CREATE INDEX ON joined_goods (code); CREATE INDEX ON joined_goods (serial);
CREATE INDEX ON plain_goods (code); CREATE INDEX ON plain_goods (serial)"""
MAPPINGS = {"plain": {"name": "plain_goods"}, "joined": {"name": "joined_goods", "join": {"owner": "id"}}}
ITEM_FILTER = "EXISTS (SELECT 1 FROM d.goods g WHERE g.{})"
CONDITIONS = {
    "header field": ("carrier = $1", 2000),
    "item field, 10 matches": (ITEM_FILTER.format("serial = $1"), 300000),
    "item field, 300 to 30,000 matches": (ITEM_FILTER.format("code = $1"), 5000),
    "header and item field": ("carrier = $1 AND " + ITEM_FILTER.format("code < 500"), 2000),
}


def run_sql(sql):
    subprocess.run(["psql", "-q", "-v", "ON_ERROR_STOP=1", "-c", sql], check=True)


def start_cluster(directory, name, port):
    options = {
        "url": "jdbc:postgresql://{PGHOST}:{PGPORT}/{PGDATABASE}".format_map(os.environ),
        "user": os.environ["PGUSER"],
        "mapping": {"goods": MAPPINGS[name]},
    }
    source = {
        "view": "SELECT mrn, carrier, goods FROM declarations",
        "read_only": True,
        "store": {"type": "postgresql", "options": options},
    }
    federation = {
        "document": "declarations",
        "identity": {"mrn": "VARCHAR"},
        "fields": {"carrier": "INTEGER"},
        "collections": {"goods": {"n": "INTEGER", "code": "INTEGER", "serial": "INTEGER"}},
        "sources": {"port": source},
    }
    file = directory / f"{name}.yaml"
    file.write_text(json.dumps(federation))
    command = [DOCFED, "cluster", "up", "--config", file, "--data-dir", directory / name, "--port", str(port)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return http.client.HTTPConnection("127.0.0.1", port), (directory / name / "admin.token").read_text().strip()


def time_search(client, condition, value):
    connection, token = client
    body = json.dumps({"sql": f"SELECT * FROM declarations d WHERE {condition} LIMIT 50", "parameters": [value]})
    start = time.perf_counter()
    connection.request("POST", "/v1/query", body, {"Authorization": f"Bearer {token}"})
    response = connection.getresponse().read()
    return 1000 * (time.perf_counter() - start), json.loads(response)["rows"]


def compare_searches(clients):
    for label, (condition, value_count) in CONDITIONS.items():
        samples = []
        for _ in range(WARMUP_COUNT + 3 * ROUND_SIZE):
            value = int(value_count * random.random() ** 2)
            (plain_ms, expected), (joined_ms, rows) = (time_search(client, condition, value) for client in clients)
            assert rows == expected, (label, value)
            samples.append((plain_ms, joined_ms))
        for start in range(WARMUP_COUNT, len(samples), ROUND_SIZE):
            plain_ms, joined_ms = map(statistics.median, zip(*samples[start : start + ROUND_SIZE], strict=True))
            print(f"{label}: plain {plain_ms:.1f} ms, joined {joined_ms:.1f} ms, {joined_ms / plain_ms:.2f}x", flush=True)


def main():
    directory, port = Path(sys.argv[1]), int(sys.argv[2])
    directory.mkdir()
    run_sql(TABLES)
    run_sql("VACUUM ANALYZE")
    try:
        clients = [start_cluster(directory, name, port + 500 * index) for index, name in enumerate(MAPPINGS)]
        compare_searches(clients)
        print("With an index on (code, reference):")
        run_sql("CREATE INDEX ON plain_goods (code, mrn); CREATE INDEX ON joined_goods (code, owner)")
        for connection, _ in clients:
            connection.close()
        compare_searches(clients)
    finally:
        for name in MAPPINGS:
            subprocess.run([DOCFED, "cluster", "down", "--data-dir", directory / name], check=False)


if __name__ == "__main__":
    main()
