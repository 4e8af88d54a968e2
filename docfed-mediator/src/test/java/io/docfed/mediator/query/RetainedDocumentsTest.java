package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.operator.SpillSettings;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentRetainer;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetainedDocumentsTest {
  private static final int DOCUMENT_COUNT = 200_000;
  private static final long OPERATOR_MEMORY_BYTES = 512 << 10;

  private final AtomicLong reservedBytes = new AtomicLong();
  private final ResourceGovernor governor =
      new ResourceGovernor() {
        @Override
        public boolean admitWork(QueryContext context) {
          return false;
        }

        @Override
        public void reserveMemory(long byteCount) {
          reservedBytes.addAndGet(byteCount);
        }

        @Override
        public void releaseMemory(long byteCount) {
          reservedBytes.addAndGet(-byteCount);
        }
      };

  /** A decoded document only prints its content. */
  private final DocumentRetainer.Decoder decoder =
      (id, input) -> {
        String text = id + "=" + input.readVarLong();
        return (AssembledDocument)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {AssembledDocument.class},
                (_, _, _) -> text);
      };

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheLastStateOfEachDocumentInBoundedMemory(boolean hasTextIds, @TempDir Path directory) {
    IntFunction<DocumentId> createId =
        number ->
            hasTextIds ? DocumentId.of("order-" + number) : DocumentId.of((long) number << 20);
    try (OperatorContext context =
        new OperatorContext(
            new QueryContext(0, Deadline.createUnlimited(), governor),
            new SpillSettings(directory, OPERATOR_MEMORY_BYTES, Long.MAX_VALUE),
            false)) {
      RetainedDocuments documents = new RetainedDocuments(Projection.EMPTY, context);
      for (int index = 0; index < DOCUMENT_COUNT; index++) {
        int number = index;
        documents.retain(createId.apply(number), output -> output.writeVarLong(number), decoder);
      }
      documents.retain(createId.apply(1), output -> output.writeVarLong(7), decoder);

      assertThat(reservedBytes.get()).isLessThanOrEqualTo(OPERATOR_MEMORY_BYTES);
      assertThat(readText(documents, createId.apply(1))).isEqualTo(createId.apply(1) + "=7");
      for (int number = 0; number < DOCUMENT_COUNT; number += 97) {
        DocumentId id = createId.apply(number);
        assertThat(readText(documents, id)).isEqualTo(id + "=" + number);
      }
      assertThatIllegalStateException()
          .isThrownBy(() -> readText(documents, createId.apply(DOCUMENT_COUNT)));
    }
  }

  private static String readText(RetainedDocuments documents, DocumentId id) {
    return String.valueOf(documents.read(List.of(id)).next());
  }
}
