"""A document can be read although two of its endpoints sign a new URL in every response.

With --control, only one of them does.
"""

import uuid

import harness


def check_lookup(environment):
    def handle_get(path, parameters):
        url = "fixed" if harness.IS_CONTROL and path == "/photos" else str(uuid.uuid4())
        return 200, [{"order_id": 1, "number": 1, "invoice_url": url, "photo_url": url}]

    federation = f"""
document: orders
identity: {{order_id: BIGINT}}
fields: {{invoice_url: VARCHAR}}
collections: {{photos: {{number: INTEGER, photo_url: VARCHAR}}}}
sources:
  shop:
    view: SELECT order_id, invoice_url, photos FROM orders
    read_only: true
    store:
      type: http
      options:
        url: {harness.start_service(environment, handle_get)}
        endpoints:
          orders: {{path: /orders, paging: {{type: none}}}}
          photos: {{path: /photos, paging: {{type: none}}}}
"""
    status, body = harness.Cluster(environment, federation).run_query("SELECT invoice_url, photos FROM orders")
    return status != 200, harness.describe_response(status, body)


harness.run_script(check_lookup)
