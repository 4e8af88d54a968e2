package io.docfed.mediator.search;

import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.model.subquery.FindResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The subqueries of several operators that share one round trip. */
public final class CallBatch {
  private final List<Call<FindResult>> calls = new ArrayList<>();
  private final List<Consumer<@Nullable FindResult>> consumers = new ArrayList<>();

  /** The consumer gets null if the shard is unreachable, which the batch does not report. */
  void add(Call<FindResult> call, Consumer<@Nullable FindResult> consumer) {
    calls.add(call);
    consumers.add(consumer);
  }

  void run(SubqueryRunner runner) {
    runWith(runner::attempt);
  }

  void runWith(Function<List<Call<FindResult>>, List<@Nullable FindResult>> sender) {
    List<@Nullable FindResult> results = sender.apply(calls);
    for (int i = 0; i < results.size(); i++) {
      consumers.get(i).accept(results.get(i));
    }
  }
}
