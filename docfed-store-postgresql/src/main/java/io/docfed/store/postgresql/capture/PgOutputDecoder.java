package io.docfed.store.postgresql.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.StreamEntry;
import io.docfed.source.capture.StreamEntry.ItemChange.Kind;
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
  private record Binding(CapturedTable table, int[] tupleIndexes, @Nullable JoinedTable join) {
    /** Returns whether the columns are those of {@link JoinedTable#listLinkNames}. */
    boolean isLink() {
      return join != null && table.equals(join.header());
    }
  }

  /** The columns of a row. An unchanged TOAST value is not sent. */
  private record Tuple(@Nullable String[] texts, boolean[] isOmitted) {}

  private final List<CapturedTable> tables;
  private final List<JoinedTable> joinedTables;
  private final Set<Long> knownTableIds;
  private final Map<Integer, List<Binding>> bindingsByTableId = new HashMap<>();
  private final Consumer<StreamEntry> consumer;
  private final IntConsumer xidConsumer;
  private WalPosition position;

  /** Whether the next transaction must be that of the start position, which the log already has. */
  private boolean expectsRepetition;

  private boolean isRepetition;

  /** The xidConsumer receives the id of each transaction before its events. */
  PgOutputDecoder(
      PostgresChangeStream.Start start,
      List<JoinedTable> joinedTables,
      Consumer<StreamEntry> consumer,
      IntConsumer xidConsumer) {
    tables = start.tables();
    this.joinedTables = joinedTables;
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
      case 'I' -> decodeRowChange(Kind.INSERT, message);
      case 'U' -> decodeRowChange(Kind.UPDATE, message);
      case 'D' -> decodeRowChange(Kind.DELETE, message);
      case 'T' -> decodeTruncate(message);
      case 'M' -> decodeLogicalMessage(message);
      case 'O', 'Y' -> {}
      default -> throw new IllegalStateException("unknown pgoutput message type " + type);
    }
  }

  private void emitEvent(ChangeEvent event) {
    emitEntry(new StreamEntry.Event(event));
  }

  private void emitEntry(StreamEntry entry) {
    if (!isRepetition) {
      consumer.accept(entry);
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
        JoinedTable ownJoin = null;
        for (JoinedTable join : joinedTables) {
          if (join.items().equals(table)) {
            ownJoin = join;
          } else if (join.header().equals(table)) {
            if (!identityNames.containsAll(join.listLinkNames())) {
              throw new ContinuityException(
                  "the replica identity of " + tableName + " has changed");
            }
            bindings.add(new Binding(table, findIndexes(names, join.listLinkNames()), join));
          }
        }
        bindings.add(new Binding(table, findIndexes(names, table.listColumnNames()), ownJoin));
      }
    }
    bindingsByTableId.put(tableId, bindings);
  }

  private static int[] findIndexes(List<String> names, List<String> selectedNames) {
    return selectedNames.stream().mapToInt(names::indexOf).toArray();
  }

  /** An update has an old tuple only if its replica identity is FULL or has changed. */
  private void decodeRowChange(Kind kind, ByteBuffer message) {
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
      @Nullable String @Nullable [] before =
          oldTuple == null ? null : selectTexts(binding, oldTuple);
      Set<Integer> omittedIndexes = new HashSet<>(0);
      @Nullable String @Nullable [] after =
          newTuple == null ? null : selectNewTexts(binding, before, newTuple, omittedIndexes);
      boolean changesKey =
          before != null
              && (after == null || !listKeys(binding, before).equals(listKeys(binding, after)));
      if (binding.isLink()) {
        if (changesKey || kind == Kind.INSERT) {
          emitEntry(
              new StreamEntry.LinkChange(
                  requireNonNull(binding.join()), toLink(binding, before), toLink(binding, after)));
        }
        continue;
      }
      if (changesKey) {
        emitChange(binding, Kind.DELETE, requireNonNull(before), Set.of());
      }
      if (after != null) {
        emitChange(binding, changesKey ? Kind.KEY_UPDATE : kind, after, omittedIndexes);
      }
    }
  }

  private void emitChange(
      Binding binding, Kind kind, @Nullable String[] texts, Set<Integer> omittedIndexes) {
    var _ = listKeys(binding, texts);
    if (binding.join() == null) {
      binding.table().convertChange(kind, texts, omittedIndexes).forEach(this::emitEvent);
    } else {
      emitEntry(new StreamEntry.ItemChange(binding.join(), kind, texts, omittedIndexes));
    }
  }

  /** Adds the indexes of the columns that neither tuple has to omittedIndexes. */
  private static @Nullable String[] selectNewTexts(
      Binding binding,
      @Nullable String @Nullable [] before,
      Tuple newTuple,
      Set<Integer> omittedIndexes) {
    @Nullable String[] texts = selectTexts(binding, newTuple);
    for (int index = 0; index < texts.length; index++) {
      if (newTuple.isOmitted()[binding.tupleIndexes()[index]]) {
        // A TOAST value is never NULL, so NULL means that the old tuple lacks the column too.
        texts[index] = before == null ? null : before[index];
        if (texts[index] == null) {
          omittedIndexes.add(index);
        }
      }
    }
    return texts;
  }

  private static StreamEntry.@Nullable Link toLink(
      Binding binding, @Nullable String @Nullable [] texts) {
    if (texts == null) {
      return null;
    }
    List<String> keys = listKeys(binding, texts);
    return new StreamEntry.Link(keys.getFirst(), keys.getLast());
  }

  /** Returns the first and the last key column, or throws if the change lacks one. */
  private static List<String> listKeys(Binding binding, @Nullable String[] texts) {
    String first = texts[0];
    String last = texts[binding.isLink() ? 1 : binding.table().getKeyCount() - 1];
    if (first == null || last == null) {
      throw new ContinuityException(
          "a change of " + binding.table().getQualifiedName() + " lacks a key column");
    }
    return List.of(first, last);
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
