"""Prepared statements within a connection's limits must not fill the mediator's heap.

--control uses one parameter instead of 32,767.
"""

from harness import IS_CONTROL, Cluster, run_test

SQL = "SELECT $1" if IS_CONTROL else "SELECT $32767"
CONNECTION_COUNT = 4
STATEMENTS_PER_CONNECTION = 2048


def test_prepared_statements():
    with Cluster() as cluster:
        token = cluster.create_user("anna")
        connections = []
        statement_count = 0
        try:
            for _ in range(CONNECTION_COUNT):
                connections.append(cluster.connect_postgres(token))
                for index in range(STATEMENTS_PER_CONNECTION):
                    if connections[-1].prepare_statement("s%d" % index, SQL):
                        break
                    statement_count += 1
        except OSError:
            pass
        status, _ = cluster.run_query("SELECT count(*) FROM dossiers")
        return status != 200, (
            "after %d statements on %d connections a count got status %d; exited on OutOfMemoryError: %s"
            % (statement_count, len(connections), status, cluster.list_exited_nodes())
        )


run_test(test_prepared_statements)
