# Depends on a race: the script compares times.
"""A history read must stop when its client leaves or an administrator cancels it.

An amendment creates a dossier of 500,000 items. Clients request the last page of its changes, and leave.
--control runs a long query instead.
"""

import json
import socket
import time

from harness import IS_CONTROL, Cluster, run_test

CONNECTION_COUNT = 100
ITEM_COUNT = 500_000
GRACE_SECONDS = 5
MAX_WAIT_SECONDS = 60
QUERY = json.dumps(
    {"sql": "SELECT count(*) FROM items a JOIN items b USING (dossier_id) WHERE a.number + b.number = -1"}
)


def test_cancellation():
    with Cluster() as cluster:
        items = [{"number": number, "description": "item %d" % number} for number in range(ITEM_COUNT)]
        status, body = cluster.send_request(
            "POST",
            "/v1/amendments",
            {
                "amendment_id": "a-1",
                "type": "dossiers",
                "create": {"dossier_id": 100, "port": "P01", "status": "OPEN", "amount": 1, "items": items},
            },
        )
        assert status == 200, body
        head = " HTTP/1.1\r\nAuthorization: Bearer %s\r\n" % cluster.create_user("anna")
        request = (
            "POST /v1/query%sContent-Length: %d\r\n\r\n%s" % (head, len(QUERY), QUERY)
            if IS_CONTROL
            else "GET /v1/documents/dossiers/100/history?change_offset=%d%s\r\n" % (ITEM_COUNT - 1000, head)
        )
        connections = [socket.create_connection(("127.0.0.1", cluster.port), 10) for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            connection.sendall(request.encode())
        time.sleep(4)
        for connection in connections:
            connection.close()
        start_time = time.time()
        for query in cluster.send_request("GET", "/v1/queries")[1]["queries"][:3]:
            cluster.send_request("DELETE", "/v1/queries/" + query["query_id"])
        max_latency = 0
        while time.time() - start_time < MAX_WAIT_SECONDS and cluster.send_request("GET", "/v1/queries")[1]["queries"]:
            query_start_time = time.time()
            cluster.run_query("SELECT count(*) FROM dossiers")
            max_latency = max(max_latency, time.time() - query_start_time)
            time.sleep(0.2)
        elapsed_seconds = time.time() - start_time
        return elapsed_seconds > GRACE_SECONDS, (
            "the requests ran for %.0f s after their clients left; another user's count took up to %.1f s"
            % (elapsed_seconds, max_latency)
        )


run_test(test_cancellation)
