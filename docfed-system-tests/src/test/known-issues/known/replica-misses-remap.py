"""A PostgreSQL replica that was down during an amendment and a later valid remap must catch up.

With --control, it gets the amendment before it stops.
"""

import json
import os
import shutil
import subprocess

from harness import DOCFED, IS_CONTROL, PORT, run_test, wait_until

REPLICA_NAME = "shop.r1"
TABLE = "CREATE TABLE orders (order_id bigint PRIMARY KEY, total int, new_total int); INSERT INTO orders VALUES (1, 1, 1)"


def create_federation(url, column="total"):
    options = {"url": url, "user": "docfed", "mapping": {"orders": {"fields": {"total": column}}}}
    source = {"view": "SELECT * FROM orders", "store": {"type": "postgresql", "options": options}}
    return json.dumps(
        {
            "document": "orders",
            "identity": {"order_id": "BIGINT"},
            "fields": {"total": "INTEGER"},
            "materialized_views": {},
            "sources": {"shop": source},
        }
    )


class Replica:
    """A node with its own directory, because it has its own database."""

    def __init__(self, cluster, url):
        self.directory = f"{cluster.directory}/replica"
        os.mkdir(self.directory)
        with open(f"{cluster.data_directory}/cluster.yaml", "r+") as file:
            node = f'  {REPLICA_NAME}: {{role: source, source: shop, shard: 0, address: "localhost:{PORT + 90}"}}\n'
            text = file.read().replace("\nnodes:\n", "\nnodes:\n" + node)
            file.seek(0)
            file.write(text)
        with open(f"{cluster.data_directory}/host", "w") as file:
            file.write("127.0.0.1\n")
        for name in ("cluster.yaml", "cluster.secret"):
            shutil.copy(f"{cluster.data_directory}/{name}", self.directory)
        with open(f"{self.directory}/federation.yaml", "w") as file:
            file.write(create_federation(url))
        self.start()
        cluster.servers.append(self)

    def start(self):
        arguments = ["--config", f"{self.directory}/cluster.yaml", "--data-dir", f"{self.directory}/node"]
        self.process = subprocess.Popen(
            [DOCFED, "node", "--name", REPLICA_NAME, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )

    def stop(self):
        self.process.kill()
        self.process.wait()


def test_missed_remap(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("CREATE DATABASE second OWNER keeper", user="postgres", database="postgres")
    for database in ("shop", "second"):
        postgres.execute(TABLE, database=database)
    cluster.start(create_federation(postgres.url))
    replica = Replica(cluster, postgres.url.replace("shop", "second"))
    cluster.run_docfed("cluster", "apply")

    def wait_for_replica_total(total, timeout_seconds):
        return wait_until(
            lambda: postgres.execute("SELECT total FROM orders", database="second") == str(total), timeout_seconds
        )

    cluster.commit_amendment(1, set={"total": 10})
    assert wait_for_replica_total(10, 60)
    if not IS_CONTROL:
        replica.stop()
    cluster.commit_amendment(1, set={"total": 1})
    if IS_CONTROL:
        assert wait_for_replica_total(1, 60)
        replica.stop()
    remapped_file = cluster.write_file("remapped.yaml", [create_federation(postgres.url, "new_total")])
    cluster.run_docfed("cluster", "apply", "--yes", "--config", remapped_file)
    replica.start()
    is_ready = wait_until(lambda: cluster.get_status_fields(REPLICA_NAME)[4] == "ready", 25, interval_seconds=1)
    return not is_ready, " ".join(cluster.get_status_fields(REPLICA_NAME)[4:])


run_test(test_missed_remap)
