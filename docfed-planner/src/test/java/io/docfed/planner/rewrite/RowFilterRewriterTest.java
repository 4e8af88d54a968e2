package io.docfed.planner.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RowFilterRewriterTest {
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: orders
          identity: {id: BIGINT}
          fields: {owner: VARCHAR, status: VARCHAR, note: VARCHAR}
          collections:
            tags: {name: VARCHAR}
            lines: {product: VARCHAR}
          sources:
            shop:
              view: SELECT id, owner, status, note, tags FROM orders
              capabilities: {equality: [owner, status, tags.name]}
            warehouse:
              view: SELECT id, lines FROM orders
              capabilities: {equality: [product]}
          """);

  private static final Condition OWNER = createMatch(0, "owner");
  private static final Condition STATUS = createMatch(0, "status");
  private static final Condition NOTE = createMatch(0, "note");
  private static final Condition TAG = createMatch(1, "name");
  private static final Condition PRODUCT = createMatch(2, "product");

  private static Condition createMatch(int fragmentIndex, String fieldName) {
    Fragment fragment = FEDERATION.getSchema().getFragment(fragmentIndex);
    Field field =
        fragment.fields().stream()
            .filter(own -> own.name().equals(fieldName))
            .findFirst()
            .orElseThrow();
    return new Condition.Match(Atom.of(fragment, FieldFilter.In.of(field, "x")));
  }

  private static Condition createIdList(long id) {
    return new Condition.IdIn(IdList.of(DocumentId.of(id)));
  }

  private static RowFilterRewriter.Plan rewrite(Condition rowFilter, Condition... predicates) {
    Condition condition = Condition.allOf(Lists.asList(rowFilter, predicates));
    return new RowFilterRewriter(
            new ViewRewriter(new ViewSelector(FEDERATION)), condition, rowFilter)
        .rewrite(Expression.TRUE);
  }

  private static List<String> describe(List<SearchPlan> plans) {
    return plans.stream()
        .map(
            plan ->
                plan instanceof SearchPlan.Lookup lookup
                    ? lookup.atoms().stream()
                        .flatMap(atom -> atom.filters().stream())
                        .map(filter -> filter.field().name())
                        .collect(Collectors.joining(" "))
                    : plan.getClass().getSimpleName())
        .toList();
  }

  @Test
  void predicatesShareTheSubqueryOrFollowTheBarrier() {
    RowFilterRewriter.Plan plan =
        rewrite(OWNER, STATUS, TAG, PRODUCT, Condition.anyOf(List.of(STATUS, PRODUCT)));
    assertThat(describe(plan.leading())).containsExactly("owner status name");
    assertThat(describe(plan.barrier().operands())).containsExactly("Union", "product");
  }

  @Test
  void rowFilterThatItsSourceRefusesSharesNothing() {
    RowFilterRewriter.Plan plan = rewrite(NOTE, STATUS);
    assertThat(describe(plan.leading())).containsExactly("note");
    assertThat(describe(plan.barrier().operands())).containsExactly("status");
  }

  @Test
  void searchForIdsReadsNoCollectionBeforeTheBarrier() {
    RowFilterRewriter.Plan plan = rewrite(OWNER, createIdList(1), STATUS, TAG);
    assertThat(describe(plan.leading())).containsExactly("IdIn", "owner status");
    assertThat(describe(plan.barrier().operands())).containsExactly("name");
  }

  @Test
  void idsOfADisjunctionLead() {
    RowFilterRewriter.Plan plan =
        rewrite(
            OWNER,
            Condition.anyOf(
                List.of(Condition.allOf(List.of(createIdList(1), PRODUCT)), createIdList(2))));
    assertThat(plan.leading())
        .contains(new SearchPlan.IdIn(IdList.of(DocumentId.of(1), DocumentId.of(2))));
    assertThat(describe(plan.barrier().operands())).containsExactly("Union");
  }
}
