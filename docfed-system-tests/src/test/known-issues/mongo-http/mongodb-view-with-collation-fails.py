"""A MongoDB view with a collation and string ids can be queried. --control omits the collation."""

import harness


def check_query(environment):
    server = harness.ReplicaSet(environment, is_standalone=True)
    database = server.client.shop
    database.stored.insert_one({"id": "a", "status": "OPEN"})
    options = {} if harness.IS_CONTROL else {"collation": {"locale": "de"}}
    database.command("create", "orders", viewOn="stored", pipeline=[], **options)
    url = server.get_url("shop")
    federation = f"""
document: orders
identity: {{id: VARCHAR}}
fields: {{status: VARCHAR}}
sources:
  shop:
    view: SELECT id, status FROM orders
    read_only: true
    store: {{type: mongodb, options: {{url: "{url}"}}}}
"""
    status, body = harness.Cluster(environment, federation).run_query("SELECT * FROM orders")
    return status != 200, harness.describe_response(status, body)


harness.run_script(check_query)
