package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import io.docfed.commitlog.LogPosition;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.admission.TemporaryDiskBudget;
import io.docfed.mediator.admission.Ticket;
import io.docfed.mediator.io.SpooledOutput;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.DocumentParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits of a request's body, temporary disk space and duration. */
class RequestLimitsTest extends AmendmentFixture {
  private static final int MEBIBYTE = 1 << 20;
  private static final long MAX_BODY_BYTES = 1L << 30;

  private final TemporaryDiskBudget diskBudget = new TemporaryDiskBudget(8 * MEBIBYTE);

  @Test
  void refusesABodyOfOneByteMoreThanAGibibyte() throws IOException {
    assertThat(describeRefusal(sendPaddedCreate(MAX_BODY_BYTES + 1)))
        .isEqualTo("LIMIT_EXCEEDED: the request body is larger than 1073741824 bytes");
    assertThat(listRows("north")).isEmpty();
    assertThat(sendPaddedCreate(MAX_BODY_BYTES)).isInstanceOf(AmendmentOutcome.Committed.class);
  }

  @Test
  void createBeyondTheDiskBudgetIsRefusedAndReleasesItsSpace() throws IOException {
    assertError(ErrorCode.OVERLOADED, "temporary disk space", () -> parseCreate(12_000));
    parseCreate(5_000);
    parseCreate(5_000);
  }

  @Test
  void spooledOutputSharesTheDiskBudgetUntilItIsClosed(@TempDir Path directory) throws IOException {
    try (SpooledOutput preview =
        new SpooledOutput(directory, diskBudget.createReservation("bob"))) {
      preview.write(new byte[5 * MEBIBYTE]);
      assertError(ErrorCode.OVERLOADED, "temporary disk space", () -> parseCreate(5_000));
      assertError(
          ErrorCode.OVERLOADED,
          "temporary disk space",
          () -> preview.write(new byte[4 * MEBIBYTE]));
    }
    parseCreate(5_000);
  }

  @Test
  void cancellationEndsAHistoryThatIsBeingWritten() throws IOException {
    commit(formatCreate(10_000));
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    writeHistory(whole, Deadline.createUnlimited());
    Deadline deadline = Deadline.createUnlimited();
    ByteArrayOutputStream cancelling =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            deadline.cancel();
            super.write(bytes, offset, length);
          }
        };

    assertError(ErrorCode.TIMEOUT, "cancelled", () -> writeHistory(cancelling, deadline));
    assertThat(cancelling.size()).isBetween(1, whole.size() / 2);
  }

  @Test
  void pageOfTheFeedReservesATransactionsReasonOnce() {
    List<byte[]> bodies =
        IntStream.range(2, 202)
            .mapToObj("{\"id\": %d, \"create\": {\"region\": \"N\", \"total\": 1}}"::formatted)
            .map(body -> body.getBytes(StandardCharsets.UTF_8))
            .toList();
    Deadline deadline = Deadline.createUnlimited();
    AmendmentOutcome outcome =
        coordinator
            .getTransactions()
            .commitPlan(
                TransactionPlan.createFixed("t", "r".repeat(10_000), bodies),
                Principal.ADMINISTRATOR,
                QueryContext.createUnlimited(deadline));
    long number = ((AmendmentOutcome.Committed) outcome).number();

    try (Ticket ticket = admission.createQueryTicket("ann")) {
      coordinator
          .createChangeWriter(
              Principal.ADMINISTRATOR,
              new ChangeFormat(0, 0, false),
              new QueryContext(1, deadline, ticket))
          .countPage(
              log.readCommits(null, LogPosition.createUnverified(number - 1), deadline)
                  .listAmendments());
      assertThat(admission.getReservedBytes()).isBetween(1L, 256L << 10);
    }
  }

  private void writeHistory(ByteArrayOutputStream output, Deadline deadline) throws IOException {
    coordinator.writeHistory(
        new HistoryRequest(
            DocumentId.of(1), Long.MAX_VALUE, 1, new ChangeFormat(0, Long.MAX_VALUE, false)),
        Principal.ADMINISTRATOR,
        output,
        QueryContext.createUnlimited(deadline));
  }

  /** Sends a valid create that follows so much white space that the body has {@code bodyBytes}. */
  private AmendmentOutcome sendPaddedCreate(long bodyBytes) throws IOException {
    String create = createBody("padded", ORDER);
    ByteSource spaces = ByteSource.wrap(" ".repeat(MEBIBYTE).getBytes(StandardCharsets.UTF_8));
    InputStream padding =
        ByteSource.concat(Collections.nCopies(Math.toIntExact(bodyBytes / MEBIBYTE), spaces))
            .slice(0, bodyBytes - create.length())
            .openStream();
    return coordinator.amend(
        new SequenceInputStream(padding, toStream(create)), Principal.ADMINISTRATOR, (_, _) -> {});
  }

  private void parseCreate(int tagCount) throws IOException {
    RequestParser parser =
        new RequestParser(federation.getSchema(), new DocumentParser(federation), _ -> {});
    try (LargeBodyInput input =
        new LargeBodyInput(
            toStream(createBody("large", formatCreate(tagCount))),
            parser,
            new LargeWritePermits(),
            _ -> {},
            diskBudget.createReservation("alice"))) {
      input.parseRequest("alice").close();
    }
  }

  /** Each tag has 1,000 bytes. */
  private static String formatCreate(int tagCount) {
    return IntStream.range(0, tagCount)
        .mapToObj("{'tag': '%01000d'}"::formatted)
        .collect(Collectors.joining(",", "'create': {'region': 'N', 'total': 1, 'tags': [", "]}"));
  }

  private static void assertError(ErrorCode code, String messagePart, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            DocfedException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }
}
