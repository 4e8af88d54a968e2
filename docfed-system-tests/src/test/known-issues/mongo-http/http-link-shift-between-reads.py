"""An HTTP scan returns every row that exists throughout it, or fails.

The service's links hold an encoded offset. Its owner removes a record of the first page whenever the second
page is read, and inserts it again before the first is read. --control changes nothing.
"""

import harness

PAGE_SIZE = 10
RECORD_COUNT = 15
MOVING_NUMBER = 3


def check(environment):
    def handle_get(path, parameters):
        offset = int(parameters.get("token", ["0"])[0], 16)
        is_removed = offset > 0 and not harness.IS_CONTROL
        numbers = [n for n in range(1, RECORD_COUNT + 1) if not (is_removed and n == MOVING_NUMBER)]
        link = f"{url}{path}?token={offset + PAGE_SIZE:#x}" if offset + PAGE_SIZE < len(numbers) else None
        return 200, {"next": link, "data": [{"number": n} for n in numbers[offset : offset + PAGE_SIZE]]}, {}

    url = harness.start_service(environment, handle_get)
    federation = f"""
document: dossiers
identity: {{dossier_id: BIGINT}}
fields: {{status: VARCHAR}}
collections: {{alerts: {{number: INTEGER}}}}
sources:
  port: {{view: "SELECT dossier_id, status FROM dossiers"}}
  registry:
    view: SELECT dossier_id, alerts FROM dossiers
    read_only: true
    capabilities: {{required_binding: [dossier_id]}}
    store:
      type: http
      options:
        url: {url}
        endpoints:
          alerts: {{path: "/dossiers/{{id}}/alerts", records: data, paging: {{type: link, next: next}}}}
"""
    cluster = harness.Cluster(environment, federation, [{"dossier_id": 1, "status": "OPEN"}])
    status, body = cluster.run_query("SELECT number FROM alerts WHERE dossier_id = 1")
    missing = set(range(1, RECORD_COUNT + 1)) - {MOVING_NUMBER} - {row["number"] for row in body.get("rows", [])}
    return status == 200 and bool(missing), f"status {status}, unchanged rows that are missing: {sorted(missing)}"


harness.run_script(check)
