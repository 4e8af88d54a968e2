"""Open cursors over the system catalog must stay within the memory budget.

--control closes each cursor after its first row.
"""

from harness import IS_CONTROL, Cluster, run_test

CONNECTION_COUNT = 8
CURSORS_PER_CONNECTION = 31
# 10,000 characters outside Latin-1 in each of 400 rows.
LONG_TEXT = "replace('{0}', '\u0101', '{0}')".format("\u0101" * 100)
SQL = "SELECT %s, pg_backend_pid() FROM generate_series(1, 400)" % LONG_TEXT


def test_catalog_cursors():
    with Cluster() as cluster:
        token = cluster.create_user("anna")
        connections = []
        cursor_count = 0
        try:
            for _ in range(CONNECTION_COUNT):
                connection = cluster.connect_postgres(token)
                connections.append(connection)
                connection.run_query("BEGIN")
                for index in range(CURSORS_PER_CONNECTION):
                    script = "DECLARE c{0} CURSOR FOR {1}; FETCH 1 FROM c{0}".format(index, SQL)
                    if connection.run_query(script + ("; CLOSE c%d" % index if IS_CONTROL else ""))[1]:
                        break
                    cursor_count += 1
        except OSError:
            pass
        status, _ = cluster.run_query("SELECT count(*) FROM dossiers")
        return status != 200, (
            "after %d cursors on %d connections a count got status %d; exited on OutOfMemoryError: %s"
            % (cursor_count, len(connections), status, cluster.list_exited_nodes())
        )


run_test(test_catalog_cursors)
