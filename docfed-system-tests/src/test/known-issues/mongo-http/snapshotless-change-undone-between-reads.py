"""A search finds a document that matches at every instant, or fails.

An order is either held or has a lost parcel. Its owner releases it whenever the orders are read, and holds it
again whenever the parcels are. --control keeps it held.
"""

import harness


def check(environment):
    def handle_get(path, parameters):
        is_held = harness.IS_CONTROL or path == "/parcels"
        if path == "/orders":
            return 200, [{"order_id": 1, "status": "HELD" if is_held else "FREE"}]
        return 200, [{"order_id": 1, "number": 1, "state": "OK" if is_held else "LOST"}]

    url = harness.start_service(environment, handle_get)
    federation = f"""
document: orders
identity: {{order_id: BIGINT}}
fields: {{status: VARCHAR}}
collections: {{parcels: {{number: INTEGER, state: VARCHAR}}}}
sources:
  shop:
    view: SELECT order_id, status, parcels FROM orders
    read_only: true
    store:
      type: http
      options:
        url: {url}
        endpoints:
          orders: {{path: /orders, paging: {{type: none}}}}
          parcels: {{path: /parcels, paging: {{type: none}}}}
"""
    status, body = harness.Cluster(environment, federation).run_query(
        "SELECT order_id FROM orders o WHERE status = 'HELD' OR EXISTS (SELECT 1 FROM o.parcels WHERE state = 'LOST')"
    )
    return status == 200 and not body["rows"], harness.describe_response(status, body)


harness.run_script(check)
