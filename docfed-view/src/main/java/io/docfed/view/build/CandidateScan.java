package io.docfed.view.build;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists the ids that may belong in a view, in ascending batches. For one thread. */
final class CandidateScan extends AbstractIterator<IdBatch> {
  private static final int PAGE_SIZE = 1 << 15;

  private final ReadPlan plan;
  private final SourceCalls calls;
  private final int batchSize;
  private final List<ShardScan> scans;

  CandidateScan(ReadPlan plan, SourceCalls calls, IdRange range, int batchSize) {
    this.plan = plan;
    this.calls = calls;
    this.batchSize = batchSize;
    scans = plan.drivers().stream().map(driver -> new ShardScan(driver, range)).toList();
  }

  /** Each shard has a batch of ids or all that remain, so the smallest of those are the next. */
  @Override
  protected @Nullable IdBatch computeNext() {
    calls.mapConcurrently(
        scans.stream().filter(ShardScan::needsPage).toList(), ShardScan::readPage);
    IdRange window = IdRange.ALL;
    for (ShardScan scan : scans) {
      if (scan.ids.size() > batchSize) {
        window = window.intersect(IdRange.below(scan.ids.get(batchSize)));
      }
    }
    List<IdList> lists = new ArrayList<>();
    for (ShardScan scan : scans) {
      lists.add(scan.ids.within(window));
    }
    IdList ids = IdList.unionAll(lists).limit(batchSize, false);
    if (ids.isEmpty()) {
      return endOfData();
    }
    Map<Shard, IdList> idsByShard = new HashMap<>();
    for (ShardScan scan : scans) {
      // Another partition of a collection may hold items of a document that this one has listed.
      if (scan.driver.atoms().stream().allMatch(atom -> atom.fragment().isHeader())) {
        idsByShard.put(scan.driver.shard(), scan.ids.within(ids.getRange()));
      }
      scan.ids = scan.ids.within(IdRange.above(ids.getLast()));
    }
    return new IdBatch(ids, idsByShard, plan.listsAllDocuments());
  }

  private final class ShardScan {
    final ReadPlan.Driver driver;
    IdList ids = IdList.EMPTY;

    /** Null once the shard has listed all its ids. */
    private @Nullable IdRange unreadRange;

    ShardScan(ReadPlan.Driver driver, IdRange range) {
      this.driver = driver;
      unreadRange = range;
    }

    boolean needsPage() {
      return unreadRange != null && ids.size() < batchSize;
    }

    IdList readPage() {
      IdRange range = requireNonNull(unreadRange);
      int limit = Math.max(PAGE_SIZE, batchSize);
      IdList page =
          calls
              .call(
                  driver.shard(),
                  new Subquery.Find(
                      new Selection(range, null, driver.atoms()),
                      Order.IDENTITY_ASCENDING,
                      limit,
                      List.of()))
              .ids();
      unreadRange = page.size() < limit ? null : range.intersect(IdRange.above(page.getLast()));
      ids = ids.union(page);
      return page;
    }
  }
}
