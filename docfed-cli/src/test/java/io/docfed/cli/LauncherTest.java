package io.docfed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class LauncherTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR}
      sources:
        orders: {view: "SELECT id, region FROM orders"}
      """;

  private static final String CLUSTER =
      """
      federation: federation.yaml
      secret_file: secret
      admin_token_sha256: "%s"
      nodes:
        log-1: {role: commit-log, address: "127.0.0.1:11"}
        log-2: {role: commit-log, address: "127.0.0.1:12"}
        log-3: {role: commit-log, address: "127.0.0.1:13"}
        mediator: {role: mediator, address: "127.0.0.1:2", http: "127.0.0.1:3"}
        orders: {role: source, source: orders, address: "127.0.0.1:4", heap: 300m}
      """;

  @Test
  void decodesArgumentsAsUtf8InAsciiLocale() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder("../distribution/bin/docfed").redirectErrorStream(true);
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("DOCFED_JAVA_OPTIONS", "-XshowSettings:properties -version");

    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).isZero();
    assertThat(output).contains("sun.jnu.encoding = UTF-8");
  }

  @Test
  void startsNodeWithTheJvmOptionsOfItsRole(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("federation.yaml"), FEDERATION);
    Path clusterFile =
        Files.writeString(directory.resolve("cluster.yaml"), CLUSTER.formatted("0".repeat(64)));
    ProcessBuilder builder =
        new ProcessBuilder(
                "../distribution/bin/docfed",
                "node",
                "--config",
                clusterFile.toString(),
                "--name",
                "orders",
                "--data-dir",
                directory.resolve("data").toString())
            .redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("DOCFED_LIBRARY_DIRECTORY", writeClassPathJar(directory).toString());
    builder.environment().put("DOCFED_NODE_JAVA_OPTIONS", "-XX:+PrintCommandLineFlags -version");

    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output)
        .contains(
            "-XX:+UseSerialGC", "-XX:+UseCompactObjectHeaders", "-XX:MaxHeapSize=" + (300 << 20));
  }

  /** Returns a library directory whose only jar refers to this test's class path. */
  private static Path writeClassPathJar(Path parent) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Splitter.on(File.pathSeparator)
                .omitEmptyStrings()
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path directory = Files.createDirectory(parent.resolve("lib"));
    new JarOutputStream(Files.newOutputStream(directory.resolve("classes.jar")), manifest).close();
    return directory;
  }
}
