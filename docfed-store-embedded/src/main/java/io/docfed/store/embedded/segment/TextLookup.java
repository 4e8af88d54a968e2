package io.docfed.store.embedded.segment;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The candidate rows of one pattern in a {@link TextIndex}: all rows of the entries that may match
 * by themselves, and the rows whose tail supplies what their entry lacks. Rows are listed in
 * growing windows, so a page reads only the start of each list. Costs are in postings read. For one
 * thread.
 */
final class TextLookup {
  private static final int TERM_BITS = 8;
  private static final int MIN_WINDOW_ROW_COUNT = 1 << 10;
  private static final int MAX_WINDOW_ROW_COUNT = 1 << (Integer.SIZE - 1 - TERM_BITS);
  private static final int MAX_WINDOW_POSTING_COUNT = 1 << 15;
  private static final int MAX_TESTED_ENTRY_COUNT = 512;
  private static final double LIST_COST = 60;
  private static final double SORTED_POSTING_COST = 6;
  private static final double CODE_SCAN_COST = 0.6;
  private static final double CANDIDATE_TEST_COST = 8;

  /** The assumed share of a term's shortest list that its other lists and terms leave. */
  private static final double TAIL_MATCH_FRACTION = 0.1;

  private record TailTerm(TrigramLists lists, int term, int[] buckets) {}

  private final TextIndex index;
  private final TextTerms terms;
  private final BitField codes;
  private final int[] entryScores;
  private final BitSet candidateEntries = new BitSet();
  private final List<TailTerm> tailTerms = new ArrayList<>();
  private final IntArrayList termMatches = new IntArrayList();
  private int bestEntryScore;
  private int candidateEntryCount;
  private long entryRowCount;
  private long tailPostingCount;

  TextLookup(TextIndex index, TextTerms terms) {
    this.index = index;
    this.terms = terms;
    codes = index.column().getEntryCodes();
    int entryCount = index.column().getEntries().size();
    entryScores = new int[entryCount + 1];
    IntArrayList scoredEntries = new IntArrayList();
    TrigramLists tails = index.tailTrigrams();
    for (int term = 0; term < terms.terms().size(); term++) {
      long[] trigrams = terms.terms().get(term);
      if (trigrams.length == 0) {
        continue;
      }
      TrigramLists entries = index.entryTrigrams();
      entries.intersect(entries.findBuckets(trigrams), 0, entryCount, termMatches);
      int weight = terms.getWeight(term);
      for (int i = 0; i < termMatches.size(); i++) {
        int code = termMatches.getInt(i);
        if (entryScores[code] == 0) {
          scoredEntries.add(code);
        }
        entryScores[code] += weight;
      }
      if (tails != null) {
        int[] buckets = tails.findBuckets(trigrams);
        tailTerms.add(new TailTerm(tails, term, buckets));
        tailPostingCount += tails.getSize(buckets[0]);
      }
    }
    for (int i = 0; i < scoredEntries.size(); i++) {
      addScoredEntry(scoredEntries.getInt(i));
    }
  }

  private void addScoredEntry(int code) {
    int score = entryScores[code];
    bestEntryScore = terms.getUpperBound(bestEntryScore, score);
    if (terms.mayMatch(score, 0, 0) && mayMatch(code, 0)) {
      candidateEntries.set(code);
      candidateEntryCount++;
      entryRowCount += index.entryRows().getSize(code);
    }
  }

  private boolean mayMatch(int code, int tailScore) {
    return terms.mayMatch(entryScores[code], tailScore, index.trigramCounts().getInt(code));
  }

  /** Removes the candidate entries that fail the test, unless there are too many to test. */
  void retainEntries(IntPredicate test) {
    if (candidateEntryCount > MAX_TESTED_ENTRY_COUNT) {
      return;
    }
    for (int code : candidateEntries.stream().toArray()) {
      if (!test.test(code)) {
        candidateEntries.clear(code);
        candidateEntryCount--;
        entryRowCount -= index.entryRows().getSize(code);
      }
    }
  }

  /** Returns false only if no row with the entry matches, except by its tail. */
  boolean isCandidateEntry(int code) {
    return candidateEntries.get(code);
  }

  /** Returns a superset of the pattern's parts that the entry has. */
  int getPartMask(int code) {
    return terms.getPartMask(entryScores[code]);
  }

  /** Estimates the matches in the whole table. */
  double estimateMatchCount() {
    return Math.min(index.rowCount(), entryRowCount + TAIL_MATCH_FRACTION * tailPostingCount);
  }

  /** Estimates the cost of {@link #scan} over rowCount rows, with the test of its candidates. */
  double estimateCost(double rowCount) {
    return Math.min(estimateEntryListCost(rowCount), rowCount * CODE_SCAN_COST)
        + tailTerms.size() * LIST_COST
        + (tailPostingCount * SORTED_POSTING_COST + estimateMatchCount() * CANDIDATE_TEST_COST)
            * rowCount
            / index.rowCount();
  }

  private double estimateEntryListCost(double rowCount) {
    return candidateEntryCount * LIST_COST
        + SORTED_POSTING_COST * entryRowCount * rowCount / index.rowCount();
  }

  /** Passes on the candidates in from..to. Returns false if the sink stopped the scan. */
  boolean scan(int from, int to, boolean descending, BatchSink sink) {
    IntArrayList rows = new IntArrayList();
    int[] batch = new int[BatchSink.BATCH_SIZE];
    double rowsPerPosting = index.rowCount() / (1.0 + entryRowCount + tailPostingCount);
    int postingCount = 2 * BatchSink.BATCH_SIZE;
    for (int doneCount = 0; doneCount < to - from; ) {
      int windowSize =
          Math.min(
              to - from - doneCount,
              Math.clamp(
                  (long) (postingCount * rowsPerPosting),
                  MIN_WINDOW_ROW_COUNT,
                  MAX_WINDOW_ROW_COUNT));
      int start = descending ? to - doneCount - windowSize : from + doneCount;
      listCandidates(start, start + windowSize, rows);
      // The sink also gets an empty window, because it checks the deadline.
      for (int first = 0; first == 0 || first < rows.size(); first += batch.length) {
        int count = Math.min(batch.length, rows.size() - first);
        for (int i = 0; i < count; i++) {
          batch[i] = rows.getInt(descending ? rows.size() - 1 - first - i : first + i);
        }
        if (!sink.accept(batch, count)) {
          return false;
        }
      }
      doneCount += windowSize;
      postingCount = Math.min(4 * postingCount, MAX_WINDOW_POSTING_COUNT);
    }
    return true;
  }

  /** Sets rows to the candidates in from..to, ascending. */
  private void listCandidates(int from, int to, IntArrayList rows) {
    rows.clear();
    boolean readsLists = estimateEntryListCost(to - from) < (to - from) * CODE_SCAN_COST;
    if (readsLists) {
      candidateEntries.stream()
          .forEach(code -> index.entryRows().appendRange(code, from, to, rows));
    } else {
      scanCodes(from, to, rows);
    }
    int sortedCount = readsLists && candidateEntryCount > 1 ? 0 : rows.size();
    addTailCandidates(from, to, rows);
    if (sortedCount < rows.size()) {
      IntArrays.radixSort(rows.elements(), 0, rows.size());
    }
  }

  private void scanCodes(int from, int to, IntArrayList rows) {
    long[] values = new long[MIN_WINDOW_ROW_COUNT];
    for (int start = from; start < to; start += values.length) {
      int count = Math.min(values.length, to - start);
      codes.readCodes(start, count, 0, values);
      for (int i = 0; i < count; i++) {
        if (candidateEntries.get((int) values[i])) {
          rows.add(start + i);
        }
      }
    }
  }

  /** Omits the rows of the candidate entries. */
  private void addTailCandidates(int from, int to, IntArrayList rows) {
    IntArrayList postings = new IntArrayList();
    for (TailTerm tail : tailTerms) {
      tail.lists().intersect(tail.buckets(), from, to, termMatches);
      for (int i = 0; i < termMatches.size(); i++) {
        postings.add((termMatches.getInt(i) - from) << TERM_BITS | tail.term());
      }
    }
    if (tailTerms.size() > 1) {
      IntArrays.radixSort(postings.elements(), 0, postings.size());
    }
    for (int i = 0; i < postings.size(); ) {
      int offset = postings.getInt(i) >> TERM_BITS;
      int score = 0;
      for (; i < postings.size() && postings.getInt(i) >> TERM_BITS == offset; i++) {
        score += terms.getWeight(postings.getInt(i) & ((1 << TERM_BITS) - 1));
      }
      if (terms.mayMatch(bestEntryScore, score, 0)) {
        int code = (int) codes.get(from + offset);
        if (!candidateEntries.get(code) && mayMatch(code, score)) {
          rows.add(from + offset);
        }
      }
    }
  }
}
