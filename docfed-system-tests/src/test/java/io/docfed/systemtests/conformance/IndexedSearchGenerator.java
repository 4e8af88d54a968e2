package io.docfed.systemtests.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.expression.SqlValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates texts that repeat or have a unique end, and searches for parts of them. */
final class IndexedSearchGenerator {
  private static final List<String> WORDS =
      List.of(
          "steel",
          "Steel",
          "stainless",
          "tube",
          "tubes",
          "pump",
          "valve",
          "oil",
          "Müller",
          "ÉCLAIR",
          "жук",
          "a",
          "of",
          "foo-bar",
          "1.5kg",
          "12e5x",
          "ex.org",
          "50%",
          "b_c",
          "O'Neil",
          "<b",
          "x>",
          "😀",
          "Nordic",
          "Trading");
  private static final List<String> OTHER_FILTERS =
      List.of(
          "d.carrier = 'C1'",
          "d.port = 'P03' AND d.declared_value > 5",
          "d.dossier_id BETWEEN 300 AND 2000",
          "EXISTS (SELECT 1 FROM inspections i WHERE i.dossier_id = d.dossier_id AND result = 'FAILED' AND lab_code = 'L1')",
          "NOT EXISTS (SELECT 1 FROM payments p WHERE p.dossier_id = d.dossier_id AND p.status = 'PAID')",
          "EXISTS (SELECT 1 FROM payments p WHERE p.dossier_id = d.dossier_id AND p.status = 'UNPAID' AND amount > 10000)");

  /** A field, the documents' values of it, and a further condition on the same row. */
  private record TextField(String table, String name, String rowFilter, List<String> values) {}

  private final List<TextField> fields =
      List.of(
          new TextField("line_items", "description", "hs_code LIKE '85%'", new ArrayList<>()),
          new TextField("parties", "name", "role = 'BROKER'", new ArrayList<>()),
          new TextField("inspections", "findings", "result = 'FAILED'", new ArrayList<>()),
          new TextField("dossiers", "mrn", "transport_mode = 'SEA'", new ArrayList<>()));
  private Random random = new Random(0);

  /** Replaces the documents' texts. Names repeat, and most other values are unique. */
  void replaceTexts(List<ObjectNode> documents) {
    List<String> names = Stream.generate(this::generatePhrase).limit(150).toList();
    for (ObjectNode document : documents) {
      for (TextField field : fields) {
        for (JsonNode row :
            document.has(field.table())
                ? document.get(field.table())
                : List.<JsonNode>of(document)) {
          if (!row.get(field.name()).isNull()) {
            String text = field.name().equals("name") ? pick(names) : generateText();
            ((ObjectNode) row).put(field.name(), text);
            field.values().add(text);
          }
        }
      }
    }
  }

  String generateText() {
    return switch (random.nextInt(8)) {
      case 0 -> generatePhrase();
      case 1 -> generateCode();
      case 2 -> generateCode() + " " + generatePhrase() + pick(List.of("", " ", ","));
      default -> generatePhrase() + " " + generateCode();
    };
  }

  GeneratedStatement generate(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    String filter =
        switch (random.nextInt(6)) {
          case 0 -> generateDocumentFilter() + " OR " + generateDocumentFilter();
          case 1 -> generateDocumentFilter() + " AND " + generateDocumentFilter();
          case 2 -> generateDocumentFilter();
          default -> generateDocumentFilter() + " AND " + pick(OTHER_FILTERS);
        };
    return GeneratedStatement.of(
        pick(List.of(
                "SELECT dossier_id FROM dossiers d WHERE %s ORDER BY dossier_id DESC LIMIT 50",
                "SELECT dossier_id FROM dossiers d WHERE %s ORDER BY dossier_id",
                "SELECT dossier_id FROM dossiers d WHERE %s ORDER BY declared_value DESC, dossier_id DESC LIMIT 20",
                "SELECT port, count(*) FROM dossiers d WHERE %s GROUP BY 1 ORDER BY 1",
                "SELECT dossier_id, line_number FROM dossiers d JOIN line_items l USING (dossier_id) WHERE %2$s ORDER BY 1, 2 LIMIT 200",
                "SELECT count(*), sum(duty) FROM line_items WHERE %2$s"))
            .formatted(filter, generatePredicate(fields.getFirst())));
  }

  private String generateDocumentFilter() {
    TextField field = pick(fields);
    String predicate =
        generatePredicate(field)
            + switch (random.nextInt(8)) {
              case 0 -> " AND " + generatePredicate(field);
              case 1 -> " OR " + generatePredicate(field);
              case 2 -> " AND " + field.rowFilter();
              default -> "";
            };
    return (random.nextInt(10) == 0 ? "NOT " : "")
        + (field.table().equals("dossiers")
            ? "(" + predicate + ")"
            : "EXISTS (SELECT 1 FROM %s t WHERE t.dossier_id = d.dossier_id AND (%s))"
                .formatted(field.table(), predicate));
  }

  private String generatePredicate(TextField field) {
    String text = pick(field.values());
    String column = field.name();
    return switch (random.nextInt(9)) {
      case 0 -> column + " LIKE " + SqlValues.formatLiteral(generateLikePattern(text));
      case 1, 2 ->
          pick(List.of(column + " ILIKE ", column + " ILIKE ", "lower(" + column + ") LIKE "))
              + SqlValues.formatLiteral(changeCase(generateLikePattern(text)));
      case 3 -> column + " % " + SqlValues.formatLiteral(misspell(text));
      case 4 ->
          "similarity(%s, %s) %s"
              .formatted(
                  SqlValues.formatLiteral(misspell(text)),
                  column,
                  pick(
                      List.of("> 0.5", ">= 0.5", ">= 0.2", "> 0", "> 0.6::real", ">= 1", "< 0.1")));
      default ->
          "to_tsvector('simple', %s) @@ %s_tsquery('simple', %s)"
              .formatted(
                  column,
                  pick(List.of("websearch_to", "websearch_to", "plainto", "phraseto")),
                  SqlValues.formatLiteral(generateWordQuery(text)));
    };
  }

  private String generateLikePattern(String text) {
    int[] symbols = text.codePoints().toArray();
    int start = random.nextInt(3) == 0 ? 0 : random.nextInt(symbols.length);
    int end = Math.min(symbols.length, start + 1 + random.nextInt(14));
    StringBuilder pattern = new StringBuilder(start == 0 && random.nextBoolean() ? "" : "%");
    for (int i = start; i < end; i++) {
      if (random.nextInt(12) == 0) {
        pattern.append(pick(List.of("_", "%")));
      } else {
        pattern.append("%_".indexOf(symbols[i]) >= 0 ? "\\" : "").appendCodePoint(symbols[i]);
      }
    }
    return pattern + (end == symbols.length && random.nextBoolean() ? "" : "%");
  }

  private String generateWordQuery(String text) {
    List<String> words = List.of(text.strip().split(pick(List.of(" ", " ", "[ .5-]")), -1));
    int start = random.nextInt(words.size());
    String run = String.join(" ", words.subList(start, random.nextInt(start, words.size()) + 1));
    return changeCase(
        pick(List.of("%s", "%s", "%s", "\"%s\"", "%s -%s", "%s or %s", "%2$s %1$s", "-%s"))
            .formatted(run, pick(WORDS)));
  }

  private String misspell(String text) {
    return text.codePoints()
        .mapToObj(
            symbol -> random.nextInt(10) == 0 ? pick(List.of("", "e")) : Character.toString(symbol))
        .collect(Collectors.joining());
  }

  private String changeCase(String text) {
    return pick(List.of(text, text.toLowerCase(Locale.ROOT), text.toUpperCase(Locale.ROOT)));
  }

  private String generatePhrase() {
    return Stream.generate(() -> pick(WORDS))
        .limit(1 + random.nextInt(3))
        .collect(Collectors.joining(" "));
  }

  private String generateCode() {
    return changeCase(Integer.toString(random.nextInt(1 << 24), Character.MAX_RADIX));
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
