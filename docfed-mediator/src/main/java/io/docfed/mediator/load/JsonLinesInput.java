package io.docfed.mediator.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.DocumentParser;
import io.docfed.model.json.JsonInput;
import io.docfed.model.value.Document;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One JSON document on each line. Lines end in LF, CRLF or CR, and blank lines are skipped. */
final class JsonLinesInput implements DocumentInput {
  static final int MAX_LINE_BYTES = 256 << 20;

  private static final int BATCH_BYTES = 1 << 20;
  private static final String FORMAT_HINT =
      "; expected JSON Lines, with one whole document on each line";

  private final String fileName;
  private final InputStream input;
  private final DocumentParser documentParser;
  private byte[] remainder = {};
  private long nextLine = 1;

  JsonLinesInput(String fileName, InputStream raw, DocumentParser documentParser)
      throws IOException {
    this.fileName = fileName;
    this.input = TextStreams.openUtf8(raw);
    this.documentParser = documentParser;
  }

  @Override
  public String getFileName() {
    return fileName;
  }

  @Override
  public @Nullable Batch readBatch() throws IOException {
    ByteWriter buffer = new ByteWriter(remainder.length + BATCH_BYTES);
    buffer.writeBytes(remainder);
    IntStream.Builder lineEnds = IntStream.builder();
    int end = 0;
    for (int scanned = 0; end == 0; ) {
      if (buffer.size() >= MAX_LINE_BYTES) {
        throw new Location(fileName, nextLine)
            .createError(
                ErrorCode.LIMIT_EXCEEDED,
                "the line is longer than " + MAX_LINE_BYTES + " bytes" + FORMAT_HINT);
      }
      boolean isLast = fill(buffer) < BATCH_BYTES;
      byte[] bytes = buffer.getArray();
      // The last byte waits for the next one, which distinguishes CR from CRLF.
      for (int limit = buffer.size() - 1; scanned < limit; scanned++) {
        if (bytes[scanned] == '\n' || (bytes[scanned] == '\r' && bytes[scanned + 1] != '\n')) {
          end = scanned + 1;
          lineEnds.add(end);
        }
      }
      if (isLast) {
        if (buffer.size() == 0) {
          return null;
        }
        end = buffer.size();
        lineEnds.add(end);
      }
    }
    remainder = Arrays.copyOfRange(buffer.getArray(), end, buffer.size());
    Lines lines = new Lines(buffer.getArray(), lineEnds.build().toArray(), nextLine);
    nextLine += lines.ends.length;
    return lines;
  }

  private int fill(ByteWriter buffer) {
    try {
      int count = input.readNBytes(buffer.reserve(BATCH_BYTES), buffer.size(), BATCH_BYTES);
      buffer.setSize(buffer.size() + count);
      return count;
    } catch (IOException e) {
      throw new Location(fileName, nextLine)
          .createError("the input is truncated or unreadable after this line: " + e.getMessage());
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private final class Lines implements Batch {
    private final byte[] bytes;
    private final int[] ends;
    private final long firstLine;

    Lines(byte[] bytes, int[] ends, long firstLine) {
      this.bytes = bytes;
      this.ends = ends;
      this.firstLine = firstLine;
    }

    @Override
    public int getByteCount() {
      return bytes.length;
    }

    @Override
    public void parseDocuments(ObjLongConsumer<Document> sink) {
      for (int i = 0; i < ends.length; i++) {
        int start = i == 0 ? 0 : ends[i - 1];
        Document document =
            parseLine(start, ends[i] - start, new Location(fileName, firstLine + i));
        if (document != null) {
          sink.accept(document, firstLine + i);
        }
      }
    }

    private @Nullable Document parseLine(int offset, int length, Location location) {
      try (JsonParser parser = JsonInput.MAPPER.createParser(bytes, offset, length)) {
        if (parser.nextToken() == null) {
          return null;
        }
        if (parser.currentToken() != JsonToken.START_OBJECT) {
          throw new DocfedException(
              ErrorCode.INVALID_REQUEST, "the line is not a JSON object" + FORMAT_HINT);
        }
        Document document = documentParser.readDocument(parser, null);
        if (parser.nextToken() != null) {
          throw new DocfedException(
              ErrorCode.INVALID_REQUEST, "content follows the document" + FORMAT_HINT);
        }
        return document;
      } catch (DocfedException e) {
        throw location.createError(e.getMessage());
      } catch (JsonProcessingException e) {
        // Jackson's advice names a setting that no user can change.
        String problem =
            e.getOriginalMessage()
                .replaceFirst(
                    ": enable `JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS`.*",
                    "; write it in quotes");
        throw location.createError(
            problem.startsWith("Unexpected end-of-input")
                ? "the line ends inside the document" + FORMAT_HINT
                : "invalid JSON: " + problem);
      } catch (IOException e) {
        throw location.createError("invalid text: " + e.getMessage());
      }
    }
  }
}
