package io.docfed.store.postgresql.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.docfed.model.change.RowKey;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ContinuityException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the messages of pgoutput's protocol version 1 into events. That version sends only whole,
 * committed transactions. Does no I/O.
 */
final class PgOutputDecoder {
  static final String BARRIER_PREFIX = "docfed";

  private static final int TRANSACTIONAL_FLAG = 1;
  private static final int KEY_COLUMN_FLAG = 1;

  /** A fragment's table, and the index of each mapped column among the columns of a message. */
  private record Binding(CapturedTable table, int[] tupleIndexes) {}

  /** The columns of a row. An unchanged TOAST value is not sent. */
  private record Tuple(@Nullable String[] texts, boolean[] isOmitted) {}

  private final List<CapturedTable> tables;
  private final Set<Long> knownTableIds;
  private final Map<Integer, List<Binding>> bindingsByTableId = new HashMap<>();
  private final Consumer<ChangeEvent> consumer;
  private final IntConsumer xidConsumer;
  private WalPosition position;

  /** Whether the next transaction must be that of the start position, which the log already has. */
  private boolean expectsRepetition;

  private boolean isRepetition;

  /** The xidConsumer receives the id of each transaction before its events. */
  PgOutputDecoder(
      PostgresChangeStream.Start start, Consumer<ChangeEvent> consumer, IntConsumer xidConsumer) {
    tables = start.tables();
    knownTableIds = start.tableIds();
    this.consumer = consumer;
    this.xidConsumer = xidConsumer;
    position = start.position();
    expectsRepetition = !position.isInitial();
  }

  void decodeMessage(ByteBuffer message) {
    char type = (char) message.get();
    switch (type) {
      case 'B' -> decodeBegin(message);
      case 'C' -> emitEvent(new ChangeEvent.Commit(position.encode()));
      case 'R' -> decodeRelation(message);
      case 'I', 'U', 'D' -> decodeRowChange(message);
      case 'T' -> decodeTruncate(message);
      case 'M' -> decodeLogicalMessage(message);
      case 'O', 'Y' -> {}
      default -> throw new IllegalStateException("unknown pgoutput message type " + type);
    }
  }

  private void emitEvent(ChangeEvent event) {
    if (!isRepetition) {
      consumer.accept(event);
    }
  }

  private void decodeBegin(ByteBuffer message) {
    long commitLsn = message.getLong();
    long commitMicros = message.getLong();
    WalPosition next = position.withTransaction(commitLsn, message.getInt(), commitMicros);
    if (expectsRepetition && !next.equals(position)) {
      throw new ContinuityException(
          "the database no longer has the last captured transaction, at %s, as after a restore or a failover"
              .formatted(position.getLsn().asString()));
    }
    isRepetition = expectsRepetition;
    expectsRepetition = false;
    position = next;
    xidConsumer.accept(next.xid());
  }

  private void decodeRelation(ByteBuffer message) {
    int tableId = message.getInt();
    String tableName = readString(message) + "." + readString(message);
    // The fingerprint cannot show a partition that was added and removed between two of its
    // readings.
    if (!knownTableIds.contains(Integer.toUnsignedLong(tableId))) {
      throw new ContinuityException(tableName + " was added as a partition, or to the publication");
    }
    message.get(); // The replica identity setting.
    List<String> names = new ArrayList<>();
    Set<String> identityNames = new HashSet<>();
    for (int remaining = message.getShort(); remaining > 0; remaining--) {
      boolean isIdentity = (message.get() & KEY_COLUMN_FLAG) != 0;
      names.add(readString(message));
      message.getLong(); // The type and its modifier.
      if (isIdentity) {
        identityNames.add(names.getLast());
      }
    }
    List<Binding> bindings = new ArrayList<>();
    for (CapturedTable table : tables) {
      if (table.getTableId() == Integer.toUnsignedLong(tableId)) {
        if (!names.containsAll(table.listColumnNames())
            || !identityNames.containsAll(table.listKeyNames())) {
          throw new ContinuityException(
              "a mapped column or the replica identity of " + tableName + " has changed");
        }
        bindings.add(
            new Binding(
                table, table.listColumnNames().stream().mapToInt(names::indexOf).toArray()));
      }
    }
    bindingsByTableId.put(tableId, bindings);
  }

  /** An update has an old tuple only if its replica identity is FULL or has changed. */
  private void decodeRowChange(ByteBuffer message) {
    List<Binding> bindings = bindingsByTableId.getOrDefault(message.getInt(), List.of());
    Tuple oldTuple = null;
    Tuple newTuple = null;
    while (message.hasRemaining()) {
      if (message.get() == 'N') {
        newTuple = readTuple(message, bindings);
      } else {
        oldTuple = readTuple(message, bindings);
      }
    }
    for (Binding binding : bindings) {
      RowKey oldKey = oldTuple == null ? null : decodeKey(binding, selectTexts(binding, oldTuple));
      if (newTuple == null) {
        emitEvent(new ChangeEvent.Delete(requireNonNull(oldKey)));
      } else {
        emitUpsert(binding, oldKey, oldTuple, newTuple);
      }
    }
  }

  private void emitUpsert(
      Binding binding, @Nullable RowKey oldKey, @Nullable Tuple oldTuple, Tuple newTuple) {
    @Nullable String[] texts = selectTexts(binding, newTuple);
    Set<Integer> omittedIndexes = new HashSet<>(0);
    for (int index = 0; index < texts.length; index++) {
      int tupleIndex = binding.tupleIndexes()[index];
      if (newTuple.isOmitted()[tupleIndex]) {
        // A TOAST value is never NULL, so NULL means that the old tuple lacks the column too.
        texts[index] = oldTuple == null ? null : oldTuple.texts()[tupleIndex];
        if (texts[index] == null) {
          omittedIndexes.add(index);
        }
      }
    }
    RowKey key = decodeKey(binding, texts);
    if (oldKey != null && !oldKey.equals(key)) {
      emitEvent(new ChangeEvent.Delete(oldKey));
      emitEvent(new ChangeEvent.Delete(key));
    }
    emitEvent(
        new ChangeEvent.Upsert(
            key, binding.table().getMapper().decodeRow(key, texts, omittedIndexes)));
  }

  private static RowKey decodeKey(Binding binding, @Nullable String[] texts) {
    CapturedTable table = binding.table();
    if (texts[0] == null || texts[table.getKeyCount() - 1] == null) {
      throw new ContinuityException(
          "a change of " + table.getQualifiedName() + " lacks a key column");
    }
    return table.getMapper().decodeKey(texts);
  }

  private static @Nullable String[] selectTexts(Binding binding, Tuple tuple) {
    @Nullable String[] texts = new String[binding.tupleIndexes().length];
    for (int index = 0; index < texts.length; index++) {
      texts[index] = tuple.texts()[binding.tupleIndexes()[index]];
    }
    return texts;
  }

  /** Skips the unmapped columns. */
  private static Tuple readTuple(ByteBuffer message, List<Binding> bindings) {
    int columnCount = message.getShort();
    Tuple tuple = new Tuple(new String[columnCount], new boolean[columnCount]);
    for (int index = 0; index < columnCount; index++) {
      byte kind = message.get();
      tuple.isOmitted()[index] = kind == 'u';
      int length = kind == 't' ? message.getInt() : 0;
      if (kind == 't' && isMapped(index, bindings)) {
        tuple.texts()[index] = readText(message, length);
      } else {
        message.position(message.position() + length);
      }
    }
    return tuple;
  }

  private static boolean isMapped(int tupleIndex, List<Binding> bindings) {
    for (Binding binding : bindings) {
      if (Ints.contains(binding.tupleIndexes(), tupleIndex)) {
        return true;
      }
    }
    return false;
  }

  private void decodeTruncate(ByteBuffer message) {
    int tableCount = message.getInt();
    message.get(); // CASCADE and RESTART IDENTITY.
    for (int i = 0; i < tableCount; i++) {
      for (Binding binding : bindingsByTableId.getOrDefault(message.getInt(), List.of())) {
        emitEvent(new ChangeEvent.Truncate(binding.table().getFragmentIndex()));
      }
    }
  }

  private void decodeLogicalMessage(ByteBuffer message) {
    boolean isTransactional = (message.get() & TRANSACTIONAL_FLAG) != 0;
    message.getLong(); // The LSN.
    if (isTransactional && readString(message).equals(BARRIER_PREFIX)) {
      emitEvent(new ChangeEvent.Barrier(readText(message, message.getInt())));
    }
  }

  private static String readString(ByteBuffer message) {
    int length = 0;
    while (message.get(message.position() + length) != 0) {
      length++;
    }
    String text = readText(message, length);
    message.get();
    return text;
  }

  private static String readText(ByteBuffer message, int length) {
    int start = message.position();
    message.position(start + length);
    return new String(message.array(), message.arrayOffset() + start, length, UTF_8);
  }
}
