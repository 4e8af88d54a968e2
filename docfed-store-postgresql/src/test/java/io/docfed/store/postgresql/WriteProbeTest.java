package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.source.store.Store;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The probe distinguishes a database that completes no write from a slow statement. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteProbeTest extends ManagedFixture {
  @Test
  void blocksWhileTheDatabaseCompletesNoCommit() throws Exception {
    try (Store store = source.openManaged("", directory);
        Connection admin = SERVER.get().connect(source.database)) {
      CompletableFuture<?> write;
      CompletableFuture<?> probe;
      setStandbyNames(admin, "absent");
      try {
        // The server applies the setting asynchronously.
        do {
          write = startTask(store::sync);
        } while (!awaitWaitEvent(admin, "SyncRep", 1, write));
        probe = startTask(store::probeWrites);
        assertThat(awaitWaitEvent(admin, "SyncRep", 2, probe)).as("the probe blocks").isTrue();
        assertThat(probe).isNotDone();
      } finally {
        setStandbyNames(admin, "");
      }
      probe.get();
      write.get();
    }
  }

  @Test
  void returnsDuringASlowWrite() throws Exception {
    delayWritesUntilResumed();
    try (Store store = source.openManaged("", directory);
        Connection admin = SERVER.get().connect(source.database)) {
      CompletableFuture<?> write =
          startTask(() -> store.checkChanges(List.of(createOrder(2, "N", 100))));
      assertThat(awaitWaitEvent(admin, "PgSleep", 1, write)).isTrue();
      store.probeWrites();
      assertThat(write).isNotDone();
      source.execute("INSERT INTO resumed VALUES (1)");
      write.get();
    }
  }

  @Test
  void endsItsBackendWhenTheWorkEndsFirst() throws Exception {
    delayWritesUntilResumed();
    try (Store store = source.openManaged("", directory);
        Connection admin = SERVER.get().connect(source.database)) {
      CompletableFuture<?> dryRun =
          startTask(() -> store.checkChanges(List.of(createOrder(2, "N", 100))));
      assertThat(awaitWaitEvent(admin, "PgSleep", 1, dryRun)).isTrue();
      setStandbyNames(admin, "absent");
      try {
        CompletableFuture<?> probe;
        do {
          probe = startTask(store::probeWrites);
        } while (!awaitWaitEvent(admin, "SyncRep", 1, probe));
        Sql.of("SET synchronous_commit = local; INSERT INTO resumed VALUES (1)").execute(admin);
        dryRun.get();
        probe.get();
        CompletableFuture<Boolean> timeout =
            new CompletableFuture<Boolean>().completeOnTimeout(true, 30, TimeUnit.SECONDS);
        assertThat(awaitWaitEvent(admin, "SyncRep", 0, timeout)).as("the backend ends").isTrue();
      } finally {
        setStandbyNames(admin, "");
      }
    }
  }

  /** Makes each new order wait until the table resumed has a row. */
  private void delayWritesUntilResumed() {
    source.execute("CREATE TABLE resumed (id integer)");
    createTrigger(
        "AFTER INSERT ON orders",
        "WHILE NOT EXISTS (SELECT FROM resumed) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN NEW");
  }

  private static CompletableFuture<?> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, Thread::startVirtualThread);
  }

  /**
   * Returns true once sessionCount sessions have the wait event, or false if the task ends first.
   */
  private static boolean awaitWaitEvent(
      Connection admin, String event, int sessionCount, CompletableFuture<?> task)
      throws Exception {
    Sql query =
        Sql.of(
            "SELECT FROM pg_stat_activity WHERE wait_event = {} HAVING count(*) = {}",
            Sql.bind(event, "text"),
            sessionCount);
    while (!task.isDone()) {
      if (query.queryExists(admin)) {
        return true;
      }
      Thread.sleep(20);
    }
    task.get();
    return false;
  }

  private static void setStandbyNames(Connection admin, String names) throws SQLException {
    Sql.of("ALTER SYSTEM SET synchronous_standby_names = '{}'", names).execute(admin);
    Sql.of("SELECT pg_reload_conf()").execute(admin);
  }
}
