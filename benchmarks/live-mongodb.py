#!/usr/bin/env python3
"""Times a live MongoDB source's first load, catch-up, large transaction and visibility. Needs pymongo.

Example: benchmarks/live-mongodb.py --url 'mongodb://127.0.0.1:27017/docfed_benchmark?replicaSet=rs0' --data-dir data

The URL's database must be empty, and is dropped afterwards. Each order has its 10 items in an array, and one
order is outside the source's view.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import pymongo

LAUNCHER = Path(__file__).resolve().parent.parent / "docfed"
FEDERATION = """
document: orders
identity: {id: BIGINT}
fields: {region: VARCHAR, customer: VARCHAR, amount: BIGINT}
collections:
  items: {number: INTEGER, product: VARCHAR, quantity: BIGINT}
sources:
  shop:
    view: SELECT *, items FROM orders WHERE region = 'north'
    mode: live
    store:
      type: mongodb
      options: {url: "%s", collection: orders, mapping: {orders: {identity: _id}, items: {identity: _id}}}
"""


def create_order(order_id: int, region: str = "north") -> dict[str, Any]:
    items = [{"number": number, "product": f"P{random.randrange(50_000)}", "quantity": 1} for number in range(10)]
    return {"_id": order_id, "region": region, "customer": f"C{random.randrange(10**5)}", "amount": 10, "items": items}


class Cluster:
    def __init__(self, data_directory: Path, port: int) -> None:
        self.data_directory = data_directory
        self.port = port

    def run_command(self, *arguments: str) -> str:
        command = [str(LAUNCHER), "cluster", *arguments, "--data-dir", str(self.data_directory)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def find_source_pid(self) -> int:
        nodes = json.loads(self.run_command("status", "--json"))["nodes"]
        return next(node["pid"] for node in nodes if node["name"].startswith("shop"))

    def wait_for_value(self, sql: str, expected: int) -> None:
        token = (self.data_directory / "admin.token").read_text().strip()
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.port}/v1/query",
            json.dumps({"sql": sql}).encode(),
            {"Authorization": f"Bearer {token}"},
        )
        deadline = time.monotonic() + 600
        while time.monotonic() < deadline:
            try:
                with urllib.request.urlopen(request) as response:
                    if [list(row.values()) for row in json.load(response)["rows"]] == [[expected]]:
                        return
            except urllib.error.HTTPError as error:
                if error.code != 503:
                    raise
            time.sleep(0.005)
        raise SystemExit(f"{sql} has not returned {expected} within 600 s")

    def wait_for_amount(self, order_id: int, amount: int) -> None:
        self.wait_for_value(f"SELECT amount FROM orders WHERE id = {order_id}", amount)


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def time_step(description: str, count: int, pid: int, action: Callable[[], None]) -> None:
    start, start_cpu = time.monotonic(), read_cpu_seconds(pid)
    action()
    seconds, cpu_seconds = time.monotonic() - start, read_cpu_seconds(pid) - start_cpu
    print(f"{description}: {seconds:.1f} s, {count / seconds:,.0f}/s, {cpu_seconds:.1f} s of the node's CPU", flush=True)


def increment_orders(orders: Any, order_ids: Iterable[int], session: Any = None) -> None:
    change = {"$inc": {"amount": 1, "items.0.quantity": 1}}
    orders.bulk_write([pymongo.UpdateOne({"_id": order_id}, change) for order_id in order_ids], session=session)


def measure_backlog(cluster: Cluster, orders: Any, description: str, count: int, write: Callable[[], None]) -> None:
    pid = cluster.find_source_pid()
    os.kill(pid, signal.SIGSTOP)
    try:
        write()
        increment_orders(orders, [0])
    finally:
        os.kill(pid, signal.SIGCONT)
    time_step(description, count, pid, lambda: cluster.wait_for_amount(0, orders.find_one(0)["amount"]))


def measure_visibility(cluster: Cluster, orders: Any, first_id: int) -> None:
    """Another thread inserts orders in transactions meanwhile."""
    is_stopped = threading.Event()
    next_id = first_id

    def insert_orders() -> None:
        nonlocal next_id
        with orders.database.client.start_session() as session:
            while not is_stopped.is_set():
                session.with_transaction(lambda _: orders.insert_one(create_order(next_id), session=session))
                next_id += 1

    writer = threading.Thread(target=insert_orders, daemon=True)
    writer.start()
    start, latencies = time.monotonic(), []
    while time.monotonic() < start + 20:
        time.sleep(random.uniform(0, 0.05))
        amount = orders.find_one(0)["amount"] + 1
        increment_orders(orders, [0])
        commit_time = time.monotonic()
        cluster.wait_for_amount(0, amount)
        latencies.append(1000 * (time.monotonic() - commit_time))
    is_stopped.set()
    writer.join()
    print(
        f"visibility of {len(latencies)} updates beside {(next_id - first_id) / (time.monotonic() - start):.0f} inserts/s:"
        f" p50 {statistics.median(latencies):.0f} ms, max {max(latencies):.0f} ms"
    )


def run_steps(cluster: Cluster, orders: Any, order_count: int) -> None:
    def write_transaction() -> None:
        with orders.database.client.start_session() as session, session.start_transaction():
            increment_orders(orders, range(order_count // 5), session)

    update_count = order_count // 3
    # A few orders are far busier than the rest.
    order_ids = [int(order_count * random.random() ** 3) for _ in range(update_count)]
    measure_backlog(cluster, orders, f"{update_count} updates", update_count, lambda: increment_orders(orders, order_ids))
    measure_backlog(cluster, orders, f"a transaction of {order_count // 5} orders", order_count // 5, write_transaction)
    measure_visibility(cluster, orders, order_count + 1)
    total = next(orders.aggregate([{"$match": {"region": "north"}}, {"$group": {"_id": 0, "sum": {"$sum": "$amount"}}}]))
    cluster.wait_for_value("SELECT sum(amount) FROM orders", total["sum"])
    cluster.wait_for_value("SELECT sum(i.quantity) FROM orders o, o.items i", total["sum"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--url", required=True)
    parser.add_argument("--data-dir", type=Path, required=True, help="a new directory")
    parser.add_argument("--orders", type=int, default=300_000)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--source-heap", default="2g")
    options = parser.parse_args()
    database = pymongo.MongoClient(options.url).get_default_database()
    if database.list_collection_names():
        raise SystemExit(f"the database {database.name} is not empty")
    options.data_dir.mkdir(parents=True)
    config_file = options.data_dir / "federation.yaml"
    config_file.write_text(FEDERATION % options.url)
    cluster = Cluster(options.data_dir / "cluster", options.port)
    try:
        orders = database.create_collection("orders", changeStreamPreAndPostImages={"enabled": True})
        for first_id in range(0, options.orders, 10_000):
            orders.insert_many(map(create_order, range(first_id, min(first_id + 10_000, options.orders))))
        orders.insert_one(create_order(options.orders, "south"))
        start = time.monotonic()
        node_options = ["--port", str(options.port), "--source-heap", options.source_heap, "--no-warm-up"]
        cluster.run_command("up", "--config", str(config_file), *node_options)
        cluster.wait_for_amount(0, 10)
        seconds, cpu_seconds = time.monotonic() - start, read_cpu_seconds(cluster.find_source_pid())
        print(f"start and first load: {seconds:.1f} s, {options.orders / seconds:,.0f}/s, {cpu_seconds:.1f} s of the node's CPU")
        run_steps(cluster, orders, options.orders)
    finally:
        cluster.run_command("down")
        database.client.drop_database(database)


if __name__ == "__main__":
    main()
