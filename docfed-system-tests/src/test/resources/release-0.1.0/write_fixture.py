#!/usr/bin/env python3
"""Writes fixture.zip for ReleaseCompatibilityTest, with a build of release 0.1.0 (commit 376e76e).

    mkdir release && git archive 376e76e | tar -x -C release
    python3 write_fixture.py release/docfed

The archive holds a cluster directory, a backup of it, and that release's answers for both.
Its tokens and its cluster secret are generated for the fixture and protect nothing else.
The analyst's token expires after ten years, the release's maximum; run this script again then.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import urllib.request
import zipfile
from pathlib import Path
from typing import Any

Json = dict[str, Any]

FIXTURE_DIRECTORY = Path(__file__).resolve().parent
IMPORT_SIZE = 700
# More than the embedded store's flush threshold of 512 documents, so that flushed segments exist.
FLUSHED_IDS = range(100, 1200, 2)
# Enough for a commit in several chunks, and for a collection that is patched instead of copied.
LARGE_ITEM_COUNT = 2500
LARGE_ORDER_ID = 5000
# These nodes crash and the others shut down, so the directory has both kinds of final state.
KILLED_NODES = ("commit-log-1", "north", "warehouse.s0")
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


def create_order(order_id: int, item_count: int) -> Json:
    generator = random.Random(order_id)
    return {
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


class ReleaseCluster:
    """A cluster of the release, and the amendments that were sent to it."""

    def __init__(self, launcher: Path, directory: Path, port: int, fixture_directory: Path = FIXTURE_DIRECTORY) -> None:
        self.fixture_directory = fixture_directory
        self.launcher = launcher
        self.directory = directory
        self.port = port
        self.amendments: list[Json] = []

    def run_command(self, *arguments: str, standard_input: str = "") -> str:
        command = [str(self.launcher), *arguments, "--data-dir", str(self.directory)]
        return subprocess.run(command, input=standard_input, stdout=subprocess.PIPE, text=True, check=True).stdout

    def start_nodes(self) -> None:
        federation = str(self.fixture_directory / "federation.yaml")
        self.run_command("cluster", "up", "--config", federation, "--port", str(self.port), "--no-warm-up")

    def kill_nodes(self, names: tuple[str, ...]) -> None:
        nodes = json.loads(self.run_command("cluster", "status", "--json"))["nodes"]
        pids_by_name = {node["name"]: node["pid"] for node in nodes}
        for name in names:
            os.kill(pids_by_name[name], signal.SIGKILL)

    def import_orders(self, first_id: int) -> None:
        lines = (json.dumps(create_order(index, index % 5)) for index in range(first_id, first_id + IMPORT_SIZE))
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
        self.send_amendment(first_id + 5, create=create_order(first_id + 5, 7))
        self.send_amendment(4000 + round_number, create=create_order(4000 + round_number, 3))
        self.send_amendment(
            LARGE_ORDER_ID,
            upsert={"items": [{"number": 10 + round_number, "price": "7.77"}]},
            delete={"items": [20 + round_number]},
        )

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


def write_data(cluster: ReleaseCluster, output_directory: Path) -> None:
    cluster.start_nodes()
    cluster.import_orders(1)
    cluster.run_command(
        "user", "set", "alice", "--role", "analyst", "--row-filter", "region = 'N'", "--hide", "items.price"
    )
    token = cluster.run_command("token", "issue", "alice", "--expires-in", "3650d").strip()
    (output_directory / "alice.token").write_text(token)
    cluster.send_amendment(LARGE_ORDER_ID, create=create_order(LARGE_ORDER_ID, LARGE_ITEM_COUNT))
    cluster.send_each_amendment_kind(0)
    cluster.import_orders(IMPORT_SIZE + 1)
    for order_id in FLUSHED_IDS:
        cluster.send_amendment(order_id, set={"urgent": True, "note": f"amended {order_id}"})
    cluster.run_command("cluster", "down")
    cluster.start_nodes()
    cluster.send_each_amendment_kind(1)
    cluster.run_command("backup", "--output", str(output_directory / "backup"))
    (output_directory / "backup-answers.json").write_text(json.dumps(cluster.record_answers(token)))
    cluster.send_each_amendment_kind(2)
    (output_directory / "cluster-answers.json").write_text(json.dumps(cluster.record_answers(token)))
    cluster.kill_nodes(KILLED_NODES)


def write_archive(directory: Path, fixture_directory: Path = FIXTURE_DIRECTORY) -> None:
    """Omits the process ids, native libraries and diagnostic logs, which no node reads as data."""
    with zipfile.ZipFile(fixture_directory / "fixture.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for path in sorted(directory.rglob("*")):
            name = path.relative_to(directory)
            if name.parts[:2] not in (("cluster", "run"), ("cluster", "logs")) and not path.name.startswith("LOG"):
                archive.write(path, name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("launcher", type=Path, help="the release's docfed command")
    parser.add_argument("--port", type=int, default=7400, help="the first of 500 free ports")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = ReleaseCluster(options.launcher.resolve(), Path(directory, "cluster"), options.port)
        try:
            write_data(cluster, Path(directory))
        finally:
            cluster.run_command("cluster", "down")
        write_archive(Path(directory))


if __name__ == "__main__":
    main()
