package io.docfed.mediator.operator;

import io.docfed.mediator.io.ExternalSorter;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Lets a sorter keep tuples in the memory and the spill files of a query. */
record TupleStorage(OperatorContext context) implements ExternalSorter.Storage<@Nullable Object[]> {
  @Override
  public long getMaxMemoryBytes() {
    return context.getOperatorMemoryBytes();
  }

  @Override
  public long measure(@Nullable Object[] tuple) {
    return context.countTuple(tuple);
  }

  @Override
  public void changeMemory(long byteCount) {
    context.changeMemory(byteCount);
  }

  @Override
  public void countWork() {
    context.countRow();
  }

  @Override
  public ExternalSorter.Run<@Nullable Object[]> writeRun(Iterator<@Nullable Object[]> tuples) {
    SpillFile file = context.createSpillFile();
    tuples.forEachRemaining(
        tuple -> {
          context.countTuple(tuple);
          context.addSpilledBytes(file.append(tuple));
        });
    file.flush();
    return new ExternalSorter.Run<>() {
      @Override
      public Iterator<@Nullable Object[]> read() {
        return file.read();
      }

      @Override
      public void delete() {
        context.delete(file);
      }
    };
  }
}
