"""A node must not answer from a restored backup that lacks the rows which a wider view has since adopted.

With --control, the backup is taken after the edit.
"""

import harness

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {region: VARCHAR}
sources:
  shop:
    view: SELECT * FROM orders WHERE region IN (%s)
    store: {type: mongodb, options: {url: "%s"}}
"""
QUERY = "SELECT order_id, region FROM orders ORDER BY order_id"


def check(environment):
    replica_set = harness.ReplicaSet(environment)
    replica_set.client.shop.orders.insert_many([{"order_id": 1, "region": "S"}, {"order_id": 2, "region": "W"}])
    url, backup_path = replica_set.get_url("shop"), environment.directory + "/backup"
    cluster = harness.Cluster(environment, FEDERATION % ("'S'", url))

    def run_checked(*arguments):
        result = cluster.run_command(*arguments)
        if result.returncode != 0:
            raise harness.HarnessError(f"{arguments}: {result.stderr[-500:]}")

    if not harness.IS_CONTROL:
        run_checked("backup", "--output", backup_path, "--mapped-fields-only")
    harness.Cluster(environment, FEDERATION % ("'S', 'W'", url))
    if harness.IS_CONTROL:
        run_checked("backup", "--output", backup_path, "--mapped-fields-only")
    expected_rows = cluster.run_query(QUERY)[1]["rows"]
    run_checked("cluster", "stop", "shop")
    replica_set.client.drop_database("shop")
    if cluster.run_command("restore", "--from", backup_path, "--mapped-fields-only", "shop").returncode != 0:
        return False, "the restore was refused"
    run_checked("cluster", "start", "shop")
    try:
        rows = harness.wait_until(lambda: cluster.run_query(QUERY)[1].get("rows"), 30, "an answer")
    except harness.HarnessError:
        return False, "the node does not answer"
    return rows != expected_rows, f"before: {expected_rows}; after: {rows}"


harness.run_script(check)
