package io.docfed.cli.audit;

import io.docfed.cli.backup.StorageOptions;
import io.docfed.cli.io.CommandException;
import io.docfed.objectstorage.EncryptedStorage;
import io.docfed.objectstorage.StorageSettings;
import io.docfed.server.request.AuditMover;
import io.docfed.storage.ObjectStorage;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select files of the audit storage. */
public final class StoredAuditFiles {
  /** Reads one gzipped file. */
  public interface FileReader {
    void readFile(StoredObject file) throws IOException;
  }

  @Option(
      names = "--from",
      paramLabel = "LOCATION",
      description = "The directory or s3:// location of the mediators' audit_storage.")
  private @Nullable String location;

  @Option(
      names = "--since",
      paramLabel = "DATE",
      description = "Omit the stored files that were closed before this day, in UTC.")
  private @Nullable LocalDate firstDate;

  @Mixin private StorageOptions storage = new StorageOptions();

  public boolean hasLocation() {
    return location != null;
  }

  /** Reads the files of all mediators, in the order in which they were closed. */
  public void readFiles(FileReader reader) throws IOException {
    if (location == null) {
      throw new CommandException("--from is required");
    }
    StorageSettings settings = storage.createSettings(location);
    try (ObjectStorage root = settings.openStorage()) {
      List<StoredObject> files = new ArrayList<>();
      for (String nodeName : root.listNames("")) {
        List<String> names =
            root.listNames(nodeName).stream().filter(AuditMover::isAuditFile).toList();
        if (!names.isEmpty()) {
          ObjectStorage own =
              EncryptedStorage.open(root.resolveDirectory(nodeName), settings.keyFile());
          names.forEach(name -> files.add(new StoredObject(own, name)));
        }
      }
      if (files.isEmpty()) {
        throw new CommandException(location + " has no subdirectory with audit files");
      }
      files.sort(Comparator.comparing(StoredObject::name));
      for (StoredObject file : files) {
        if (firstDate == null || file.name().compareTo("audit-" + firstDate) >= 0) {
          reader.readFile(file);
        }
      }
    }
  }
}
