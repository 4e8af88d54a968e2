package io.docfed.view.load;

import com.google.common.io.Closer;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.value.Document;
import io.docfed.rpc.Routes;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.storage.Slice;
import io.docfed.view.storage.SliceImports;
import io.docfed.view.storage.StoredView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Stages imports in the slices of this process, so that the follower only attaches them. A slice
 * that is built meanwhile, and any slice after a refusal, takes the import from the log's list of
 * its ids. Thread-safe.
 */
public final class ImportStager implements AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

  /** A larger import is better built as new slices, in parallel. */
  private static final long MAX_DOCUMENT_COUNT = 8 << 20;

  private final Map<String, StoredView> views;
  private final BuildSettings settings;
  private final Map<Key, Session> sessions = new ConcurrentHashMap<>();

  /** Building a segment would pin the carrier of a virtual thread for seconds. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("view-import-", 0).factory());

  private record Key(String importId, String viewName) {}

  public ImportStager(Map<String, StoredView> views, BuildSettings settings) {
    this.views = views;
    this.settings = settings;
  }

  public void addRoutes(Routes routes) {
    addRoute(routes, StagingMessage.METHOD, input -> stageMessage(StagingMessage.read(input)));
    addRoute(routes, StagingMessage.DISCARD_METHOD, input -> discardImport(input.readString()));
  }

  private void addRoute(Routes routes, int method, Consumer<ByteReader> action) {
    Routes.Handler handler =
        call -> {
          action.accept(new ByteReader(call.getPayload()));
          call.respond(new byte[0]);
        };
    routes.addInline(method, call -> threads.execute(() -> call.runHandler(handler)));
  }

  /** Throws DocfedException if this process does not stage the import. */
  public void stageMessage(StagingMessage message) {
    Key key = new Key(message.importId(), message.viewName());
    StoredView view = views.get(message.viewName());
    if (view == null || view.getDefinition().hashContent() != message.contentHash()) {
      throw createRefusal("this process has another definition of view " + message.viewName());
    }
    Session session =
        message.sequenceNumber() == 0
            ? sessions.computeIfAbsent(key, _ -> new Session(key, view))
            : sessions.get(key);
    if (session == null) {
      throw createRefusal("this process has no earlier message of import " + message.importId());
    }
    session.addMessage(message);
  }

  public void discardImport(String importId) {
    closeSessions(session -> session.key.importId().equals(importId));
    for (StoredView view : views.values()) {
      for (Slice slice : view.listSlices()) {
        slice.runOrDiscard(() -> slice.getImports().discardStaged(importId));
      }
    }
  }

  /** Gives up the imports whose importer has gone. */
  public void expireSessions() {
    closeSessions(session -> session.expiry.isExpired());
  }

  private void closeSessions(Predicate<Session> isSelected) {
    sessions.values().stream().filter(isSelected).forEach(Session::close);
  }

  @Override
  public void close() {
    threads.close();
    closeSessions(_ -> true);
  }

  /** Before its first documents, a cluster has neither searches nor a layout that fits. */
  private boolean hasDocuments() {
    return views.values().stream()
        .flatMap(view -> view.listSlices().stream())
        .anyMatch(slice -> slice.getDocumentCount() > 0);
  }

  private static DocfedException createRefusal(String message) {
    return new DocfedException(ErrorCode.SOURCE_UNREACHABLE, message);
  }

  /** One import of one view, into the slices that existed at its first message. */
  private final class Session implements BulkLoad {
    private final Key key;
    private final List<Part> parts = new ArrayList<>();
    private final DocumentDecoder decoder;
    private long remainingDocumentCount;
    private int nextSequenceNumber;
    private volatile Deadline expiry = Deadline.after(IDLE_TIMEOUT);

    /** The range is the slice's at the start. It can only narrow. */
    private record Part(IdRange range, SliceImports.Load load) {}

    Session(Key key, StoredView view) {
      this.key = key;
      decoder =
          new DocumentDecoder(view.getDefinition().schema(), view.getDefinition().source(), this);

      for (Slice slice : view.listSlices()) {
        SliceImports.Load load = slice.getImports().tryBeginLoad(key.importId());
        if (load != null) {
          parts.add(new Part(slice.getRange(), load));
        }
      }
      remainingDocumentCount = hasDocuments() ? MAX_DOCUMENT_COUNT : settings.getMaxGapCount();
    }

    synchronized void addMessage(StagingMessage message) {
      boolean continues = false;
      try {
        if (message.sequenceNumber() != nextSequenceNumber++) {
          throw createRefusal(
              "message %d of import %s is out of sequence"
                  .formatted(message.sequenceNumber(), key.importId()));
        }
        expiry = Deadline.after(IDLE_TIMEOUT);
        decoder.readChunk(message.documents());
        IdList omittedIds = message.omittedIds();
        continues = omittedIds == null;
        if (omittedIds != null) {
          var _ = decoder.finish();
          parts.forEach(
              part -> part.load().finish(message.range(), omittedIds.within(part.range())));
        }
      } finally {
        if (!continues) {
          close();
        }
      }
    }

    @Override
    public void add(Document document) {
      if (remainingDocumentCount-- == 0) {
        throw createRefusal(
            "import " + key.importId() + " is built as new slices, because of its size");
      }
      for (Part part : parts) {
        if (part.range().contains(document.id())) {
          part.load().addDocument(document);
        }
      }
    }

    @Override
    public void finish() {}

    @Override
    public synchronized void close() {
      sessions.remove(key, this);
      nextSequenceNumber = -1;
      try (Closer closer = Closer.create()) {
        parts.forEach(part -> closer.register(part.load()::close));
        parts.clear();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
