package io.docfed.mediator.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.admission.AdmissionLimits;
import io.docfed.mediator.admission.Ticket;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions have the outcomes of amendments, and respect their leases and memory limits. */
class TransactionOutcomeTest extends AmendmentFixture {
  private static final List<byte[]> NOTES =
      encodeBodies("{'id': 1, 'set': {'note': 'a'}}", "{'id': 2, 'set': {'note': 'b'}}");

  @BeforeEach
  void createOrders() {
    assertThat(
            commitFixed(
                "create", encodeBodies("{'id': 1, " + ORDER + "}", "{'id': 2, " + ORDER + "}")))
        .isInstanceOf(AmendmentOutcome.Committed.class);
  }

  @Test
  void resendThatFailsBeforeItsBodiesAreParsedGetsTheFirstResult() {
    AmendmentOutcome expected = commitFixed("t", NOTES);
    boolean[] hasFailed = {false};
    ResourceGovernor failsOnce =
        createGovernor(
            () -> {
              if (!hasFailed[0]) {
                hasFailed[0] = true;
                throw new DocfedException(ErrorCode.OVERLOADED, "no memory");
              }
            });

    assertThat(commitPlan(TransactionPlan.createFixed("t", null, NOTES), failsOnce))
        .isEqualTo(expected);
    hasFailed[0] = false;
    assertThat(
            describeRefusal(
                commitPlan(TransactionPlan.createFixed("t", null, NOTES.reversed()), failsOnce)))
        .contains("different body");
  }

  @Test
  void resendThatCannotBeComparedIsOverloaded() {
    List<byte[]> bodies =
        encodeBodies(
            "{'id': 1, 'set': {'note': '" + "a".repeat(2000) + "'}}", "{'id': 2, 'drop': true}");
    AmendmentOutcome expected = commitFixed("t", bodies);

    for (ErrorCode code : List.of(ErrorCode.OVERLOADED, ErrorCode.LIMIT_EXCEEDED)) {
      ResourceGovernor full =
          createGovernor(
              () -> {
                throw new DocfedException(code, "no memory");
              });
      assertThat(describeRefusal(commitPlan(TransactionPlan.createFixed("t", null, bodies), full)))
          .startsWith("OVERLOADED")
          .contains("has committed");
    }
    assertThat(commitFixed("t", bodies)).isEqualTo(expected);
  }

  @Test
  void repeatedStatementNeedsTheSameUserButNotTheSameReason() {
    byte[] statement = {1};
    AmendmentOutcome expected =
        commitPlan(
            TransactionPlan.createComputed("s", "fee", statement, _ -> NOTES),
            ResourceGovernor.UNLIMITED);
    TransactionPlan repetition = TransactionPlan.createComputed("s", null, statement, _ -> NOTES);
    Principal administrator = Principal.ADMINISTRATOR;

    assertThat(commitPlan(repetition, ResourceGovernor.UNLIMITED)).isEqualTo(expected);
    assertThat(
            describeRefusal(
                coordinator
                    .getTransactions()
                    .commitPlan(
                        repetition,
                        new Principal("other", administrator.role(), administrator.policy()),
                        QueryContext.createUnlimited(Deadline.createUnlimited()))))
        .contains("different body");
  }

  @Test
  void transactionWaitsForTheRetryOfALargeAmendment() {
    List<CompletableFuture<AmendmentOutcome>> transactions = new ArrayList<>();
    stepListener =
        step -> {
          if (step == Step.PREPARED && transactions.size() < 3) {
            CompletableFuture<AmendmentOutcome> outcome = new CompletableFuture<>();
            String amendmentId = "t" + transactions.size();
            transactions.add(outcome);
            List<byte[]> bodies =
                encodeBodies(
                    "{'id': 1, 'set': {'note': '" + amendmentId + "'}}",
                    "{'id': 2, 'set': {'note': 'b'}}");
            Thread thread =
                Thread.startVirtualThread(() -> outcome.complete(commitFixed(amendmentId, bodies)));
            while (thread.isAlive() && !isAwaitingLease(thread)) {
              LockSupport.parkNanos(100_000);
            }
          }
        };

    long number = commit(formatTags(10_000));

    assertThat(transactions).as("one transaction for each attempt").hasSize(2);
    assertThat(((AmendmentOutcome.Committed) transactions.getLast().join()).number())
        .isGreaterThan(number);
  }

  @Test
  void rowsAreReservedWhileTheyAreComputed() {
    commit(formatTags(50_000));
    List<byte[]> drops = encodeBodies("{'id': 1, 'drop': true}", "{'id': 2, 'drop': true}");
    sources.fetchedRowCount.set(0);

    try (Ticket ticket =
        new AdmissionController(new AdmissionLimits(1, 1, 1, 1 << 20))
            .createAmendmentTicket("ann")) {
      assertThat(describeRefusal(commitPlan(TransactionPlan.createFixed("t", null, drops), ticket)))
          .startsWith("LIMIT_EXCEEDED");
    }

    assertThat(sources.fetchedRowCount.get()).isLessThan(50_000);
    assertThat(commitFixed("t", drops)).isInstanceOf(AmendmentOutcome.Committed.class);
  }

  private static boolean isAwaitingLease(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("waitWhile"));
  }

  private static String formatTags(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "{'tag': 'tag number " + index + "'}")
        .collect(Collectors.joining(", ", "'upsert': {'tags': [", "]}"));
  }

  private static List<byte[]> encodeBodies(String... bodies) {
    return Arrays.stream(bodies).map(body -> body.replace('\'', '"').getBytes(UTF_8)).toList();
  }

  private static ResourceGovernor createGovernor(Runnable reservationListener) {
    return new ResourceGovernor() {
      @Override
      public boolean admitWork(QueryContext context) {
        return false;
      }

      @Override
      public void reserveMemory(long byteCount) {
        reservationListener.run();
      }

      @Override
      public void releaseMemory(long byteCount) {}
    };
  }

  private AmendmentOutcome commitFixed(String amendmentId, List<byte[]> bodies) {
    return commitPlan(
        TransactionPlan.createFixed(amendmentId, null, bodies), ResourceGovernor.UNLIMITED);
  }

  private AmendmentOutcome commitPlan(TransactionPlan plan, ResourceGovernor governor) {
    return coordinator
        .getTransactions()
        .commitPlan(
            plan,
            Principal.ADMINISTRATOR,
            new QueryContext(1, Deadline.createUnlimited(), governor));
  }
}
