package io.docfed.objectstorage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.storage.DirectoryStorage;
import io.docfed.storage.ObjectStorage;
import io.docfed.storage.StoredObject;
import io.docfed.testing.LocalS3Server;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.services.s3.S3Client;

/** The contract of {@link ObjectStorage}, for a directory and a real S3-compatible server. */
class ObjectStorageTest {
  private static final int PART_BYTES = 8 << 20;

  @TempDir private static Path root;
  @AutoClose private static LocalS3Server server;
  @AutoClose private static S3Client client;

  @BeforeAll
  static void startServer() throws Exception {
    Assumptions.assumeTrue(LocalS3Server.isInstalled(), "minio is not on PATH");
    server = new LocalS3Server(root.resolve("server"));
    client =
        createClients(
                server.getEndpoint(),
                "aws_access_key_id = %s\naws_secret_access_key = %s"
                    .formatted(LocalS3Server.ACCESS_KEY, LocalS3Server.SECRET_KEY),
                Map.of())
            .createClient();
  }

  private static S3Clients createClients(
      String endpoint, String profile, Map<String, String> environment) {
    return new S3Clients(
        new StorageSettings("s3://backups", endpoint, null, null, null),
        ProfileFile.builder()
            .type(ProfileFile.Type.CONFIGURATION)
            .content("[default]\n" + profile)
            .build(),
        environment::get);
  }

  private static ObjectStorage createStorage(String kind) throws IOException {
    String name = UUID.randomUUID().toString();
    ObjectStorage storage =
        kind.endsWith("s3")
            ? new S3Storage(client, LocalS3Server.BUCKET, name + "/")
            : new DirectoryStorage(root.resolve(name));
    if (!kind.startsWith("encrypted")) {
      return storage;
    }
    Path keyFile = root.resolve("key");
    Files.writeString(keyFile, Base64.getEncoder().encodeToString(createBytes(32)));
    return EncryptedStorage.initialize(storage, keyFile).resolveDirectory("objects");
  }

  private static byte[] createBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(byteCount).nextBytes(bytes);
    return bytes;
  }

  @ParameterizedTest
  @ValueSource(strings = {"directory", "s3", "encrypted s3"})
  void readsWhatWasWrittenAtEachPartBoundary(String kind) throws IOException {
    StoredObject object = new StoredObject(createStorage(kind), "a b+%é/object");
    for (int byteCount : new int[] {0, 1, 256 << 10, PART_BYTES, PART_BYTES + 1, 3 * PART_BYTES}) {
      byte[] content = createBytes(byteCount);
      object.writeContent(output -> output.write(content));
      assertThat(Arrays.mismatch(object.readBytes(), content))
          .as("%d bytes", byteCount)
          .isEqualTo(-1);
    }
    assertThat(object.storage().listNames("")).containsExactly("a b+%é");
    assertThat(object.storage().listNames("a b+%é")).containsExactly("object");
    assertThat(object.storage().resolveDirectory("a b+%é").containsObject("object")).isTrue();
    object.storage().deleteObject(object.name());
    assertThatThrownBy(object::readBytes).isInstanceOf(NoSuchFileException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"directory", "s3", "encrypted s3"})
  void failedWriteLeavesNothingAndOnlyOneClaimSucceeds(String kind) throws IOException {
    ObjectStorage storage = createStorage(kind);
    for (int byteCount : new int[] {10, 2 * PART_BYTES + 1}) {
      assertThatThrownBy(
              () ->
                  storage.writeObject(
                      "object",
                      output -> {
                        output.write(createBytes(byteCount));
                        output.close();
                        throw new IOException("the source has failed");
                      }))
          .hasMessage("the source has failed");
    }
    assertThat(storage.listNames("")).isEmpty();
    assertThat(
            client.listMultipartUploads(request -> request.bucket(LocalS3Server.BUCKET)).uploads())
        .isEmpty();
    assertThat(storage.tryCreateEmptyObject("claim")).isTrue();
    assertThat(storage.tryCreateEmptyObject("claim")).isFalse();
  }

  @Test
  void transfersSurviveARestartOfTheServerButNotAReplacedObject() throws Exception {
    StoredObject object = new StoredObject(createStorage("s3"), "object");
    byte[] content = createBytes(4 * PART_BYTES);
    object.writeContent(
        output -> {
          output.write(content, 0, PART_BYTES / 2);
          restartServer();
          output.write(content, PART_BYTES / 2, content.length - PART_BYTES / 2);
        });
    try (InputStream input = object.openInput()) {
      input.skipNBytes(PART_BYTES);
      restartServer();
      assertThat(
              Arrays.mismatch(
                  input.readAllBytes(), Arrays.copyOfRange(content, PART_BYTES, content.length)))
          .isEqualTo(-1);
    }
    try (InputStream input = object.openInput()) {
      input.skipNBytes(1);
      object.writeContent(output -> output.write(new byte[content.length]));
      assertThatThrownBy(input::readAllBytes).hasMessageContaining("412");
    }
  }

  @Test
  void smallObjectIsReadAlthoughItIsReplaced() throws IOException {
    StoredObject object = new StoredObject(createStorage("s3"), "object");
    object.writeString("first");
    try (InputStream input = object.openInput()) {
      object.writeString("second");
      assertThat(input).hasContent("first");
    }
  }

  private static void restartServer() throws IOException {
    server.close();
    try {
      server.restart();
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
  }

  /** None of these builds a client. */
  @Test
  void endpointAndCredentialsHaveNoDefaults() throws IOException {
    assertThatThrownBy(createClients(null, "region = eu-west-1", Map.of())::resolveEndpoint)
        .hasMessageContaining("needs an endpoint");
    assertThatThrownBy(createClients("127.0.0.1:9", "", Map.of())::resolveEndpoint)
        .hasMessageContaining("expected an http or https URL");
    assertThatThrownBy(createClients(server.getEndpoint(), "", Map.of())::createClient)
        .hasMessageContaining("needs credentials");
    String profile = "endpoint_url = " + server.getEndpoint() + "/profile";
    assertThat(createClients(null, profile, Map.of()).resolveEndpoint()).hasPath("/profile");
    assertThat(
            createClients(
                    null, profile, Map.of("AWS_ENDPOINT_URL", server.getEndpoint() + "/variable"))
                .resolveEndpoint())
        .hasPath("/variable");
  }
}
