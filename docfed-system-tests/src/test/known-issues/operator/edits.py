"""Applies edits after a full backup, adds one increment, restores the whole cluster and compares the documents."""
import glob
import os
import re
import shutil

from harness import HarnessError, kill_processes, log_message

ALL_ORDERS = "SELECT * FROM orders ORDER BY order_id"


def quote_types(text):
    return re.sub(r"(\w+\?)", r'"\1"', text)


def format_federation(fields, collections, sources, extra_text=""):
    return ("document: orders\nidentity: {order_id: BIGINT}\nfields: {%s}\ncollections: {%s}\nmaterialized_views: {}\nsources:\n"
            % (quote_types(fields), quote_types(collections)) + "".join("  %s: {%s}\n" % entry for entry in sources.items()) + extra_text)


def format_view(columns, options=""):
    return 'view: "SELECT order_id, %s FROM orders"%s' % (columns, options)


def run_step(cluster, *arguments, **keywords):
    exit_code, output = cluster.run_command(*arguments, check=False, **keywords)
    log_message(arguments[:2], exit_code, " | ".join(line for line in output.splitlines() if "MacAddress" not in line)[-1200:])
    return exit_code, output


def add_increment_without_successor(cluster, location):
    """Leaves the location as it is while the successor's full backup has not completed."""
    exit_code, output = run_step(cluster, "backup", "--incremental", "--output", location)
    if exit_code != 0:
        raise HarnessError(output)
    for path in glob.glob(os.path.join(location, "2*Z")):
        shutil.rmtree(path)


def find_last_federation_file(location):
    paths = glob.glob(os.path.join(location, "**", "version-*.federation.yaml"), recursive=True)
    return max(paths, key=lambda path: int(os.path.basename(path).split(".")[0][8:]), default=os.path.join(location, "federation.yaml"))


def lose_nodes(cluster):
    kill_processes(cluster.directory)
    shutil.rmtree(cluster.get_path("nodes"))


def compare_documents(cluster, expected_rows, timeout_seconds=60):
    """Returns a description of the first difference, or ""."""
    try:
        rows = cluster.get_rows(ALL_ORDERS, timeout_seconds=timeout_seconds)
    except HarnessError as error:
        run_step(cluster, "cluster", "status")
        return "no answer: %s" % error
    # A resynchronization and a recovery give new versions.
    differences = [(row, expected) for row, expected in zip(rows, expected_rows)
                   if {**row, "_version": 0} != {**expected, "_version": 0}]
    if differences or len(rows) != len(expected_rows):
        return "%d rows, expected %d; %d differ, such as %s, expected %s" % (
            len(rows), len(expected_rows), len(differences), *(differences or [(None, None)])[0])
    return ""
