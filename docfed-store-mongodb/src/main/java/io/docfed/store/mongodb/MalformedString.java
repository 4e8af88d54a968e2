package io.docfed.store.mongodb;

import com.google.common.base.Utf8;
import com.mongodb.MongoClientSettings;
import java.util.HexFormat;
import org.bson.BsonBinaryReader;
import org.bson.BsonBinaryWriter;
import org.bson.BsonReader;
import org.bson.BsonString;
import org.bson.BsonWriter;
import org.bson.codecs.Codec;
import org.bson.codecs.DecoderContext;
import org.bson.codecs.EncoderContext;
import org.bson.codecs.configuration.CodecRegistries;
import org.bson.codecs.configuration.CodecRegistry;
import org.bson.io.BsonInput;
import org.bson.io.BsonInputMark;
import org.bson.io.BsonOutput;

/**
 * A BSON string that is not UTF-8. The server stores such bytes, and the driver's own codec would
 * replace them by U+FFFD, so that different strings became equal. Its value is the bytes in hex.
 */
public final class MalformedString extends BsonString {
  /** Decodes such strings as this class, and encodes them with their original bytes. */
  public static final CodecRegistry CODECS =
      CodecRegistries.fromRegistries(
          CodecRegistries.fromCodecs(new StringCodec()),
          MongoClientSettings.getDefaultCodecRegistry());

  private final byte[] bytes;

  private MalformedString(byte[] bytes) {
    super("0x" + HexFormat.of().formatHex(bytes));
    this.bytes = bytes;
  }

  private static final class StringCodec implements Codec<BsonString> {
    @Override
    public BsonString decode(BsonReader reader, DecoderContext context) {
      if (!(reader instanceof BsonBinaryReader binaryReader)) {
        return new BsonString(reader.readString());
      }
      BsonInput input = binaryReader.getBsonInput();
      BsonInputMark start = input.getMark(Integer.MAX_VALUE);
      String text = reader.readString();
      if (text.indexOf('\uFFFD') < 0) {
        return new BsonString(text);
      }
      start.reset();
      byte[] bytes = new byte[input.readInt32() - 1];
      input.readBytes(bytes);
      input.skip(1);
      return Utf8.isWellFormed(bytes) ? new BsonString(text) : new MalformedString(bytes);
    }

    @Override
    public void encode(BsonWriter writer, BsonString value, EncoderContext context) {
      if (value instanceof MalformedString malformed
          && writer instanceof BsonBinaryWriter binaryWriter) {
        // A placeholder of the same length makes the writer emit the type, the name and the length.
        writer.writeString("?".repeat(malformed.bytes.length));
        BsonOutput output = binaryWriter.getBsonOutput();
        output.truncateToPosition(output.getPosition() - malformed.bytes.length - 1);
        output.writeBytes(malformed.bytes);
        output.writeByte(0);
      } else {
        writer.writeString(value.getValue());
      }
    }

    @Override
    public Class<BsonString> getEncoderClass() {
      return BsonString.class;
    }
  }
}
