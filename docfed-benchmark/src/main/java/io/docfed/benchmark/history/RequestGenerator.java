package io.docfed.benchmark.history;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Draws the workload's requests. They concern only dossiers and carriers derived from the seed, so
 * the cluster may hold other data. Every written value is random, so no two versions are alike.
 */
public final class RequestGenerator {
  private static final int DOSSIER_COUNT = 120;
  private static final int CARRIER_COUNT = 6;
  private static final int MAXIMUM_AMOUNT = 100_000;
  private static final int MAXIMUM_KEY = 4;

  /**
   * The items of the large dossier take 700 KB, so they are prepared, logged and read in chunks.
   */
  private static final int LARGE_ITEM_COUNT = 700;

  private static final int LARGE_DRAW_INTERVAL = 200;

  private final long seed;
  private final int portCount;
  private final List<Long> ids;
  private final long largeId;

  /** Creates a generator whose dossiers move between the ports {@code P01..portCount}. */
  public RequestGenerator(long seed, int portCount) {
    this.seed = seed;
    this.portCount = portCount;
    ids = new Random(seed).longs(DOSSIER_COUNT, 1L << 40, Long.MAX_VALUE).boxed().toList();
    largeId = ids.getLast();
  }

  /** Returns one version of each dossier, to be imported or created first. */
  public List<ObjectNode> createInitialDocuments() {
    Random random = new Random(seed + 1);
    return ids.stream().map(id -> createDocument(id, random)).toList();
  }

  /** Returns further dossiers for {@link OwnerWorkload}, under a carrier of their own. */
  List<ObjectNode> createLedgerDocuments(int count) {
    Random random = new Random(seed + 2);
    List<ObjectNode> documents = new ArrayList<>();
    while (documents.size() < count) {
      ObjectNode document =
          createDocument(random.nextLong(1L << 40, Long.MAX_VALUE), random)
              .put("carrier", "L" + seed);
      for (Ledger ledger : Ledger.values()) {
        ArrayNode items = document.putArray(ledger.part.field);
        for (int key = 1; key <= ledger.rowCount; key++) {
          items.add(
              createItem(ledger.part, key, random)
                  .put(ledger.ownerField, "0:0")
                  .put(ledger.officerField, "0"));
        }
      }
      documents.add(document);
    }
    return documents;
  }

  List<Long> getIds() {
    return ids;
  }

  /** Returns searches that between them return every dossier. */
  List<Search> createFullScan() {
    return LongStream.rangeClosed(0, CARRIER_COUNT)
        .mapToObj(
            index -> new Search(Search.Kind.BY_CARRIER, formatCarrier(index), 0, DOSSIER_COUNT))
        .toList();
  }

  /** Draws an id; the first few get about a third of all draws. */
  long drawId(RandomGenerator random) {
    return random.nextInt(LARGE_DRAW_INTERVAL) == 0
        ? largeId
        : ids.get((int) (Math.pow(random.nextDouble(), 3) * (DOSSIER_COUNT - 1)));
  }

  Search drawSearch(RandomGenerator random) {
    Search.Kind kind =
        random.nextInt(4) == 0 ? Search.Kind.BY_ID : drawFrom(random, Search.Kind.values());
    long argument =
        switch (kind) {
          case BY_ID -> drawId(random);
          case BY_PORT -> random.nextInt(1, portCount + 1);
          case BY_CHAPTER -> drawChapter(random);
          default -> random.nextInt(MAXIMUM_AMOUNT);
        };
    int limit = random.nextInt(4) == 0 ? DOSSIER_COUNT : random.nextInt(1, 8);
    return new Search(kind, formatCarrier(random.nextInt(CARRIER_COUNT)), argument, limit);
  }

  static ObjectNode createRequest(String amendmentId, long id) {
    return createObject().put("amendment_id", amendmentId).put("type", "dossiers").put("id", id);
  }

  /** Draws an amendment without knowing the dossier's state, so some are rightly refused. */
  ObjectNode drawAmendment(String amendmentId, long id, RandomGenerator random) {
    ObjectNode request = createRequest(amendmentId, id);
    int percentile = random.nextInt(100);
    if (percentile < (id == largeId ? 25 : 1)) {
      return request.put("drop", true);
    }
    if (percentile < (id == largeId ? 60 : 8)) {
      return request.set("create", createDocument(id, random));
    }
    ObjectNode set = request.putObject("set");
    set.put(drawFrom(random, "mrn", "container_number"), drawToken(random));
    if (random.nextInt(5) == 0 || id == largeId) {
      set.put("port", drawPort(random));
    }
    if (random.nextInt(4) == 0 && id != largeId) {
      set.put("carrier", formatCarrier(random.nextInt(CARRIER_COUNT)));
      set.put("declared_value", drawDeclaredValue(random));
    }
    for (Part part : Part.COLLECTIONS) {
      int key = random.nextInt(1, MAXIMUM_KEY + 1);
      int choice = random.nextInt(20);
      if (choice == 0 && part != Part.PARTIES && key > 1) {
        request.withObjectProperty("delete").putArray(part.field).add(key);
      } else if (choice == 10 && key > 1) {
        request
            .withObjectProperty("insert")
            .putArray(part.field)
            .add(createItem(part, key, random));
      } else if (choice < 10) {
        ObjectNode item = createItem(part, key, random);
        if (part == Part.LINE_ITEMS && key == 1) {
          // Line 1 always exists. Merging one field into it exposes a lost update.
          item.retain("line_number", drawFrom(random, "description", "duty", "quantity"));
        }
        request.withObjectProperty("upsert").putArray(part.field).add(item);
      }
    }
    return request;
  }

  private ObjectNode createDocument(long id, RandomGenerator random) {
    ObjectNode document =
        createObject()
            .put("dossier_id", id)
            .put("mrn", drawToken(random))
            .put("port", drawPort(random))
            .put("carrier", formatCarrier(random.nextInt(CARRIER_COUNT)))
            .put("transport_mode", "SEA")
            .put("origin_country", "NO")
            .put("status", "LODGED")
            .put("lodged_at", "2026-03-01T08:30:00Z")
            .put("declared_value", drawDeclaredValue(random));
    for (Part part : Part.COLLECTIONS) {
      int itemCount = random.nextInt(part == Part.LINE_ITEMS ? 1 : 0, MAXIMUM_KEY);
      var items = document.putArray(part.field);
      for (int key = 1; key <= itemCount; key++) {
        items.add(createItem(part, key, random));
      }
    }
    if (id == largeId) {
      enlargeDocument(document, random);
    }
    return document;
  }

  /** Adds many parties and line items, under a carrier that only the final scan searches for. */
  private void enlargeDocument(ObjectNode document, RandomGenerator random) {
    document.put("carrier", formatCarrier(CARRIER_COUNT));
    for (int key = 1000; key < 1000 + LARGE_ITEM_COUNT; key++) {
      String text = drawToken(random).repeat(40);
      document
          .withArrayProperty("line_items")
          .add(createItem(Part.LINE_ITEMS, key, random).put("description", text));
      document
          .withArrayProperty("parties")
          .add(createItem(Part.PARTIES, key, random).put("role", "SIGNER" + key).put("name", text));
    }
  }

  private static ObjectNode createItem(Part part, int key, RandomGenerator random) {
    ObjectNode item = createObject().put(part.keyField, key);
    return switch (part) {
      case HEADER -> throw new IllegalArgumentException("part HEADER has no items");
      case PARTIES ->
          item.put("role", "ROLE" + key)
              .put("trader_id", "T" + key)
              .put("name", drawToken(random))
              .put("country", "NO");
      case LINE_ITEMS ->
          item.put("hs_code", drawChapter(random) + "01000000")
              .put("description", drawToken(random))
              .put("origin_country", "NO")
              .put("quantity", random.nextInt(1, Integer.MAX_VALUE))
              .put("item_value", random.nextInt(MAXIMUM_AMOUNT))
              .put("duty", random.nextInt(MAXIMUM_AMOUNT));
      case INSPECTIONS ->
          item.put("lab_code", "L01")
              .put("test_type", "VISUAL")
              .put("result", random.nextInt(5) == 0 ? "FAILED" : "PASSED")
              .put("inspected_at", "2026-03-02T10:00:00Z")
              .put("findings", drawToken(random));
      case PAYMENTS ->
          item.put("tax_type", "DUTY")
              .put("status", random.nextInt(3) == 0 ? "UNPAID" : "PAID")
              .put("amount", random.nextInt(1, MAXIMUM_AMOUNT))
              .put("due_date", "2026-04-01");
    };
  }

  private String formatCarrier(long index) {
    return "H" + seed + "-" + index;
  }

  private String drawPort(RandomGenerator random) {
    return Search.formatPort(random.nextInt(1, portCount + 1));
  }

  /** Draws from few values, so that the order by value has ties. */
  private static int drawDeclaredValue(RandomGenerator random) {
    return 1000 * random.nextInt(10);
  }

  private static int drawChapter(RandomGenerator random) {
    return random.nextInt(10, 20);
  }

  private static String drawToken(RandomGenerator random) {
    return Long.toUnsignedString(random.nextLong(), Character.MAX_RADIX);
  }

  @SafeVarargs
  private static <T> T drawFrom(RandomGenerator random, T... options) {
    return options[random.nextInt(options.length)];
  }

  private static ObjectNode createObject() {
    return HistoryFile.JSON.createObjectNode();
  }
}
