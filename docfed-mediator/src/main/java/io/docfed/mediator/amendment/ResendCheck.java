package io.docfed.mediator.amendment;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.json.DocumentParser;
import io.docfed.model.json.JsonInput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides the outcome of a body that is invalid, or differs from the commit with its id. It may be
 * that commit's body all the same, if the definition has changed since.
 */
record ResendCheck(CommitLog log, EarlierFederations earlierFederations) {
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);

  static AmendmentOutcome refuseReusedId(String amendmentId) {
    return new AmendmentOutcome.Aborted(
        new DocfedException(
            ErrorCode.ALREADY_EXISTS,
            "amendment_id \"" + amendmentId + "\" has committed with a different body"));
  }

  /**
   * Returns the outcome of a request that the active definition refuses with error.
   *
   * @param parsedId null if the parser did not reach it
   * @param smallBody null if the body is large, and so cannot be parsed again
   */
  AmendmentOutcome resolveRefusal(
      @Nullable String parsedId, byte @Nullable [] smallBody, DocfedException error) {
    String amendmentId = parsedId == null && smallBody != null ? findId(smallBody) : parsedId;
    try {
      Commit.Amendment commit =
          amendmentId == null
              ? null
              : log.findAmendment(amendmentId, Deadline.after(LOOKUP_TIMEOUT));
      return commit == null ? new AmendmentOutcome.Aborted(error) : compareBody(commit, smallBody);
    } catch (DocfedException e) {
      error.addSuppressed(e);
      // Under the only definition, such a body cannot be the one that committed.
      return earlierFederations.exist()
          ? new AmendmentOutcome.Pending()
          : new AmendmentOutcome.Aborted(error);
    }
  }

  private AmendmentOutcome compareBody(Commit.Amendment commit, byte @Nullable [] smallBody) {
    Federation federation = earlierFederations.findAt(commit.getNumber());
    if (federation != null && smallBody == null) {
      // OVERLOADED is the refusal that says nothing about other attempts.
      return new AmendmentOutcome.Aborted(
          new DocfedException(
              ErrorCode.OVERLOADED,
              "its amendment_id has committed under an earlier definition, so the bodies cannot be compared; poll its status"));
    }
    return federation != null && smallBody != null && isBodyOf(commit, smallBody, federation)
        ? new AmendmentOutcome.Committed(commit.getNumber())
        : refuseReusedId(commit.info().amendmentId());
  }

  private static boolean isBodyOf(Commit.Amendment commit, byte[] body, Federation federation) {
    RequestParser parser =
        new RequestParser(federation.getSchema(), new DocumentParser(federation), _ -> {});
    try (AmendmentRequest request = parser.parse(new ByteArrayInputStream(body), "")) {
      return request.info().bodyHash().equals(commit.info().bodyHash());
    } catch (IOException | DocfedException _) {
      return false;
    }
  }

  /** Returns null unless the body is a JSON object with a valid amendment_id. */
  static @Nullable String findId(byte[] body) {
    try (JsonParser parser = JsonInput.MAPPER.createParser(body)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (parser.nextToken() == JsonToken.VALUE_STRING && name.equals("amendment_id")) {
          return RequestParser.checkAmendmentId(parser.getText());
        }
        parser.skipChildren();
      }
      return null;
    } catch (IOException | DocfedException _) {
      return null;
    }
  }
}
