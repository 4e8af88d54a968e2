package io.docfed.cli.audit;

import io.docfed.mediator.load.TextStreams;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code docfed audit}. */
@Command(
    name = "audit",
    description = "Print the records in the mediators' audit storage. Needs no cluster.")
public final class AuditCommand implements Callable<Integer> {
  @Mixin private StoredAuditFiles files = new StoredAuditFiles();

  @Override
  public Integer call() throws IOException {
    files.readFiles(AuditCommand::printFile);
    return 0;
  }

  private static void printFile(StoredObject file) throws IOException {
    try (InputStream content = file.openInput()) {
      TextStreams.openUtf8(content).transferTo(System.out);
    } catch (IOException e) {
      throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
    }
    if (System.out.checkError()) {
      throw new IOException("cannot write to the standard output");
    }
  }
}
