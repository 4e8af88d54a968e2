package io.docfed.store.mysql;

import io.docfed.store.mysql.TestServer.Product;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ServerException;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Seeded histories of interleaved transactions on a real server, with streams that resume at any
 * earlier position. Each session has ids of its own between two permanent rows of its own, so none
 * waits for another's row locks, or for the gap locks of its duplicate-key checks.
 */
class RandomHistoryTest {
  private static final int SESSION_COUNT = 3;
  private static final int STEP_COUNT = 1500;
  private static final String RULES =
      """
      DELETE FROM items; DELETE FROM orders;
      ALTER TABLE items ADD FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE, ADD CHECK (quantity < 10);
      INSERT INTO orders (id) VALUES (0), (4), (10), (14), (20), (24);
      INSERT INTO items SELECT id, 0, 0 FROM orders""";

  private enum State {
    IDLE,
    OPEN,
    XA_OPEN,
    XA_PREPARED
  }

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource
  void mirrorEqualsTheDatabaseWithoutAResynchronization(Product product) throws Exception {
    TestServer server = TestServer.getShared(product);
    try (TestSource source = TestSource.loadOrders(server, RULES);
        MysqlConnection first = server.connect(source.databaseName);
        MysqlConnection second = server.connect(source.databaseName);
        MysqlConnection third = server.connect(source.databaseName)) {
      MysqlConnection[] sessions = {first, second, third};
      State[] states = {State.IDLE, State.IDLE, State.IDLE};
      for (MysqlConnection session : sessions) {
        session.execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED");
      }
      try {
        for (int step = 0; step < STEP_COUNT; step++) {
          int index = random.nextInt(SESSION_COUNT);
          states[index] = runStep(sessions[index], index, states[index]);
          switch (random.nextInt(100)) {
            case 0 -> source.execute("FLUSH BINARY LOGS");
            case 1, 2, 3 -> source.resumeEarlier(random.nextInt(20));
            case 4, 5, 6, 7, 8, 9 -> source.assertMirrorEqualsOrders();
            default -> {}
          }
        }
      } finally {
        for (int index = 0; index < SESSION_COUNT; index++) {
          if (states[index] == State.XA_PREPARED) {
            sessions[index].execute("XA COMMIT '%d'".formatted(index));
          }
        }
      }
      source.assertMirrorEqualsOrders();
    }
  }

  private State runStep(MysqlConnection session, int index, State state) throws IOException {
    if (state != State.XA_PREPARED && random.nextInt(3) > 0) {
      writeRows(session, 10 * index + 1 + random.nextInt(3));
      return state;
    }
    int choice = random.nextInt(4);
    session.execute(
        (switch (state) {
              case IDLE -> choice == 0 ? "BEGIN" : "XA START '@'";
              case OPEN -> choice == 0 ? "ROLLBACK" : "COMMIT";
              case XA_OPEN ->
                  "XA END '@'; " + (choice == 0 ? "XA COMMIT '@' ONE PHASE" : "XA PREPARE '@'");
              case XA_PREPARED -> choice == 0 ? "XA ROLLBACK '@'" : "XA COMMIT '@'";
            })
            .replace("@", String.valueOf(index)));
    return switch (state) {
      case IDLE -> choice == 0 ? State.OPEN : State.XA_OPEN;
      case XA_OPEN -> choice == 0 ? State.IDLE : State.XA_PREPARED;
      case OPEN, XA_PREPARED -> State.IDLE;
    };
  }

  /** A statement may fail for a constraint after it has written other rows. */
  private void writeRows(MysqlConnection session, int id) throws IOException {
    String statement =
        switch (random.nextInt(10)) {
          case 0 -> "DELETE FROM orders WHERE id = @";
          case 1 -> "REPLACE INTO orders (id, amount) VALUES (@, #)";
          case 2, 3 -> "INSERT INTO orders (id) VALUES (@) ON DUPLICATE KEY UPDATE amount = #";
          case 4 -> "UPDATE items SET quantity = quantity + # WHERE id = @";
          case 5 -> "UPDATE IGNORE items SET number = number + 1 WHERE id = @";
          case 6 -> "DELETE FROM items WHERE id = @ AND number = #";
          default -> "INSERT INTO items VALUES (@, #, #), (@, # + 3, 1)";
        };
    try {
      session.execute(
          statement
              .replace("@", String.valueOf(id))
              .replace("#", String.valueOf(random.nextInt(8))));
    } catch (ServerException e) {
      if (!e.getState().startsWith("23") && e.getNumber() != 3819) {
        throw e;
      }
    }
  }
}
