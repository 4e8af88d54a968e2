"""A filter that an invalid value of a read-only source satisfies fails, or returns its row.

1.005 does not fit DECIMAL(9,2), and lies between two adjacent valid values. --control has a type that holds it.
"""

import harness
from bson.decimal128 import Decimal128


def check(environment):
    replica_set = harness.ReplicaSet(environment)
    replica_set.client.port.dossiers.insert_one({"dossier_id": 1, "total": Decimal128("1.005")})
    cluster = harness.Cluster(
        environment,
        f"""
document: dossiers
identity: {{dossier_id: BIGINT}}
fields: {{total: "DECIMAL(9,{3 if harness.IS_CONTROL else 2})"}}
sources:
  port:
    view: SELECT * FROM dossiers
    read_only: true
    store: {{type: mongodb, options: {{url: "{replica_set.get_url("port")}"}}}}
""",
    )
    status, body = cluster.run_query("SELECT dossier_id FROM dossiers WHERE total > 1.00 AND total < 1.01")
    return status == 200 and not body["rows"], f"status {status}, rows {body.get('rows')}"


harness.run_script(check)
