# Depends on a race: the script compares times.
"""Dropping a document with 500,000 items does not make other queries wait.

The control drops a document with 20 items.
"""

import threading
import time

import harness

ITEM_COUNT, MAX_DELAY_SECONDS = 500_000, 5


def check(environment):
    replica_set = harness.ReplicaSet(environment)
    database = replica_set.client.tariff
    database.dossiers.insert_many({"dossier_id": number, "status": "OPEN"} for number in (1, 2, 3))
    for dossier_id, item_count in ((1, 20 if harness.IS_CONTROL else ITEM_COUNT), (2, 20)):
        database.items.insert_many({"dossier_id": dossier_id, "number": number} for number in range(item_count))
    cluster = harness.Cluster(
        environment,
        f"""
document: dossiers
identity: {{dossier_id: BIGINT}}
fields: {{status: VARCHAR}}
collections: {{items: {{number: INTEGER}}}}
sources:
  tariff:
    view: SELECT dossier_id, status, items FROM dossiers
    store: {{type: mongodb, options: {{url: "{replica_set.get_url("tariff")}"}}}}
""",
    )
    responses = []
    drop_thread = threading.Thread(
        target=lambda: responses.append(cluster.send_amendment("dossiers", 1, drop=True)), daemon=True
    )
    cluster.run_query("SELECT * FROM dossiers WHERE dossier_id = 2")
    drop_thread.start()
    longest_seconds, is_last_query = 0, False
    while not is_last_query and longest_seconds < MAX_DELAY_SECONDS:
        is_last_query = not drop_thread.is_alive()
        start_time = time.monotonic()
        status, _ = cluster.run_query("SELECT * FROM dossiers WHERE dossier_id = 2", timeout_ms=20000)
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        time.sleep(0.1)
    if responses and responses[0][0] not in (200, 202):
        raise harness.HarnessError("the drop failed: " + harness.describe_response(*responses[0]))
    return (
        longest_seconds >= MAX_DELAY_SECONDS,
        f"the slowest query of another document took {longest_seconds:.1f} s; the last got {status}",
    )


harness.run_script(check)
