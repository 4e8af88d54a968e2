package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds a {@link NumberColumn}, and finds the bounds of its sums by document. */
final class NumberColumnBuilder implements ColumnBuilder {
  private final Field field;
  private final StoreSchema schema;
  private final BoundsBuilder bounds = new BoundsBuilder();
  private final BoundsBuilder sumBounds = new BoundsBuilder();
  private final OrderSample order = new OrderSample();
  private boolean hasNulls;
  private boolean sumOverflows;
  private long documentSum;
  private @Nullable NumberColumn column;

  NumberColumnBuilder(Field field, StoreSchema schema) {
    this.field = field;
    this.schema = schema;
  }

  @Override
  public void analyze(ByteReader input) {
    if (field.nullable() && !input.readBoolean()) {
      hasNulls = true;
      return;
    }
    long value = input.readSignedVarLong();
    bounds.add(value);
    order.add(value);
    long sum = documentSum + value;
    sumOverflows |= ((documentSum ^ sum) & (value ^ sum)) < 0;
    documentSum = sum;
  }

  void endDocument() {
    sumBounds.add(documentSum);
    documentSum = 0;
  }

  /** Returns null if no sum is configured, or if one long for each document cannot express it. */
  SegmentLayout.@Nullable Sum getSumLayout() {
    return schema.needsStoredSum(field) && !hasNulls && !sumOverflows
        ? new SegmentLayout.Sum(field.index(), sumBounds.build())
        : null;
  }

  @Override
  public SegmentLayout.ColumnLayout getLayout() {
    return new SegmentLayout.Numbers(
        field.index(), hasNulls, bounds.build(), schema.needsZoneMap(field));
  }

  boolean isClustered() {
    return order.isClustered();
  }

  @Override
  public void beginWrite(StoredColumn target) {
    column = (NumberColumn) target;
  }

  @Override
  public void write(int row, ByteReader input) {
    NumberColumn target = Objects.requireNonNull(column);
    if (field.nullable() && !input.readBoolean()) {
      target.setNull(row);
    } else {
      target.set(row, input.readSignedVarLong());
    }
  }
}
