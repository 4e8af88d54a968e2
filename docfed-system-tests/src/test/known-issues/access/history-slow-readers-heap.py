"""Slow readers of a large dossier's history must not stop the mediator.

An amendment creates a dossier of 100,000 items. Analysts request its history and do not read it yet.
--control requests the document itself.
"""

import socket
import time

from harness import IS_CONTROL, Cluster, run_test

CONNECTION_COUNT = 400
ITEM_COUNT = 100_000
PATH = "/v1/documents/dossiers/100" + ("" if IS_CONTROL else "/history?max_changes=%d" % ITEM_COUNT)


def test_history_readers():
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
        request = "GET %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n" % (PATH, cluster.create_user("anna"))
        connections = []
        try:
            for _ in range(CONNECTION_COUNT):
                connection = socket.socket()
                connections.append(connection)
                connection.settimeout(5)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                connection.connect(("127.0.0.1", cluster.port))
                connection.sendall(request.encode())
                time.sleep(0.05)
        except OSError:
            pass
        time.sleep(5)
        reserved_mib = cluster.get_metric("docfed_reserved_memory_bytes") / 2**20
        status, _ = cluster.run_query("SELECT count(*) FROM dossiers")
        for connection in connections:
            connection.close()
        return status != 200, (
            "with %d slow readers (%.0f MiB reserved) a count got status %d; exited on OutOfMemoryError: %s"
            % (len(connections), reserved_mib, status, cluster.list_exited_nodes())
        )


run_test(test_history_readers)
