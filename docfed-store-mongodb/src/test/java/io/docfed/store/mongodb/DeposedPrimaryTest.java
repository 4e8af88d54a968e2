package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.WriteConcern;
import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A primary that is cut off from the other members, and cannot know whether they have replaced it.
 */
class DeposedPrimaryTest extends PaymentsFixture {

  private static List<MongoServer> members = List.of();

  DeposedPrimaryTest() {
    super(members.getFirst());
  }

  @BeforeAll
  static void startMembers() throws IOException {
    members = MongoServer.startReplicaSet(2);
  }

  @AfterAll
  static void stopMembers() {
    members.forEach(MongoServer::kill);
  }

  @Test
  void doesNotAnswerUnlessAMajorityConfirmsThePrimary() {
    ReadOptions options = ReadOptions.createLatest(Deadline.after(Duration.ofMinutes(2)));
    payments
        .withWriteConcern(WriteConcern.W2)
        .insertOne(BsonDocument.parse("{id: 1, number: 1, status: 'P', amount: 5}"));
    try (Store store = openStore(true)) {
      assertThat(store.count(large, options)).isEqualTo(1);
      members.getLast().kill();

      assertFails(() -> store.count(large, options), ErrorCode.SOURCE_UNREACHABLE, "majority");
    }
  }
}
