package io.docfed.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ResponseDelayTest {
  private static final Topology.Node LAB =
      new Topology.Node("lab.r1", Topology.Role.SOURCE, "lab", 0, "localhost", 1);
  private static final Topology.Node VIEW =
      new Topology.Node("view-1", Topology.Role.VIEW, null, 0, "localhost", 2);

  @Test
  void sendsMessagesInOrderAfterTheDelay() {
    EmbeddedChannel channel = new EmbeddedChannel(new ResponseDelay(1000));
    channel.freezeTime();
    channel.writeOutbound("first", "second");
    channel.advanceTimeBy(600, TimeUnit.NANOSECONDS);
    channel.writeOutbound("third");
    assertThat(channel.outboundMessages()).isEmpty();

    channel.advanceTimeBy(600, TimeUnit.NANOSECONDS);
    channel.runScheduledPendingTasks();
    assertThat(channel.outboundMessages()).containsExactly("first", "second");
    channel.advanceTimeBy(600, TimeUnit.NANOSECONDS);
    channel.runScheduledPendingTasks();
    assertThat(channel.outboundMessages()).containsExactly("first", "second", "third");
  }

  @Test
  void addsASourcesDelayToThatOfAllNodes() {
    Map<String, String> environment =
        Map.of("DOCFED_NODE_DELAY_MS", "2.5", "DOCFED_SOURCE_DELAY_MS", "lab=10");
    assertThat(ResponseDelay.readDelayNanos(LAB, environment)).isEqualTo(12_500_000);
    assertThat(ResponseDelay.readDelayNanos(VIEW, environment)).isEqualTo(2_500_000);
    assertThat(ResponseDelay.readDelayNanos(LAB, Map.of("DOCFED_SOURCE_DELAY_MS", "shop=10")))
        .isZero();
    assertThat(ResponseDelay.readDelayNanos(LAB, Map.of("DOCFED_SOURCE_DELAY_MS", "10")))
        .isEqualTo(10_000_000);
    assertThatThrownBy(() -> ResponseDelay.readDelayNanos(LAB, Map.of("DOCFED_NODE_DELAY_MS", "x")))
        .hasMessageContaining("DOCFED_NODE_DELAY_MS has the delay \"x\"");
  }
}
