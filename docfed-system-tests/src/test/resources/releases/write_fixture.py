#!/usr/bin/env python3
"""Writes RELEASE/fixture.zip for the subclasses of ReleaseCompatibilityTest, with a build of that release.

    mkdir release && git archive c32f41a6 | tar -x -C release
    PGPASSWORD=... python3 write_fixture.py c32f41a6 release/docfed

It needs an empty PostgreSQL server at the address in RELEASE/federation.yaml. A MongoDB source needs
pymongo and an empty replica set. The archive holds a cluster directory, dumps of its databases, a
backup, and the release's answers for the directory and for the backup.
Its tokens and its cluster secret are generated for the fixture and protect nothing else.
The analyst's token expires after ten years, the releases' maximum; run this script again then.
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
import zipfile
from pathlib import Path
from typing import Any

Json = dict[str, Any]

IMPORT_SIZE = 700
# More than the embedded store's flush threshold of 512 documents, so that flushed segments exist.
FLUSHED_IDS = range(100, 1200, 2)
# Enough for a commit in several chunks, and for a collection that is patched instead of copied.
LARGE_ITEM_COUNT = 2500
LARGE_ORDER_ID = 5000
# These nodes crash and the others shut down, so the directory has both kinds of final state.
KILLED_NODES = ("commit-log-1", "north", "north.r0", "warehouse.s0", "treasury")
# The cluster starts without this field, if the federation has it.
APPENDED_FIELD = "priority"
INSERT_ADOPTED_ROWS = """
INSERT INTO purchase SELECT n, 'customer-' || n % 40, n * 7, '2026-01-05 10:00Z', n % 3 = 0, nullif(n % 2, 0)
  FROM generate_series(3000, 3099) n;
INSERT INTO contacts SELECT n, 'buyer', n FROM generate_series(3000, 3099, 2) n;
"""
QUERIES = (
    "SELECT * FROM orders ORDER BY order_id",
    "SELECT order_id, total FROM orders WHERE customer = 'customer-3' ORDER BY total DESC, order_id",
    "SELECT order_id FROM orders o WHERE EXISTS"
    " (SELECT 1 FROM o.items i WHERE i.product = 'P-7' AND i.price > 500) ORDER BY order_id",
    "SELECT order_id FROM orders o WHERE EXISTS"
    " (SELECT 1 FROM o.items i WHERE i.product LIKE 'P-1%' AND i.shipped < '2026-02-10') ORDER BY order_id",
    "SELECT order_id FROM orders o WHERE (SELECT sum(i.price) FROM o.items i) > 1500 ORDER BY order_id",
)


def create_item(generator: random.Random, number: int) -> Json:
    return {
        "number": number,
        "product": f"P-{generator.randrange(20)}",
        "description": f"{'Größe 箱 ' * generator.choice((1, 20))}{number}",
        "price": f"{generator.randrange(100_000) / 100:.2f}",
        "shipped": generator.choice((None, f"2026-02-{generator.randint(1, 28):02}")),
    }


def create_order(order_id: int, item_count: int, federation_text: str) -> Json:
    generator = random.Random(order_id)
    optional_collections = {
        "payments": [{"reference": f"R-{index}", "amount": f"{order_id}.25"} for index in range(order_id % 3)],
        "attachments": [{"name": "invoice", "scanned": "2026-03-01"}, {"name": "photo", "scanned": None}][
            : order_id % 4
        ],
    }
    return {
        **{name: items for name, items in optional_collections.items() if f"  {name}:" in federation_text},
        "order_id": order_id,
        "region": "NS"[order_id % 2],
        "customer": f"customer-{generator.randrange(40)}",
        "total": f"{generator.randrange(-1000, 1_000_000) / 100:.2f}",
        "placed_at": f"2026-01-{generator.randint(1, 31):02}T08:30:00.{order_id:06}Z",
        "urgent": generator.random() < 0.2,
        "note": generator.choice((None, "", f'"note" {order_id} 🙂')),
        "contacts": [{"role": "buyer", "phone": generator.choice((None, 2**62 + order_id))}],
        "items": [create_item(generator, number) for number in range(1, item_count + 1)],
    }


class Databases:
    """The external databases that a federation file names."""

    def __init__(self, federation_text: str) -> None:
        self.postgres_urls = dict(re.findall(r"jdbc:(postgresql://\S+/(\w+))", federation_text))
        self.postgres_server = next(iter(self.postgres_urls)).rpartition("/")[0]
        self.mongodb_urls = re.findall(r"mongodb://\S+", federation_text)

    def execute_sql(self, database: str, statements: str) -> None:
        url = f"{self.postgres_server}/{database}?user=postgres"
        subprocess.run(["psql", "--quiet", "--set=ON_ERROR_STOP=1", "--command", statements, url], check=True)

    def create_all(self, south_tables: str) -> None:
        for database in self.postgres_urls.values():
            self.execute_sql("postgres", f"CREATE DATABASE {database}")
        self.execute_sql("south", south_tables + INSERT_ADOPTED_ROWS)

    def write_dumps(self, output_directory: Path) -> None:
        for url, database in self.postgres_urls.items():
            dump = subprocess.check_output(["pg_dump", "--rows-per-insert=500", f"{url}?user=postgres"], text=True)
            # The test loads the dump through JDBC, which has no psql commands.
            lines = (line for line in dump.splitlines() if not line.startswith(("\\restrict", "\\unrestrict")))
            (output_directory / f"{database}.sql").write_text("\n".join(lines))
        for url in self.mongodb_urls:
            write_mongodb_dump(url, output_directory)


def write_mongodb_dump(url: str, output_directory: Path) -> None:
    """Writes the commands that create the database again, as extended JSON, one on each line."""
    import pymongo
    from bson import json_util

    database = pymongo.MongoClient(url).get_default_database()
    commands: list[Json] = []
    for collection in database.list_collections():
        name = collection["name"]
        commands.append({"create": name, **collection["options"]})
        commands.append({"createIndexes": name, "indexes": list(database[name].list_indexes())})
        if documents := list(database[name].find()):
            commands.append({"insert": name, "documents": documents, "bypassDocumentValidation": True})
    lines = (json_util.dumps(command, json_options=json_util.CANONICAL_JSON_OPTIONS) for command in commands)
    (output_directory / f"{database.name}.jsonl").write_text("\n".join(lines))


class ReleaseCluster:
    """A cluster of the release, and the amendments that were sent to it."""

    def __init__(self, launcher: Path, directory: Path, port: int, federation_text: str) -> None:
        self.federation_text = federation_text
        self.launcher = launcher
        self.directory = directory
        self.port = port
        self.amendments: list[Json] = []

    def run_command(self, *arguments: str, standard_input: str = "") -> str:
        command = [str(self.launcher), *arguments, "--data-dir", str(self.directory)]
        return subprocess.run(command, input=standard_input, stdout=subprocess.PIPE, text=True, check=True).stdout

    def start_nodes(self) -> None:
        with tempfile.NamedTemporaryFile("w", suffix=".yaml") as file:
            Path(file.name).write_text(self.federation_text)
            self.run_command("cluster", "up", "--config", file.name, "--port", str(self.port), "--no-warm-up")
        if "materialized_views:" in self.federation_text:
            self.wait_until_views_are_ready()

    def wait_until_views_are_ready(self) -> None:
        for _ in range(120):
            if all(view["state"] == "ready" for view in json.loads(self.send_request("/v1/views"))["views"]):
                return
            time.sleep(1)
        raise TimeoutError("the views are not ready after 120 s")

    def kill_nodes(self, names: tuple[str, ...]) -> None:
        nodes = json.loads(self.run_command("cluster", "status", "--json"))["nodes"]
        for node in nodes:
            if node["name"] in names:
                os.kill(node["pid"], signal.SIGKILL)

    def create_order(self, order_id: int, item_count: int) -> Json:
        return create_order(order_id, item_count, self.federation_text)

    def import_orders(self, first_id: int) -> None:
        order_ids = range(first_id, first_id + IMPORT_SIZE)
        lines = (json.dumps(self.create_order(order_id, order_id % 5)) for order_id in order_ids)
        self.run_command("import", "-", standard_input="\n".join(lines))

    def send_request(self, path: str, body: Json | None = None, token: str | None = None) -> str:
        token = token or (self.directory / "admin.token").read_text().strip()
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.port}{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
        )
        with urllib.request.urlopen(request, timeout=60) as response:
            return response.read().decode()

    def send_amendment(self, order_id: int, **changes: Any) -> None:
        amendment_id = f"amendment-{len(self.amendments)}"
        request = {"amendment_id": amendment_id, "type": "orders", "id": order_id, "reason": "test", **changes}
        outcome = json.loads(self.send_request("/v1/amendments", request))
        assert outcome["status"] == "committed", outcome
        self.amendments.append({"request": request, "version": outcome["version"]})

    def send_each_amendment_kind(self, round_number: int) -> None:
        first_id = 4 + 10 * round_number
        item = create_item(random.Random(round_number), 100)
        self.send_amendment(first_id, set={"total": "1.05", "note": None})
        self.send_amendment(first_id, delete={"items": [1], "contacts": ["buyer"]})
        self.send_amendment(first_id + 2, set={"region": "S"})
        self.send_amendment(first_id + 3, upsert={"items": [item, {"number": 1, "price": "0.01"}]})
        self.send_amendment(first_id + 4, drop=True)
        self.send_amendment(first_id + 5, drop=True)
        self.send_amendment(first_id + 5, create=self.create_order(first_id + 5, 7))
        self.send_amendment(4000 + round_number, create=self.create_order(4000 + round_number, 3))
        self.send_amendment(
            LARGE_ORDER_ID,
            upsert={"items": [{"number": 10 + round_number, "price": "7.77"}]},
            delete={"items": [20 + round_number]},
        )
        self.send_amendment(3000 + round_number, set={"note": "adopted and amended"})
        self.send_amendment(3010 + round_number, drop=True)

    def record_answers(self, analyst_token: str) -> Json:
        """Keeps response bodies as text, because Python would parse their decimals as floats."""
        # Omits most of the uniform amendments that only cause a flush.
        amendments = [
            amendment
            for amendment in self.amendments
            if amendment["request"]["id"] not in FLUSHED_IDS or amendment["request"]["id"] % 100 == 0
        ]
        amended_ids = sorted({amendment["request"]["id"] for amendment in amendments})
        history_paths = (f"/v1/documents/orders/{order_id}/history" for order_id in amended_ids)
        all_orders = {"sql": QUERIES[0], "page_size": 10_000}
        return {
            "queries": {sql: self.send_request("/v1/query", {**all_orders, "sql": sql}) for sql in QUERIES},
            "analyst_answer": self.send_request("/v1/query", all_orders, analyst_token),
            "histories": {path: self.send_request(path) for path in history_paths},
            "amendments": amendments,
        }


def append_field_and_force_adoption(cluster: ReleaseCluster, databases: Databases, federation_text: str) -> None:
    """Leaves the records of a federation edit and of a forced adoption in the commit log."""
    cluster.federation_text = federation_text
    cluster.start_nodes()
    cluster.send_amendment(3020, set={APPENDED_FIELD: 9})
    cluster.run_command("cluster", "down")
    databases.execute_sql(
        "south", "DROP SCHEMA docfed CASCADE; UPDATE purchase SET note = 'by the owner' WHERE purchase_no = 3050"
    )
    node_directory = cluster.directory / "nodes" / "south"
    shutil.rmtree(node_directory)
    (node_directory / "data").mkdir(parents=True)
    (node_directory / "data" / "force-adoption").touch()


def write_data(cluster: ReleaseCluster, databases: Databases, output_directory: Path) -> None:
    federation_text = cluster.federation_text
    has_appended_field = APPENDED_FIELD in federation_text
    if has_appended_field:
        databases.execute_sql("south", f"UPDATE purchase SET {APPENDED_FIELD} = nullif(purchase_no % 5, 0)")
        cluster.federation_text = re.sub(rf"  {APPENDED_FIELD}: .*\n|, {APPENDED_FIELD}", "", federation_text)
    cluster.start_nodes()
    cluster.import_orders(1)
    cluster.run_command(
        "user", "set", "alice", "--role", "analyst", "--row-filter", "region = 'N'", "--hide", "items.price"
    )
    token = cluster.run_command("token", "issue", "alice", "--expires-in", "3650d").strip()
    (output_directory / "alice.token").write_text(token)
    cluster.send_amendment(LARGE_ORDER_ID, create=cluster.create_order(LARGE_ORDER_ID, LARGE_ITEM_COUNT))
    cluster.send_each_amendment_kind(0)
    cluster.import_orders(IMPORT_SIZE + 1)
    for order_id in FLUSHED_IDS:
        cluster.send_amendment(order_id, set={"urgent": True, "note": f"amended {order_id}"})
    if has_appended_field:
        append_field_and_force_adoption(cluster, databases, federation_text)
    else:
        cluster.run_command("cluster", "down")
    cluster.start_nodes()
    cluster.send_each_amendment_kind(1)
    cluster.run_command("backup", "--output", str(output_directory / "backup"))
    (output_directory / "backup-answers.json").write_text(json.dumps(cluster.record_answers(token)))
    cluster.send_each_amendment_kind(2)
    (output_directory / "cluster-answers.json").write_text(json.dumps(cluster.record_answers(token)))
    cluster.kill_nodes(KILLED_NODES)


def write_archive(directory: Path, fixture_directory: Path) -> None:
    """Omits the process ids, native libraries and diagnostic logs, which no node reads as data."""
    with zipfile.ZipFile(fixture_directory / "fixture.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for path in sorted(directory.rglob("*")):
            name = path.relative_to(directory)
            if name.parts[:2] not in (("cluster", "run"), ("cluster", "logs")) and not path.name.startswith("LOG"):
                archive.write(path, name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("release", help="the release's directory beside this script")
    parser.add_argument("launcher", type=Path, help="the release's docfed command")
    parser.add_argument("--port", type=int, default=7400, help="the first of 500 free ports")
    options = parser.parse_args()
    fixture_directory = Path(__file__).resolve().parent / options.release
    federation_text = (fixture_directory / "federation.yaml").read_text()
    databases = Databases(federation_text)
    databases.create_all((fixture_directory / "tables.sql").read_text())
    with tempfile.TemporaryDirectory() as directory:
        cluster = ReleaseCluster(options.launcher.resolve(), Path(directory, "cluster"), options.port, federation_text)
        try:
            write_data(cluster, databases, Path(directory))
        finally:
            cluster.run_command("cluster", "down")
        databases.write_dumps(Path(directory))
        write_archive(Path(directory), fixture_directory)


if __name__ == "__main__":
    main()
