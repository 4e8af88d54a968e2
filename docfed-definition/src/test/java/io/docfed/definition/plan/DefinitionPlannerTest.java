package io.docfed.definition.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.ClusterFiles;
import io.docfed.definition.change.Quorum;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitionPlannerTest {
  private static final String ORIGINAL =
      """
      document: orders
      identity: {id: BIGINT}
      fields:
        region: VARCHAR
        quantity: INTEGER
        total: DECIMAL(9,2)
        note: VARCHAR?
      collections:
        items: {number: INTEGER, price: BIGINT}
      sources:
        north: {view: "SELECT * FROM orders WHERE region IN ('N', 'W')"}
        south: {view: "SELECT * FROM orders WHERE region = 'S'"}
        warehouse:
          view: SELECT items FROM orders
          shards: 2
      """;
  private static final String SOUTH =
      "  south: {view: \"SELECT * FROM orders WHERE region = 'S'\"}\n";

  private ClusterDefinition active =
      ClusterDefinition.createInitial(createFiles(ORIGINAL), Instant.EPOCH);
  private boolean hasCommits = true;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          quantity: INTEGER | quantity: BIGINT   | COMPATIBLE    | widen field quantity from INTEGER to BIGINT
          price: BIGINT     | price: 'BIGINT?'   | INCOMPATIBLE  | widen field items.price from BIGINT to BIGINT?
          (9,2)             | (12,2)             | COMPATIBLE    | widen field total from DECIMAL(9,2) to DECIMAL(12,2)
          price: BIGINT     | price: BIGINT, weight: 'DATE?' | COMPATIBLE | add field items.weight DATE?
          `, price: BIGINT` | ``                 | DISCARDS_DATA | drop field items.price, with all its values
          region = 'S'      | region IN ('S', 'E') | COMPATIBLE  | widen the view of source south
          'S'"}             | 'S'", capabilities: {count: true}} | COMPATIBLE | change the capabilities of source south
          'S'"}             | 'S'", store: {composite_indexes: [[region, total]]}} | COMPATIBLE | change the indexes of source south
          'S'"}             | 'S'", allow_copies: false} | COMPATIBLE | change other settings
          """)
  void describesOneEdit(String text, String replacement, Step.Effect effect, String description) {
    assertThat(createPlan(ORIGINAL.replace(text, replacement)).steps())
        .containsExactly(new Step(description, effect));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          (9,2)             | (11,4)           | new.yaml:6: fields.total: its type cannot change
          (9,2)             | (8,2)            | new.yaml:6: fields.total: its type cannot change
          quantity: INTEGER | quantity: DATE   | new.yaml:5: fields.quantity: its type cannot change
          note: VARCHAR?    | note: VARCHAR    | new.yaml:7: fields.note: its type cannot change
          note: VARCHAR?    | remark: VARCHAR? | new.yaml:7: fields.remark: note is dropped while this one is added
          price: BIGINT     | price: BIGINT, weight: DATE | new.yaml:9: collections.items.weight: an added field must be nullable
          items             | lines            | new.yaml:9: collections.lines: items is dropped while this one is added
          IN ('N', 'W')     | = 'N'            | new.yaml:11: sources.north.view: it no longer selects all
          shards: 2         | shards: 3        | new.yaml:15: sources.warehouse.shards: its shard count cannot change from 2 to 3
          'S'"}             | 'S'", store: {type: other}} | new.yaml:12: sources.south.store: its store type cannot change
          id: BIGINT        | id: VARCHAR      | new.yaml:2: identity: the identity's type cannot change
          'S'"}             | 'S'", store: {options: {url: 'x://ann:pw@host'}}} | 12: sources.south.store.options: must not hold a password
          """)
  void refusesAnUnsafeEditWithItsLine(String text, String replacement, String message) {
    assertThatThrownBy(() -> createPlan(ORIGINAL.replace(text, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  @Test
  void refusesARenameOntoANameInUse() {
    for (String edited :
        List.of(
            ORIGINAL.replace("  quantity: INTEGER\n", "") + "renamed: {quantity: total}\n",
            ORIGINAL + "renamed: {quantity: total, total: quantity}\n",
            ORIGINAL.replace("items", "lines").replace(", price: BIGINT", "")
                + "renamed: {items: lines, lines.price: number}\n")) {
      assertThatThrownBy(() -> createPlan(edited))
          .isInstanceOf(ConfigException.class)
          .hasMessageFindingMatch("new.yaml:\\d+: renamed.* is in use");
    }
  }

  @Test
  void appliedRenameStaysInTheFileWhileItsEarlierNameIsUsedAgain() {
    String renamed = ORIGINAL.replace("note:", "remark:") + "renamed: {note: remark}\n";
    activate(renamed);
    String reused = renamed.replace("  remark:", "  note: DATE?\n  remark:");
    activate(reused);

    assertThat(createPlan(reused).steps()).isEmpty();
    assertThatThrownBy(() -> createPlan(renamed)).hasMessageContaining("remark is in use");
  }

  @Test
  void commentChangesNothing() {
    assertThat(createPlan("# Orders\n" + ORIGINAL).steps()).isEmpty();
  }

  @Test
  void removalOfASourceWithRowsExpiresEarlierSnapshotsAndRetiresItsName() {
    DefinitionPlan plan = activate(ORIGINAL.replace(SOUTH, ""));

    assertThat(plan.discardsData()).isTrue();
    assertThat(active.history().oldestSnapshot()).isEqualTo(ClusterDefinition.History.OWN_COMMIT);
    assertThat(active.history().oldestCompatibleVersion()).isEqualTo(2);
    assertThatThrownBy(() -> createPlan(ORIGINAL))
        .hasMessageContaining("new.yaml:12: sources.south: a source of this name was removed");
  }

  @Test
  void removalOfAnEmptySourceDependsOnItsStayingEmpty() {
    hasCommits = false;
    DefinitionPlan plan = activate(ORIGINAL.replace(SOUTH, ""));

    assertThat(plan.discardsData()).isFalse();
    assertThat(plan.emptyShardNames()).containsExactly("south");
    assertThat(createPlan(ORIGINAL).quorums()).containsExactly(Quorum.ofVoter("south"));
  }

  @Test
  void earlierVersionReversesARenameButRestoresNoDroppedField() {
    ClusterDefinition first = active;
    activate(ORIGINAL.replace("note:", "remark:") + "renamed: {note: remark}\n");
    DefinitionPlanner planner = createPlanner();
    assertThat(createPlan(planner, planner.continueLayout(first)).steps())
        .containsExactly(new Step("rename field remark to note", Step.Effect.COMPATIBLE));

    activate(ORIGINAL.replace("  note: VARCHAR?\n", ""));
    assertThatThrownBy(() -> createPlanner().continueLayout(first))
        .hasMessageContaining("the values of orders.note were discarded");
  }

  @Test
  void fieldThatAnEarlierVersionLacksKeepsItsPosition() {
    ClusterDefinition first = active;
    String added = ORIGINAL.replace("  note:", "  fee: DATE?\n  note:");
    activate(added);
    DefinitionPlanner planner = createPlanner();
    active = createPlan(planner, planner.continueLayout(first)).proposed();

    assertThat(
            createPlan(added)
                .proposed()
                .createFederation()
                .getSchema()
                .getHeader()
                .getField("fee")
                .index())
        .isEqualTo(6);
  }

  @CanIgnoreReturnValue
  private DefinitionPlan activate(String text) {
    DefinitionPlan plan = createPlan(text);
    active = ClusterDefinition.decode(plan.proposed().encode());
    assertThat(active).isEqualTo(plan.proposed());
    return plan;
  }

  private DefinitionPlanner createPlanner() {
    return new DefinitionPlanner(active, _ -> hasCommits);
  }

  private DefinitionPlan createPlan(String text) {
    DefinitionPlanner planner = createPlanner();
    return createPlan(planner, planner.continueLayout("new.yaml", text));
  }

  private static DefinitionPlan createPlan(DefinitionPlanner planner, String text) {
    return planner.createPlan("new.yaml", createFiles(text), Set.of(), Instant.EPOCH);
  }

  private static ClusterFiles createFiles(String text) {
    Federation federation = FederationLoader.parse(text);
    return new ClusterFiles(
        text,
        federation,
        new Topology(
            federation.getShards().stream()
                .map(
                    shard ->
                        new Topology.Node(
                            shard.getName(),
                            Topology.Role.SOURCE,
                            shard.source().name(),
                            shard.number(),
                            "localhost",
                            1))
                .toList()));
  }
}
