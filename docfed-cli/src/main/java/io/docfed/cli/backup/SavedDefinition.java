package io.docfed.cli.backup;

import io.docfed.cli.node.PlacementFile;
import io.docfed.definition.StoredJson;
import io.docfed.definition.placement.PlacementState;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a restore needs of a version of the definition, besides its commit in the increments. */
record SavedDefinition(BackupDirectory backup, long version) {
  /**
   * Where the nodes were.
   *
   * @param file has the version's nodes, and the commit log's members at the time of the write
   * @param state the controller's at that time, or null in a cluster without agents
   * @param hostNames the machines of the version's nodes
   */
  record Placement(PlacementFile file, @Nullable PlacementState state, List<String> hostNames) {}

  StoredObject getFederationFile() {
    return getFile(BackupDirectory.FEDERATION_NAME);
  }

  /** Returns null if no increment has saved the version. */
  @Nullable Placement findPlacement() throws IOException {
    StoredObject file = getFile(PlacementFile.NAME);
    return file.exists() ? StoredJson.decode(file.readBytes(), Placement.class) : null;
  }

  void writeFiles(String federationText, Placement placement) throws IOException {
    getFederationFile().writeString(federationText);
    getFile(PlacementFile.NAME).writeContent(output -> output.write(StoredJson.encode(placement)));
  }

  private StoredObject getFile(String name) {
    return backup.getFile("version-" + version + "." + name);
  }
}
