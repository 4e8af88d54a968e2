package io.docfed.objectstorage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import io.docfed.storage.ObjectStorage;
import io.docfed.storage.StoredObject;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts each object with Tink's streaming AES-256-GCM-HKDF. The associated data are an id of the
 * storage and the object's name, so an object decrypts only where it was written. Names and sizes
 * are not hidden.
 */
public final class EncryptedStorage implements ObjectStorage {
  /** Holds the id, encrypted without one. It marks the storage as encrypted, and tests the key. */
  public static final String ID_NAME = "encryption.id";

  private static final int KEY_BYTES = 32;
  private static final int SEGMENT_BYTES = 16 << 10;

  private final ObjectStorage delegate;
  private final StreamingAead cipher;
  private final String namePrefix;

  private EncryptedStorage(ObjectStorage delegate, StreamingAead cipher, String namePrefix) {
    this.delegate = delegate;
    this.cipher = cipher;
    this.namePrefix = namePrefix;
  }

  /** Throws unless the file is null or holds a key. */
  public static void checkKeyFile(@Nullable Path keyFile) throws IOException {
    if (keyFile != null) {
      var _ = createCipher(keyFile);
    }
  }

  /**
   * Starts the encryption of an empty storage that nobody else writes.
   *
   * @param keyFile holds 32 bytes in Base64. If it is null, the result is the storage itself
   */
  public static ObjectStorage initialize(ObjectStorage storage, @Nullable Path keyFile)
      throws IOException {
    return initialize(storage, keyFile, UUID.randomUUID().toString());
  }

  /** Like {@link #initialize(ObjectStorage, Path)}, for writers that all pass the same id. */
  public static ObjectStorage initialize(ObjectStorage storage, @Nullable Path keyFile, String id)
      throws IOException {
    if (keyFile != null) {
      createIdObject(storage, createCipher(keyFile)).writeString(id);
    }
    return open(storage, keyFile);
  }

  /** Returns the plaintext objects. Throws unless keyFile is as in {@link #initialize}. */
  public static ObjectStorage open(ObjectStorage storage, @Nullable Path keyFile)
      throws IOException {
    String location = storage.formatLocation("");
    if (storage.containsObject(ID_NAME) != (keyFile != null)) {
      throw new IOException(
          keyFile == null
              ? location + " is encrypted, so it needs its encryption key file"
              : "%s has no %s, so it is not encrypted; omit the key file only if you expect that"
                  .formatted(location, ID_NAME));
    }
    if (keyFile == null) {
      return storage;
    }
    StreamingAead cipher = createCipher(keyFile);
    try {
      return new EncryptedStorage(
          storage, cipher, createIdObject(storage, cipher).readString() + "/");
    } catch (AuthenticationException e) {
      throw new IOException(
          "%s is not the key of %s, or its %s is damaged".formatted(keyFile, location, ID_NAME), e);
    }
  }

  private static StoredObject createIdObject(ObjectStorage storage, StreamingAead cipher) {
    return new StoredObject(new EncryptedStorage(storage, cipher, ""), ID_NAME);
  }

  private static StreamingAead createCipher(Path keyFile) throws IOException {
    try {
      byte[] key = Base64.getDecoder().decode(Files.readString(keyFile, ISO_8859_1).strip());
      if (key.length == KEY_BYTES) {
        return new AesGcmHkdfStreaming(key, "HmacSha256", KEY_BYTES, SEGMENT_BYTES, 0);
      }
    } catch (IllegalArgumentException | GeneralSecurityException _) {
      // Reported below, without the file's content.
    }
    throw new IOException(
        keyFile + " is not a key: expected 32 bytes in Base64, as from `openssl rand -base64 32`");
  }

  @Override
  public void writeObject(String name, ContentWriter writer) throws IOException {
    delegate.writeObject(
        name,
        output -> {
          try (OutputStream plaintext =
              cipher.newEncryptingStream(output, encodeAssociatedData(name))) {
            writer.writeTo(plaintext);
          } catch (GeneralSecurityException e) {
            throw new IOException("cannot encrypt " + formatLocation(name) + ": " + e, e);
          }
        });
  }

  @Override
  public InputStream openObject(String name) throws IOException {
    Ciphertext ciphertext = new Ciphertext(delegate.openObject(name));
    try {
      return new Plaintext(
          cipher.newDecryptingStream(ciphertext, encodeAssociatedData(name)), ciphertext, name);
    } catch (GeneralSecurityException e) {
      ciphertext.close();
      throw new IOException("cannot decrypt " + formatLocation(name) + ": " + e, e);
    }
  }

  private byte[] encodeAssociatedData(String name) {
    return (namePrefix + name).getBytes(UTF_8);
  }

  @Override
  public String formatLocation(String name) {
    return delegate.formatLocation(name);
  }

  /** The object cannot be read until it has been written. */
  @Override
  public boolean tryCreateEmptyObject(String name) throws IOException {
    return delegate.tryCreateEmptyObject(name);
  }

  @Override
  public boolean containsObject(String name) throws IOException {
    return delegate.containsObject(name);
  }

  @Override
  public void deleteObject(String name) throws IOException {
    delegate.deleteObject(name);
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    return delegate.listNames(directory);
  }

  @Override
  public ObjectStorage resolveDirectory(String directory) {
    return new EncryptedStorage(
        delegate.resolveDirectory(directory), cipher, namePrefix + directory + "/");
  }

  private static final class AuthenticationException extends IOException {
    private static final long serialVersionUID = 1;

    AuthenticationException(String location, IOException cause) {
      super(
          location
              + " fails its authentication: it is truncated, altered, or from another name or storage",
          cause);
    }
  }

  /** Records the storage's own failure, which Tink reports like a wrong authentication tag. */
  private static final class Ciphertext extends FilterInputStream {
    private @Nullable IOException failure;

    Ciphertext(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      try {
        // Tink requires its header in one read.
        int readCount = in.readNBytes(bytes, offset, length);
        return readCount == 0 && length > 0 ? -1 : readCount;
      } catch (IOException e) {
        failure = e;
        throw e;
      }
    }
  }

  private final class Plaintext extends InputStream {
    private final InputStream input;
    private final Ciphertext ciphertext;
    private final String name;

    Plaintext(InputStream input, Ciphertext ciphertext, String name) {
      this.input = input;
      this.ciphertext = ciphertext;
      this.name = name;
    }

    @Override
    public int read() throws IOException {
      byte[] value = readNBytes(1);
      return value.length == 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      try {
        return length == 0 ? 0 : input.read(bytes, offset, length);
      } catch (IOException e) {
        throw ciphertext.failure != null
            ? ciphertext.failure
            : new AuthenticationException(formatLocation(name), e);
      }
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
