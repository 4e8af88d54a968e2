package io.docfed.source.node.read;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.catalog.Capabilities;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.testing.Orders;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CapabilityCheckTest {
  private static final Atom CODE_ATOM =
      Atom.of(Orders.ITEMS, FieldFilter.In.of(Orders.CODE, "c00"));
  private static final Atom PRICE_ATOM =
      Atom.of(Orders.ITEMS, new FieldFilter.Range(Orders.PRICE, 1, 2));
  private static final IdList TWO_IDS = IdList.of(DocumentId.of(1), DocumentId.of(2));

  private final CapabilityCheck check =
      new CapabilityCheck(
          Orders.createSource(
              new Capabilities(
                  Map.of(
                      Orders.CODE,
                      Set.of(FieldFilter.Operator.EQUALITY),
                      Orders.PRICE,
                      Set.of(FieldFilter.Operator.RANGE)),
                  Set.of(),
                  false,
                  false,
                  false,
                  2,
                  false,
                  Set.of(Orders.CODE)),
              1));

  private static Subquery.Find createFind(Selection selection, Output... outputs) {
    return new Subquery.Find(selection, Order.IDENTITY_DESCENDING, 10, List.of(outputs));
  }

  private void assertRefused(Subquery<?> subquery, String reason) {
    assertThatThrownBy(() -> check.checkSubquery(subquery))
        .hasMessageContainingAll("source shop refuses", reason);
  }

  @Test
  void bindingComesFromIdsOrABindingField() {
    assertThatCode(
            () -> {
              check.checkSubquery(createFind(Selection.of(CODE_ATOM, PRICE_ATOM)));
              check.checkSubquery(createFind(Selection.of(PRICE_ATOM).withIds(TWO_IDS)));
            })
        .doesNotThrowAnyException();
    assertRefused(createFind(Selection.of(PRICE_ATOM)), "needs a set of ids");
    assertRefused(
        new Subquery.Bounds(Selection.of().withRange(TWO_IDS.getRange())), "needs a set of ids");
  }

  @Test
  void eachMissingCapabilityIsNamed() {
    Selection bound = Selection.of(CODE_ATOM);
    Atom prefix = Atom.of(Orders.ITEMS, new FieldFilter.Prefix(Orders.CODE, "c"));
    assertRefused(createFind(Selection.of(prefix)), "no PREFIX filter on code");
    assertRefused(
        new Subquery.Fetch(TWO_IDS, List.of(new RowProjection(prefix, List.of(), 1)), null, 9),
        "no PREFIX filter");
    assertRefused(
        new Subquery.Fetch(TWO_IDS.union(IdList.of(DocumentId.of(3))), List.of(), null, 9),
        "3 bound ids");
    assertRefused(new Subquery.Count(bound), "cannot count documents");
    assertRefused(
        createFind(bound, new Output.ItemSum(PRICE_ATOM, Orders.PRICE)),
        "cannot count or sum items");
    assertRefused(
        new Subquery.Find(bound, new Order(Orders.TOTAL, true), 1, List.of()),
        "cannot order by total");
  }
}
