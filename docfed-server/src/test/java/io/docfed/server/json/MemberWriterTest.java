package io.docfed.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.io.ByteWriter;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MemberWriterTest {
  @Test
  void writesEveryCharacterAsTheMapperDoes() {
    for (int code = 0; code <= Character.MAX_VALUE; code++) {
      String text = "a" + (char) code;
      ByteWriter output = new ByteWriter(1);

      new MemberWriter(output, '{').addString(text, text).endObject();

      assertThat(output.toByteArray()).isEqualTo(Json.encode(Json.createObject().put(text, text)));
    }
  }

  @Test
  void writesNestedObjectsAndEachTypeOfValue() {
    ByteWriter output = new ByteWriter(1);
    MemberWriter object =
        new MemberWriter(output, '{')
            .addTime("time", Instant.parse("2026-03-04T05:06:07.089123456Z"))
            .addStrings("list", Arrays.asList(null, 1, "x"));

    object
        .beginObject("inner")
        .addMillis("short", 7999)
        .addMillis("long", 1_234_000_000_000L)
        .endObject();
    object.addBoolean("flag", true).addLong("number", -5).addString("none", null).endObject();

    assertThat(new String(output.toByteArray(), UTF_8))
        .isEqualTo(
            """
            {"time":"2026-03-04T05:06:07.089123Z","list":[null,"1","x"],\
            "inner":{"short":0.007,"long":1234000.000},"flag":true,"number":-5,"none":null}\
            """);
  }
}
