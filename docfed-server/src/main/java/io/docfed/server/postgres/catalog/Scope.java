package io.docfed.server.postgres.catalog;

import io.docfed.model.expression.SqlValues;
import io.docfed.server.postgres.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The names that one level of a query defines, linked to those of the enclosing level. */
final class Scope {
  final List<Binding> bindings = new ArrayList<>();
  final Map<String, Supplier<Relation>> commonTables = new HashMap<>();

  /** The second column of each pair that USING joins. Only a qualified name denotes it. */
  final Set<Slot> mergedSlots = new HashSet<>();

  private final @Nullable Scope parent;

  /** A column of a table in FROM. */
  record Slot(Binding binding, int index) {
    Column getColumn() {
      return binding.columns.get(index);
    }
  }

  Scope(@Nullable Scope parent) {
    this.parent = parent;
  }

  /** Lists the columns of this level's table with the alias, or of all its tables if it is null. */
  List<Slot> listSlots(@Nullable String alias) {
    return bindings.stream()
        .filter(binding -> alias == null || alias.equals(binding.alias))
        .flatMap(
            binding ->
                IntStream.range(0, binding.columns.size())
                    .mapToObj(index -> new Slot(binding, index)))
        .filter(slot -> alias != null || !mergedSlots.contains(slot))
        .toList();
  }

  /** Returns the column of the innermost level that has it, or null. */
  @Nullable Slot findSlot(@Nullable String alias, String name, Compilation compilation) {
    List<Slot> slots = listSlots(alias);
    compilation.countSteps(bindings.size() + slots.size());
    List<Slot> matches =
        slots.stream().filter(slot -> slot.getColumn().name().equals(name)).toList();
    if (matches.size() > 1) {
      throw Compilation.createInvalid("the column " + SqlValues.quote(name) + " is ambiguous");
    } else if (matches.isEmpty() && parent != null && (alias == null || slots.isEmpty())) {
      return parent.findSlot(alias, name, compilation);
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  @Nullable Relation findCommonTable(String name) {
    Supplier<Relation> table = commonTables.get(name);
    if (table != null) {
      return table.get();
    }
    return parent == null ? null : parent.findCommonTable(name);
  }
}
