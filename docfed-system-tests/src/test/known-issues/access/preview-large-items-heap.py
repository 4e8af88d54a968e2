"""Previews of a document within the documented size limits must not stop the mediator.

The document has 4,000 items of 50,000 characters. Six previews of its drop run at once, each for one change.
--control streams the document to six clients with GET instead.
"""

import http.client
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_test

CLIENT_COUNT = 6
DOCUMENT = {
    "dossier_id": 1,
    "port": "P01",
    "status": "OPEN",
    "amount": 1,
    "items": [{"number": number, "description": "x" * 50_000} for number in range(4000)],
}


def stream_document(cluster, token):
    connection = http.client.HTTPConnection("127.0.0.1", cluster.port, timeout=60)
    connection.request("GET", "/v1/documents/dossiers/1", headers={"Authorization": "Bearer " + token})
    response = connection.getresponse()
    while response.read(1 << 20):
        pass
    return response.status


def preview_drop(cluster, token):
    return cluster.send_request(
        "POST", "/v1/amendment-previews?max_changes=1", {"type": "dossiers", "id": 1, "drop": True}, token
    )[0]


def test_previews():
    with Cluster(documents=[DOCUMENT], source_heap="2g") as cluster:
        token = cluster.create_user("olga", "officer")
        send = stream_document if IS_CONTROL else preview_drop
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            statuses = list(executor.map(lambda _: send(cluster, token), range(CLIENT_COUNT)))
        status, _ = cluster.run_query("SELECT count(*) FROM dossiers")
        return status != 200, "statuses %s, then a count got %d; exited on OutOfMemoryError: %s" % (
            statuses,
            status,
            cluster.list_exited_nodes(),
        )


run_test(test_previews)
