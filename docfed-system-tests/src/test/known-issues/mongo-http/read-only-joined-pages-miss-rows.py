"""A row of a read-only source that exists throughout is on one page of a sorted answer.

Between two pages of items, the owner moves an unread item to the start of the order.
--control leaves that update out.
"""

import harness

ITEM_COUNT = 10


def check(environment):
    replica_set = harness.ReplicaSet(environment)
    database = replica_set.client.port
    database.dossiers.insert_many({"dossier_id": number, "status": "OPEN"} for number in range(ITEM_COUNT))
    database.alerts.insert_many({"dossier_id": number, "number": 1, "risk": number} for number in range(ITEM_COUNT))
    cluster = harness.Cluster(
        environment,
        f"""
document: dossiers
identity: {{dossier_id: BIGINT}}
fields: {{status: VARCHAR}}
collections: {{alerts: {{number: INTEGER, risk: INTEGER}}}}
sources:
  port:
    view: SELECT dossier_id, status, alerts FROM dossiers
    read_only: true
    store: {{type: mongodb, options: {{url: "{replica_set.get_url("port")}"}}}}
""",
    )
    status, page = cluster.send_request(
        "/v1/query", {"sql": "SELECT dossier_id FROM alerts ORDER BY risk", "page_size": 5}
    )
    if not harness.IS_CONTROL:
        database.alerts.update_one({"dossier_id": ITEM_COUNT - 1}, {"$set": {"risk": -1}})
    ids = [row["dossier_id"] for row in page["rows"]]
    while status == 200 and page["next_cursor"]:
        status, page = cluster.send_request("/v1/query", {"cursor": page["next_cursor"]})
        ids += [row["dossier_id"] for row in page.get("rows", [])]
    return status == 200 and sorted(ids) != list(range(ITEM_COUNT)), f"status {status}, ids {ids}"


harness.run_script(check)
