"""Two statements of one transaction must draw different random numbers. With --control, each has its own."""

from harness import fetch_text_rows, run_script


def check_promise(cluster, _, is_control):
    with cluster.connect() as connection:
        if not is_control:
            fetch_text_rows(connection, "BEGIN")
        first, second = (fetch_text_rows(connection, "SELECT random()") for _ in range(2))
    return [f"both statements gave {first}"] if first == second else []


run_script(check_promise, uses_postgres=False)
