package io.docfed.planner.cost;

import io.docfed.model.subquery.SourceCosts;
import io.docfed.model.subquery.Subquery;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The expected result size and cost of one operand of a search. An operand <i>filters</i> candidate
 * ids, and may also be able to <i>list</i> its matches without any. Costs are in the unit of {@link
 * Costs}.
 */
public sealed interface Estimate {
  /** Returns the fraction of candidates that pass. */
  double selectivity();

  double getFilterCost(Candidates candidates);

  /** Returns the cost of one subquery to each shard that the operand may call. */
  double getRoundCost();

  default boolean canList() {
    return false;
  }

  /** Returns the cost of listing the matches among documentCount documents. */
  default double getListCost(double documentCount) {
    return Double.POSITIVE_INFINITY;
  }

  /** Returns the fraction of all documents that match. It ignores the other operands. */
  default double getMatchDensity() {
    return selectivity();
  }

  /** Returns the fraction of all documents that a listing reads, before any recheck. */
  default double getListDensity() {
    return getMatchDensity();
  }

  /** Returns whether a match reveals the partition that holds its header. */
  default boolean locatesDocuments() {
    return false;
  }

  /**
   * The shards that answer one subquery.
   *
   * @param partitionCount how many sources an id is sent to unless it is located
   * @param isPartitioned whether each document is at one of the sources only
   */
  record Shards(
      int shardCount,
      int partitionCount,
      boolean isPartitioned,
      int maxBoundIds,
      SourceCosts costs) {
    double getBindCost(Candidates candidates) {
      double idCount =
          candidates.candidateCount()
              * (isPartitioned && candidates.located() ? 1 : partitionCount);
      double callCount = Math.max(Math.min(shardCount, idCount), idCount / maxBoundIds);
      return costs.estimateNanos(callCount, idCount, 0);
    }

    double getListCost(double idCount) {
      return costs.estimateNanos(Math.max(shardCount, idCount / Subquery.MAX_IDS), 0, idCount);
    }
  }

  /**
   * One subquery to each of some shards.
   *
   * @param density the fraction of all documents that the sources' own filters match
   * @param recheckRate the fraction of those that pass the filters that no source accepts
   * @param recheckCost for each document, or 0 if the sources accept every filter
   */
  record Lookup(
      double selectivity,
      double density,
      double recheckRate,
      double recheckCost,
      boolean canList,
      Shards shards)
      implements Estimate {
    /** Returns whether fetching the sources' own ids in the range costs less than a bind join. */
    public boolean prefersListing(Candidates candidates) {
      return getOwnIdsCost(candidates) < shards.getBindCost(candidates);
    }

    double getOwnIdsCost(Candidates candidates) {
      return canList
          ? shards.getListCost(density * candidates.documentCount())
          : Double.POSITIVE_INFINITY;
    }

    @Override
    public double getFilterCost(Candidates candidates) {
      return Math.min(getOwnIdsCost(candidates), shards.getBindCost(candidates))
          + getRecheckCost(candidates.candidateCount() * density);
    }

    @Override
    public double getListCost(double documentCount) {
      double idCount = density * documentCount;
      return canList
          ? shards.getListCost(idCount) + getRecheckCost(idCount)
          : Double.POSITIVE_INFINITY;
    }

    private double getRecheckCost(double idCount) {
      return recheckCost == 0
          ? 0
          : idCount * recheckCost + shards.getBindCost(new Candidates(idCount, idCount, true));
    }

    @Override
    public double getRoundCost() {
      return shards.getListCost(0) * (recheckCost == 0 ? 1 : 2);
    }

    @Override
    public double getMatchDensity() {
      return density * recheckRate;
    }

    @Override
    public double getListDensity() {
      return density;
    }

    @Override
    public boolean locatesDocuments() {
      return shards.isPartitioned();
    }

    /** Returns the estimate within a fraction of the documents that holds all the matches. */
    public Lookup restrictTo(double fraction) {
      return new Lookup(
          Math.min(1, selectivity / fraction),
          Math.min(1, density / fraction),
          recheckRate,
          recheckCost,
          canList,
          shards);
    }
  }

  /** An anti-semijoin. */
  record Complement(Lookup lookup) implements Estimate {
    @Override
    public double selectivity() {
      return Math.max(0.01, 1 - lookup.selectivity());
    }

    @Override
    public double getFilterCost(Candidates candidates) {
      return lookup.getFilterCost(candidates);
    }

    @Override
    public double getRoundCost() {
      return lookup.getRoundCost();
    }
  }

  /** A listing of all documents, which costs nothing unless it drives. */
  record FullScan(Lookup documents) implements Estimate {
    @Override
    public double selectivity() {
      return 1;
    }

    @Override
    public double getFilterCost(Candidates candidates) {
      return 0;
    }

    @Override
    public double getRoundCost() {
      return documents.getRoundCost();
    }

    @Override
    public boolean canList() {
      return documents.canList();
    }

    @Override
    public double getListCost(double documentCount) {
      return documents.getListCost(documentCount);
    }

    @Override
    public double getMatchDensity() {
      return documents.getMatchDensity();
    }
  }

  /** A test of the id alone. */
  record Identity(double selectivity, boolean canList) implements Estimate {
    @Override
    public double getFilterCost(Candidates candidates) {
      return 0;
    }

    @Override
    public double getListCost(double documentCount) {
      return canList ? 0 : Double.POSITIVE_INFINITY;
    }

    @Override
    public double getRoundCost() {
      return 0;
    }
  }

  /** An expression that the mediator evaluates, on what it fetches from each of the inputs. */
  record Evaluation(double selectivity, double documentCost, List<Shards> inputs)
      implements Estimate {
    @Override
    public double getFilterCost(Candidates candidates) {
      return candidates.candidateCount() * documentCost
          + sum(inputs, shards -> shards.getBindCost(candidates));
    }

    @Override
    public double getRoundCost() {
      return sum(inputs, shards -> shards.getListCost(0));
    }
  }

  /** A filter that runs after all operands that are not barriers, whatever it costs. */
  record Barrier(Estimate filter) implements Estimate {
    @Override
    public double selectivity() {
      return filter.selectivity();
    }

    @Override
    public double getFilterCost(Candidates candidates) {
      return filter.getFilterCost(candidates);
    }

    @Override
    public double getRoundCost() {
      return filter.getRoundCost();
    }
  }

  /** A disjunction. */
  record Union(List<Estimate> operands) implements Estimate {
    @Override
    public double selectivity() {
      return Math.min(1, sum(operands, Estimate::selectivity));
    }

    @Override
    public double getFilterCost(Candidates candidates) {
      return sum(operands, operand -> operand.getFilterCost(candidates));
    }

    @Override
    public double getRoundCost() {
      return sum(operands, Estimate::getRoundCost);
    }

    @Override
    public boolean canList() {
      return operands.stream().allMatch(Estimate::canList);
    }

    @Override
    public double getListCost(double documentCount) {
      return sum(operands, operand -> operand.getListCost(documentCount));
    }

    @Override
    public double getMatchDensity() {
      return Math.min(1, sum(operands, Estimate::getMatchDensity));
    }
  }

  /**
   * A conjunction, summarized by its plan for all documents. Nested conjunctions would otherwise be
   * planned again for each choice of their parents.
   *
   * @param listCost for each document, or infinity
   * @param filterCost for each candidate
   */
  record Intersection(double selectivity, double roundCost, double listCost, double filterCost)
      implements Estimate {
    @Override
    public double getFilterCost(Candidates candidates) {
      return Math.min(1, candidates.candidateCount()) * roundCost
          + candidates.candidateCount() * filterCost;
    }

    @Override
    public double getRoundCost() {
      return roundCost;
    }

    @Override
    public boolean canList() {
      return listCost < Double.POSITIVE_INFINITY;
    }

    @Override
    public double getListCost(double documentCount) {
      return canList() ? roundCost + documentCount * listCost : Double.POSITIVE_INFINITY;
    }
  }

  private static <T> double sum(List<T> values, ToDoubleFunction<T> function) {
    double total = 0;
    for (T value : values) {
      total += function.applyAsDouble(value);
    }
    return total;
  }
}
