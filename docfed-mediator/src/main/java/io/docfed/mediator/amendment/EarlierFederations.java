package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.docfed.commitlog.CommitLog;
import io.docfed.definition.DefinitionLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the federation under which a commit was made. Thread-safe; fails as the log does. */
public final class EarlierFederations {
  private static final int MAX_CACHED_FEDERATIONS = 8;

  private final CommitLog log;
  private final Map<Long, Long> commitNumbersByVersion = new ConcurrentHashMap<>();
  private final Cache<Long, Federation> federationsByVersion =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_FEDERATIONS).build();

  public EarlierFederations(CommitLog log) {
    this.log = log;
  }

  boolean exist() {
    return log.getKnownHead().definitionVersion() > CommitLog.INITIAL_DEFINITION_VERSION;
  }

  /** Returns null if no later version of the definition follows the commit. */
  public @Nullable Federation findAt(long commitNumber) {
    long activeVersion = log.getKnownHead().definitionVersion();
    long version = activeVersion;
    while (version > CommitLog.INITIAL_DEFINITION_VERSION && commitNumber < getStart(version)) {
      version--;
    }
    return version == activeVersion ? null : getVersion(version);
  }

  /** The version must have committed, but may be newer than the log's known head. */
  public Federation getVersion(long version) {
    return federationsByVersion.get(version, this::readFederation);
  }

  /** Returns the number of the commit of a version after the initial one. */
  long getStart(long version) {
    Long number = commitNumbersByVersion.get(version);
    if (number == null) {
      number = requireNonNull(log.readDefinition(version, Deadline.createUnlimited())).getNumber();
      commitNumbersByVersion.put(version, number);
    }
    return number;
  }

  private Federation readFederation(long version) {
    return requireNonNull(new DefinitionLog(log).findVersion(version, Deadline.createUnlimited()))
        .createFederation();
  }
}
