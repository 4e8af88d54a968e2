#!/usr/bin/env python3
"""An HTTP search must not miss a document that matches throughout, while its owner updates it once."""
import http.server
import json
import threading
import urllib.parse

from harness import IS_CONTROL, PORT, HarnessError, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {status: VARCHAR, stage: VARCHAR}
sources:
  shop:
    view: SELECT order_id, status, stage FROM orders
    read_only: true
    capabilities: {equality: [status, stage]}
    store:
      type: http
      options:
        url: http://127.0.0.1:%d
        mapping: {orders: {fields: {stage: {codes: {NEW: OPEN, PACKED: OPEN, SENT: CLOSED}}}}}
        endpoints:
          orders:
            path: /orders
            id_parameter: order_id
            max_ids: 100
            paging: {type: none}
            filters: {status: {equals: status, validated: true}, stage: {equals: stage, validated: true}}
""" % (PORT + 490)
VALUES = {"NEW", "PACKED"}
records = [{"order_id": order_id, "status": "NEW", "stage": "NEW"} for order_id in (1, 2)]
records += [{"order_id": order_id, "status": "PACKED", "stage": "PACKED"} for order_id in (3, 4)]
pending_fields = set()
lock = threading.Lock()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        parameters = urllib.parse.parse_qs(urllib.parse.urlsplit(self.path).query)
        with lock:
            body = json.dumps([record for record in records if all(
                str(record[name]) in values for name, values in parameters.items())]).encode()
            # After the first filtered response, the owner gives one more record that response's value.
            for field in pending_fields & parameters.keys():
                if parameters[field][0] in VALUES:
                    pending_fields.remove(field)
                    next(record for record in records if record[field] != parameters[field][0])[field] = parameters[field][0]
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
    if len(cluster.wait_for_rows("SELECT order_id FROM orders") or []) != len(records):
        raise HarnessError("the unfiltered scan failed")
    if not IS_CONTROL:
        pending_fields.update(("status", "stage"))
    violations = []
    for condition in ("status IN ('NEW', 'PACKED')", "stage = 'OPEN'"):
        rows = cluster.query_rows(f"SELECT order_id FROM orders WHERE {condition} ORDER BY order_id")
        if rows is not None and len(rows) != len(records):
            violations.append(f"{condition} returned {[row['order_id'] for row in rows]}, expected [1, 2, 3, 4]")
    return bool(violations), "; ".join(violations) or "no document was missed"


run_test(test_value_list)
