package io.docfed.view.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.id.IdRange;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.view.PinnedSlice;
import java.util.List;
import org.junit.jupiter.api.Test;

class SliceVisitorTest {
  @Test
  void evaluationWithoutAQueryReservesFromTheBudgetOfTheProcess() {
    long heapBytes = Runtime.getRuntime().maxMemory();

    assertThatThrownBy(() -> reserveInSlice(heapBytes))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));

    // Each visit releases what it has reserved.
    for (int i = 0; i < 20; i++) {
      reserveInSlice(heapBytes / 10);
    }
  }

  private static void reserveInSlice(long byteCount) {
    PinnedSlice slice =
        Reflection.newProxy(
            PinnedSlice.class,
            (_, method, _) ->
                method.getName().equals("getRange") ? IdRange.ALL : SourceStatistics.UNKNOWN);
    new SliceVisitor(
            List.of(slice),
            false,
            QueryContext.createUnlimited(Deadline.createUnlimited()),
            () -> {})
        .visitAll(_ -> WorkMeter.getCurrent(null).changeMemory(byteCount));
  }
}
