package io.docfed.mediator.load;

import com.google.common.base.Splitter;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Decides which fragment a CSV file holds: by its columns, and then by its name. */
final class CsvFragments {
  private CsvFragments() {}

  /** Throws if several fragments fit equally well. The result may still lack a column. */
  static Fragment findFragment(
      Path file, Location headerLocation, Schema schema, List<String> columnNames) {
    String fileName = file.getFileName().toString().toLowerCase(Locale.ROOT);
    for (Fragment fragment : schema.fragments()) {
      if (!fragment.isHeader()
          && fileName.startsWith(fragment.name() + ".")
          && columnNames.contains(fragment.getKeyField().name())) {
        return fragment;
      }
    }
    ToLongFunction<Fragment> countColumns =
        fragment -> columnNames.stream().filter(name -> fragment.findField(name) != null).count();
    long maxColumnCount = schema.fragments().stream().mapToLong(countColumns).max().orElseThrow();
    List<Fragment> closest =
        filter(
            schema.fragments(), fragment -> countColumns.applyAsLong(fragment) == maxColumnCount);
    List<Fragment> named = filter(closest, fragment -> containsWords(fileName, fragment));
    List<Fragment> mostSpecific =
        filter(
            named,
            fragment -> named.stream().allMatch(other -> containsWords(fragment.name(), other)));
    List<Fragment> complete =
        filter(
            closest,
            fragment ->
                fragment.getDeclaredFields().stream()
                    .allMatch(field -> field.nullable() || columnNames.contains(field.name())));
    if (mostSpecific.size() == 1) {
      return mostSpecific.getFirst();
    }
    if (complete.size() > 1) {
      throw headerLocation.createError(
          "the columns fit each of %s; name the file after its collection, such as %s.csv"
              .formatted(complete, complete.getLast().name()));
    }
    return (complete.isEmpty() ? closest : complete).getFirst();
  }

  private static boolean containsWords(String text, Fragment fragment) {
    return Splitter.on('_').splitToStream(fragment.name()).allMatch(text::contains);
  }

  private static List<Fragment> filter(List<Fragment> fragments, Predicate<Fragment> predicate) {
    return fragments.stream().filter(predicate).toList();
  }
}
