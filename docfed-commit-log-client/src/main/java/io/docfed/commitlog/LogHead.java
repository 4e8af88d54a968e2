package io.docfed.commitlog;

import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.model.change.Snapshot;

/**
 * The newest state of the log.
 *
 * @param horizon the oldest readable snapshot. Nothing prepared at an older one can commit
 * @param epoch grows with each abort. A request reads it once, and all its retries carry it
 * @param metadataVersion grows with each write to the metadata
 * @param definitionVersion that of the last {@link Commit.DefinitionChange}, or {@link
 *     CommitLog#INITIAL_DEFINITION_VERSION}
 */
public record LogHead(
    Snapshot snapshot,
    LogPosition position,
    long horizon,
    long epoch,
    long metadataVersion,
    long definitionVersion,
    MirrorHeads mirrors) {}
