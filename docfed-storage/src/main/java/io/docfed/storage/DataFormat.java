package io.docfed.storage;

/** The version of the commit log's directory and of backups. Each release opens all lower ones. */
public final class DataFormat {
  public static final int VERSION = 4;

  private DataFormat() {}
}
