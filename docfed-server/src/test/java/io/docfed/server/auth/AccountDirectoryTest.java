package io.docfed.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Account changes that run at the same time. */
@Timeout(60)
class AccountDirectoryTest {
  private static final Duration LIFETIME = Duration.ofHours(1);

  private final InMemoryAccountStore store = new InMemoryAccountStore();
  private final AccountDirectory directory =
      new AccountDirectory(store, Clock.systemUTC(), System::nanoTime);

  @Test
  void waitingChangesShareOneUpdateAndSeeEachOther() throws Exception {
    store.updatePermit.acquireUninterruptibly();
    List<FutureTask<?>> tasks = new ArrayList<>(List.of(startBlocked(() -> putUser("first"))));
    await().until(store.updatePermit::hasQueuedThreads);
    FutureTask<?> refused = startBlocked(() -> directory.addToken("user-0", "early", LIFETIME));
    for (int i = 0; i < 5; i++) {
      String name = "user-" + i;
      tasks.add(startBlocked(() -> putUser(name)));
      tasks.add(startBlocked(() -> directory.addToken(name, name, LIFETIME)));
    }
    store.updatePermit.release();

    for (FutureTask<?> task : tasks) {
      task.get();
    }
    assertThatThrownBy(refused::get).hasMessageContaining("no user is named user-0");
    assertThat(store.updateCount).hasValue(2);
    assertThat(directory.readLatest().tokensByHash()).hasSize(5);
    assertThat(directory.readLatest()).isEqualTo(Accounts.decode(store.readAll()));
  }

  @Test
  void revocationTakesEffectWhileOtherChangesAreBlocked() throws Exception {
    putUser("ann");
    StoredToken first = directory.addToken("ann", "first", LIFETIME);
    StoredToken second = directory.addToken("ann", "second", LIFETIME);
    store.updatePermit.acquireUninterruptibly();
    FutureTask<?> otherChange = startBlocked(() -> putUser("bob"));

    directory.revokeToken(first.getId());
    assertThat(directory.readLatest().tokensByHash()).containsOnlyKeys(second.hash());
    FutureTask<?> deletion = startBlocked(() -> directory.deleteUser("ann"));
    assertThat(directory.readLatest().findOwner(second.hash(), 0)).isNull();
    assertThat(directory.readLatest().acceptsRoleClaim("ann")).isFalse();

    store.updatePermit.release();
    otherChange.get();
    deletion.get();
    assertThat(store.entries).containsOnlyKeys("user/bob", "deleted-user/ann");
  }

  @Test
  void changesRunAgainAfterAnUpdateOfAnotherMediator() {
    putUser("ann");
    store.conflictingChange = () -> store.entries.remove("user/ann");

    assertThatThrownBy(() -> directory.addToken("ann", "late", LIFETIME))
        .hasMessage("no user is named ann");
    assertThat(store.entries).isEmpty();
  }

  @Test
  void failedUpdateLeavesNoChangeAndBlocksNoLaterOne() {
    store.conflictingChange =
        () -> {
          throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "no quorum");
        };
    assertThatThrownBy(() -> putUser("ann")).hasMessage("no quorum");

    putUser("bob");
    assertThat(directory.readLatest().usersByName()).containsOnlyKeys("bob");
  }

  private void putUser(String name) {
    directory.putUser(name, Role.ANALYST, policy -> policy);
  }

  /** Starts the change, and returns once it waits. */
  private static FutureTask<?> startBlocked(Runnable change) {
    FutureTask<?> task = new FutureTask<>(change, null);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    await().until(() -> thread.getState() == Thread.State.WAITING);
    return task;
  }
}
