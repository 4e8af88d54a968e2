"""A load in which each amendment writes the document's next counter value to all of its amendable sources.

So in a correct answer all parts of a document have one value, which lies between the last one acknowledged before the
query and the last one sent. The owners of the live databases increment the column owner_count meanwhile.
"""
import collections
import random
import threading
import time

from harness import HarnessError, log_message

DOCUMENT_COUNT = 24


class Federation:
    """kinds selects sources besides the embedded "head": embedded, postgres, managed, mariadb, mongodb, managed_mongodb."""

    def __init__(self, scenario, kinds, options=""):
        self.kinds = kinds
        self.options = options
        self.stores = {}
        self.postgres = scenario.create_postgres() if {"postgres", "managed"} & set(kinds) else None
        self.mariadb = scenario.create_mariadb() if "mariadb" in kinds else None
        self.mongodb = scenario.create_mongodb() if {"mongodb", "managed_mongodb"} & set(kinds) else None
        self.amended_kinds = [kind for kind in kinds if kind != "mongodb"]
        self.live_kinds = [kind for kind in kinds if kind in ("postgres", "mariadb", "mongodb")]
        for kind in kinds:
            self.stores[kind] = self.create_store(kind, scenario.root)

    def create_store(self, kind, root):
        table = ("CREATE TABLE %s_rows (order_id bigint NOT NULL, number integer NOT NULL, counter bigint NOT NULL,"
                 " owner_count bigint NOT NULL, PRIMARY KEY (order_id, number)); INSERT INTO %s_rows VALUES %s" % (
                     kind, kind, ",".join("(%d, 1, 0, 0)" % i for i in range(DOCUMENT_COUNT))))
        live = ", mode: live, amendments: true, max_staleness: 20s"
        if kind == "postgres":
            url = self.postgres.create_database("live")
            self.postgres.run_sql(table, "live")
            return live + ', store: {type: postgresql, options: {url: "%s", user: postgres}}' % url
        if kind == "managed":
            return (', store: {type: postgresql, options: {url: "%s", user: postgres, create_tables: true}}'
                    % self.postgres.create_database("managed"))
        if kind == "mariadb":
            self.mariadb.run_sql("CREATE DATABASE live; USE live; " + table)
            return live + ', store: {type: mysql, options: {url: "mysql://127.0.0.1:%d/live", user: root}}' % self.mariadb.port
        if kind == "mongodb":
            from bson import Int64
            rows = self.mongodb.client.live.create_collection("mongodb_rows", changeStreamPreAndPostImages={"enabled": True})
            rows.create_index([("order_id", 1), ("number", 1)], unique=True)
            rows.insert_many([{"order_id": Int64(i), "number": 1, "counter": Int64(0), "owner_count": Int64(0)}
                              for i in range(DOCUMENT_COUNT)])
            return (', mode: live, max_staleness: 20s, store: {type: mongodb, options: {url: "mongodb://127.0.0.1:%d/live?replicaSet=rs0"}}'
                    % self.mongodb.port)
        if kind == "managed_mongodb":
            return ', store: {type: mongodb, options: {url: "mongodb://127.0.0.1:%d/managed?replicaSet=rs0"}}' % self.mongodb.port
        return ""

    def format_text(self, has_views=False):
        return ("document: orders\nidentity: {order_id: BIGINT}\nfields: {counter: BIGINT}\ncollections:\n"
                + "".join("  %s_rows: {number: INTEGER, counter: BIGINT, owner_count: BIGINT}\n" % kind for kind in self.kinds)
                + ('materialized_views:\n  all_orders: {fields: ["*", %s]}\n' % ", ".join(k + "_rows" for k in self.kinds)
                   if has_views else "materialized_views: {}\n")
                + 'sources:\n  head: {view: "SELECT order_id, counter FROM orders"%s}\n' % self.options
                + "".join('  %s: {view: "SELECT order_id, %s_rows FROM orders"%s%s}\n'
                          % (kind.replace("_", "-"), kind, self.stores[kind], "" if "managed" in kind else self.options) for kind in self.kinds))

    def increment_owner_count(self, kind, document_id):
        statement = "UPDATE %s_rows SET owner_count = owner_count + 1 WHERE order_id = %d" % (kind, document_id)
        if kind == "postgres":
            import psycopg
            with psycopg.connect(host="127.0.0.1", port=self.postgres.port, user="postgres", dbname="live", autocommit=True) as connection:
                connection.execute(statement)
        elif kind == "mariadb":
            self.mariadb.run_sql("USE live; " + statement)
        else:
            self.mongodb.client.live.mongodb_rows.update_one({"order_id": document_id}, {"$inc": {"owner_count": 1}})


class Load:
    def __init__(self, cluster, federation, writer_count=3):
        self.cluster = cluster
        self.federation = federation
        self.writer_count = writer_count
        self.acknowledged = [0] * DOCUMENT_COUNT
        self.sent = [0] * DOCUMENT_COUNT
        self.owner_counts = {kind: [0] * DOCUMENT_COUNT for kind in federation.live_kinds}
        self.last_version = 0
        self.has_reader = True
        self.problems = []
        self.statuses = collections.Counter()
        self.errors = collections.Counter()
        self.longest_wait_seconds = {"amendment": 0, "query": 0}
        self.is_stopped = threading.Event()
        self.is_abandoned = False
        self.threads = []

    def create_documents(self):
        kinds = [kind for kind in self.federation.kinds if kind not in self.federation.live_kinds]
        status, body = self.cluster.send_import([
            {"order_id": i, "counter": 0, **{kind + "_rows": [{"number": 1, "counter": 0, "owner_count": 0}] for kind in kinds}}
            for i in range(DOCUMENT_COUNT)])
        if status != 200:
            raise HarnessError("the import got %s %s" % (status, body))

    def start_threads(self):
        self.is_stopped.clear()
        self.is_abandoned = False
        self.threads = [threading.Thread(target=self.run_writer, args=(i,), daemon=True) for i in range(self.writer_count)]
        if self.has_reader:
            self.threads.append(threading.Thread(target=self.run_reader, daemon=True))
        self.threads += [threading.Thread(target=self.run_owner, args=(k,), daemon=True) for k in self.federation.live_kinds]
        for thread in self.threads:
            thread.start()

    def stop_threads(self, timeout_seconds=90):
        self.is_stopped.set()
        deadline = time.monotonic() + timeout_seconds
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))
        if timeout_seconds and any(thread.is_alive() for thread in self.threads):
            self.problems.append("a request has no outcome after %d s" % timeout_seconds)
        self.is_abandoned = True

    def format_amendment(self, document_id, counter):
        return {"amendment_id": "a-%d-%d" % (document_id, counter), "type": "orders", "id": document_id, "set": {"counter": counter},
                "upsert": {kind + "_rows": [{"number": 1, "counter": counter}] for kind in self.federation.amended_kinds}}

    def send_until_answered(self, kind, path, request):
        """Tries the mediators in turn. Returns the body, or None once the load is abandoned."""
        start_time = time.monotonic()
        mediator_index = random.randrange(len(self.cluster.mediators))
        while not self.is_abandoned:
            mediator_index = (mediator_index + 1) % len(self.cluster.mediators)
            status, body = self.cluster.send_request("POST", path, request, mediator_index)
            self.statuses[kind, status] += 1
            if status == 200:
                self.longest_wait_seconds[kind] = max(self.longest_wait_seconds[kind], round(time.monotonic() - start_time, 1))
                return body
            text = "".join(c for c in str(body.get("error", body) if isinstance(body, dict) else body) if not c.isdigit())[:260]
            if not self.errors[kind, status, text]:
                log_message("first", kind, status, str(body)[:400])
            self.errors[kind, status, text] += 1
            if status == 500 or 400 <= status < 500 and status != 429:
                self.problems.append("%s got %d %s" % (kind, status, body))
            time.sleep(0.2)
        return None

    def run_writer(self, index):
        while not self.is_stopped.wait(0.1):
            document_id = random.randrange(index, DOCUMENT_COUNT, self.writer_count)
            counter = self.sent[document_id] = self.acknowledged[document_id] + 1
            body = self.send_until_answered("amendment", "/v1/amendments", self.format_amendment(document_id, counter))
            if body:
                self.acknowledged[document_id] = counter
                self.last_version = max(self.last_version, body["version"])

    def run_owner(self, kind):
        while not self.is_stopped.wait(0.2):
            document_id = random.randrange(DOCUMENT_COUNT)
            self.federation.increment_owner_count(kind, document_id)
            self.owner_counts[kind][document_id] += 1

    def run_reader(self):
        while not self.is_stopped.wait(0.1):
            is_current = random.random() < 0.3
            lowest = list(self.acknowledged)
            lowest_owner_counts = {k: list(v) for k, v in self.owner_counts.items()} if is_current else {}
            body = self.send_until_answered("query", "/v1/query", {
                "sql": "SELECT * FROM orders", "use_views": random.random() < 0.5, **({"freshness": "current"} if is_current else {})})
            if body:
                self.problems += self.check_rows(body["rows"], lowest, list(self.sent), lowest_owner_counts)

    def check_rows(self, rows, lowest, highest, lowest_owner_counts):
        if sorted(row["order_id"] for row in rows) != list(range(DOCUMENT_COUNT)):
            return ["an answer has the ids %s" % [row["order_id"] for row in rows]]
        problems = []
        for row in rows:
            index = row["order_id"]
            counters = [row["counter"]] + [item["counter"] for kind in self.federation.amended_kinds for item in row[kind + "_rows"]]
            if counters != [row["counter"]] * (1 + len(self.federation.amended_kinds)):
                problems.append("torn: %s" % row)
            elif not lowest[index] <= row["counter"] <= highest[index]:
                problems.append("expected a counter from %d to %d: %s" % (lowest[index], highest[index], row))
            for kind, counts in lowest_owner_counts.items():
                if len(row[kind + "_rows"]) != 1 or row[kind + "_rows"][0]["owner_count"] < counts[index]:
                    problems.append("expected an owner_count of at least %d in %s: %s" % (counts[index], kind, row))
        return problems

    def check_final_state(self, description, timeout_seconds=90, checks_histories=True):
        """Compares rows, histories and resends with the record. The threads must be stopped."""
        problems = []
        for use_views in (True, False):
            try:
                rows = self.cluster.get_rows("SELECT * FROM orders", timeout_seconds=timeout_seconds, freshness="current", use_views=use_views)
            except HarnessError as error:
                log_message(self.cluster.run_command("cluster", "status", check=False)[1])
                self.problems.append("%s: %s" % (description, error))
                return
            problems += self.check_rows(rows, self.acknowledged, self.sent, self.owner_counts)
        for row in rows:
            index, counter = row["order_id"], row["counter"]
            status, body = self.cluster.send_request("GET", "/v1/documents/orders/%d/history?limit=1000" % index)
            ids = [a["amendment_id"] for a in body["amendments"] if str(a.get("amendment_id")).startswith("a-")] if status == 200 else body
            if checks_histories and ids != ["a-%d-%d" % (index, n) for n in range(counter, 0, -1)]:
                problems.append("the history of document %d with counter %d is %s" % (index, counter, str(ids)[:200]))
            if counter > 1:
                status, body = self.cluster.send_request("POST", "/v1/amendments", self.format_amendment(index, counter - 1))
                if status != 200:
                    problems.append("the resend of a-%d-%d got %d %s" % (index, counter - 1, status, body))
        problems += ["after the resends: " + problem for problem in self.check_rows(
            self.cluster.get_rows("SELECT * FROM orders", freshness="current"), self.acknowledged, self.sent, self.owner_counts)]
        log_message("%s: %d acknowledged amendments, %d problems %s; statuses %s; longest waits %s" % (
            description, sum(self.acknowledged), len(problems), problems[:2], dict(self.statuses), self.longest_wait_seconds))
        self.problems += ["%s: %s" % (description, problem) for problem in problems]

    def summarize_problems(self):
        return bool(self.problems), "%d problems %s" % (len(self.problems), str(self.problems[:3])[:900])
