#!/usr/bin/env python3
"""An HTTP search must not miss a document that matches throughout, while its owner keeps updating it."""
import http.server
import json
import threading
import urllib.parse

from harness import IS_CONTROL, PORT, HarnessError, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {customer: VARCHAR}
collections:
  parcels: {number: INTEGER, status: VARCHAR}
sources:
  shop:
    view: SELECT order_id, customer FROM orders
    read_only: true
    store:
      type: http
      options:
        url: http://127.0.0.1:%(port)d
        endpoints:
          orders: {path: /orders, id_parameter: order_id, max_ids: 100, paging: {type: none}}
  carrier:
    view: SELECT order_id, parcels FROM orders
    read_only: true
    capabilities: {equality: [status], required_binding: [order_id, status]}
    store:
      type: http
      options:
        url: http://127.0.0.1:%(port)d
        endpoints:
          parcels:
            path: /parcels
            id_parameter: order_id
            estimated_rows: 2
            paging: {type: none}
            filters: {status: {equals: status, validated: true}}
""" % {"port": PORT + 490}
# One list serves both endpoints.
records = [{"order_id": order_id, "customer": "a", "number": 1, "status": "NEW"} for order_id in (1, 2)]
lock = threading.Lock()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        parameters = urllib.parse.parse_qs(urllib.parse.urlsplit(self.path).query)
        with lock:
            # Before each filtered request, the owner gives one record the other value.
            if "status" in parameters and "order_id" not in parameters and not IS_CONTROL:
                records[1]["status"] = "PACKED" if parameters["status"] == ["NEW"] else "NEW"
            body = json.dumps([record for record in records if all(
                str(record[name]) in values for name, values in parameters.items())]).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


def test_value_list(postgres, cluster):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 490), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster.start(FEDERATION)
    if not cluster.wait_for_rows("SELECT * FROM orders WHERE order_id = 1"):
        raise HarnessError("the lookup failed")
    rows = cluster.query_rows(
        "SELECT order_id FROM orders o WHERE EXISTS (SELECT 1 FROM o.parcels WHERE status IN ('NEW', 'PACKED'))"
        " ORDER BY order_id")
    order_ids = None if rows is None else [row["order_id"] for row in rows]
    return order_ids not in (None, [1, 2]), f"the search returned {order_ids}, expected [1, 2]"


run_test(test_value_list)
