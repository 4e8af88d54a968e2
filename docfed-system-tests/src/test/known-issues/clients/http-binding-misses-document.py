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
fields: {status: VARCHAR}
sources:
  shop:
    view: SELECT order_id, status FROM orders
    read_only: true
    capabilities: {equality: [status], required_binding: [order_id, status]}
    store:
      type: http
      options:
        url: http://127.0.0.1:%d
        endpoints:
          orders:
            path: /orders
            id_parameter: order_id
            max_ids: 100
            paging: {type: none}
            filters: {status: {equals: status, validated: true}}
""" % (PORT + 490)
records = [{"order_id": 1, "status": "NEW"}, {"order_id": 2, "status": "PACKED"}]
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
    if not cluster.wait_for_rows("SELECT order_id FROM orders WHERE order_id = 1"):
        raise HarnessError("the lookup failed")
    rows = cluster.query_rows("SELECT order_id FROM orders WHERE status IN ('NEW', 'PACKED') ORDER BY order_id")
    order_ids = None if rows is None else [row["order_id"] for row in rows]
    return order_ids not in (None, [1, 2]), f"the search returned {order_ids}, expected [1, 2]"


run_test(test_value_list)
