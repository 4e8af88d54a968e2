package io.docfed.model.expression;

import com.google.common.base.CharMatcher;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A query of PostgreSQL's text search with the configuration "simple". */
final class WordQuery implements CompiledPattern {
  private static final String IGNORED_OPERATORS = "!&|()<";

  /** PostgreSQL records no later position, and no more positions of one lexeme. */
  private static final int MAX_POSITION = 16_383;

  private static final int MAX_POSITION_COUNT = 255;
  private static final int BYTES_PER_LEXEME = 120;

  /** Lexemes that must, or must not, occur at consecutive positions. */
  private record Phrase(List<String> lexemes, boolean isNegated) {}

  /** A disjunction of conjunctions. An empty conjunction matches nothing. */
  private final List<List<Phrase>> alternatives = new ArrayList<>(List.of(new ArrayList<>()));

  private final Set<String> lexemes = new HashSet<>();
  private final String source;

  private long lexemeCount;

  /** The function is websearch_to_tsquery, plainto_tsquery or phraseto_tsquery. */
  WordQuery(String function, String source, WorkMeter meter) {
    this.source = source;

    switch (function) {
      case "plainto_tsquery" ->
          parseWords(source, meter).forEach(word -> addPhrase(List.of(word), false));
      case "phraseto_tsquery" -> addPhrase(parseWords(source, meter), false);
      default -> parseWebSearch(meter);
    }
  }

  boolean matches(String text, WorkMeter meter) {
    Map<String, Set<Integer>> positions = new HashMap<>();
    int[] position = {0};
    WordParser.parse(
        text,
        meter,
        lexeme -> {
          position[0] = Math.min(MAX_POSITION, position[0] + 1);
          if (lexemes.contains(lexeme)) {
            Set<Integer> known = positions.computeIfAbsent(lexeme, _ -> new HashSet<>());
            if (known.size() < MAX_POSITION_COUNT) {
              known.add(position[0]);
            }
          }
        });
    for (List<Phrase> phrases : alternatives) {
      boolean holds = !phrases.isEmpty();
      for (int i = 0; holds && i < phrases.size(); i++) {
        holds = occurs(phrases.get(i).lexemes(), positions, meter) != phrases.get(i).isNegated();
      }
      if (holds) {
        return true;
      }
    }
    return false;
  }

  boolean hasNegation() {
    return alternatives.stream().flatMap(List::stream).anyMatch(Phrase::isNegated);
  }

  /** Returns, for each alternative that can match, the parts that each of its matches has. */
  List<List<WordPart>> listWordParts() {
    return alternatives.stream()
        .filter(phrases -> !phrases.isEmpty())
        .map(
            phrases ->
                phrases.stream()
                    .filter(phrase -> !phrase.isNegated())
                    .flatMap(phrase -> phrase.lexemes().stream())
                    .flatMap(
                        lexeme ->
                            WordPart.split(lexeme, false, WordParser.endsWord(lexeme)).stream())
                    .toList())
        .toList();
  }

  @Override
  public long estimateBytes() {
    return SqlValues.estimateBytes(source) + BYTES_PER_LEXEME * lexemeCount;
  }

  private static boolean occurs(
      List<String> phrase, Map<String, Set<Integer>> positions, WorkMeter meter) {
    Set<Integer> starts = positions.getOrDefault(phrase.getFirst(), Set.of());
    meter.addWork(16L * (1 + starts.size()) * phrase.size());
    return phrase.size() == 1
        ? !starts.isEmpty()
        : starts.stream()
            .anyMatch(
                start ->
                    IntStream.range(1, phrase.size())
                        .allMatch(
                            i ->
                                positions
                                    .getOrDefault(phrase.get(i), Set.of())
                                    .contains(start + i)));
  }

  /** Terms are words or quoted phrases. A minus negates one, and "or" separates alternatives. */
  private void parseWebSearch(WorkMeter meter) {
    boolean followsTerm = false;
    boolean isNegated = false;
    for (int index = 0; index < source.length(); ) {
      char symbol = source.charAt(index);
      if (isSeparator(symbol)) {
        index++;
      } else if (followsTerm && isOrOperator(index)) {
        alternatives.add(new ArrayList<>());
        followsTerm = false;
        index += 2;
      } else if (symbol == '-') {
        isNegated = !isNegated;
        followsTerm = false;
        index++;
      } else {
        int end = findTermEnd(index);
        addPhrase(
            parseWords(source.substring(symbol == '"' ? index + 1 : index, end), meter), isNegated);
        followsTerm = true;
        isNegated = false;
        index = symbol == '"' ? end + 1 : end;
      }
    }
  }

  private int findTermEnd(int start) {
    boolean isQuoted = source.charAt(start) == '"';
    int end = start + 1;
    while (end < source.length()
        && source.charAt(end) != '"'
        && (isQuoted || !(isSeparator(source.charAt(end)) || source.charAt(end) == ':'))) {
      end++;
    }
    return end;
  }

  /** "or" is a word if it starts a longer one, or if nothing follows the character after it. */
  private boolean isOrOperator(int index) {
    if (!source.regionMatches(true, index, "or", 0, 2) || index + 2 == source.length()) {
      return false;
    }
    int next = source.codePointAt(index + 2);
    return next != '-'
        && next != '_'
        && !WordParser.isAlphanumeric(next)
        && CharMatcher.whitespace().negate().indexIn(source, index + 2 + Character.charCount(next))
            >= 0;
  }

  private static boolean isSeparator(char symbol) {
    return Character.isWhitespace(symbol) || IGNORED_OPERATORS.indexOf(symbol) >= 0;
  }

  private List<String> parseWords(String text, WorkMeter meter) {
    List<String> words = new ArrayList<>();
    WordParser.parse(
        text,
        meter,
        word -> {
          if (++lexemeCount > MAX_POSITION) {
            throw new DocfedException(
                ErrorCode.LIMIT_EXCEEDED, "a text search has more than " + MAX_POSITION + " words");
          }
          words.add(word);
        });
    return words;
  }

  private void addPhrase(List<String> words, boolean isNegated) {
    if (!words.isEmpty()) {
      alternatives.getLast().add(new Phrase(words, isNegated));
      lexemes.addAll(words);
    }
  }
}
