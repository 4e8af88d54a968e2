package io.docfed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmOptionsTest {
  @Test
  void viewNodeOnASharedMachineGetsASmallHeapWhateverTheMemory() {
    assertThat(JvmOptions.listViewHeapOptions(1L << 40, 1000)).contains("-Xmx2048m");
    assertThat(JvmOptions.listViewHeapOptions(4L << 30, 1)).contains("-Xmx1024m");
  }
}
