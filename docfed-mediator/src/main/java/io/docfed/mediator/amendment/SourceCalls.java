package io.docfed.mediator.amendment;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;

/**
 * Concurrent calls to sources, which fail together with one error that names all unreachable ones.
 */
final class SourceCalls<T> {
  private final List<Source> sources = new ArrayList<>();
  private final List<CompletableFuture<T>> calls = new ArrayList<>();

  /** Adds a call that ends by itself at its deadline. */
  void add(Source source, CompletableFuture<T> call) {
    sources.add(source);
    calls.add(call);
  }

  /** Returns the results in order. A timeout counts as unreachable: an amendment never gets 504. */
  @CanIgnoreReturnValue
  List<T> awaitAll() {
    return awaitResults(UnaryOperator.identity());
  }

  /** Like {@link #awaitAll}, for prepares and dry runs, whose errors may quote stored values. */
  @CanIgnoreReturnValue
  List<T> awaitWrites() {
    return awaitResults(RedactableRefusal::new);
  }

  @CanIgnoreReturnValue
  private List<T> awaitResults(UnaryOperator<DocfedException> wrapError) {
    List<T> results = new ArrayList<>();
    List<String> unreachable = new ArrayList<>();
    String reason = "";
    for (int i = 0; i < calls.size(); i++) {
      try {
        results.add(calls.get(i).join());
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof DocfedException failure)) {
          throw new DocfedException(ErrorCode.INTERNAL, "internal error", e.getCause());
        }
        if (failure.getCode() != ErrorCode.SOURCE_UNREACHABLE
            && failure.getCode() != ErrorCode.TIMEOUT) {
          throw wrapError.apply(failure);
        }
        unreachable.add(sources.get(i).name());
        reason = failure.getMessage();
      }
    }
    if (!unreachable.isEmpty()) {
      throw DocfedException.createSourceUnreachable(unreachable, reason);
    }
    return results;
  }
}
