package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.docfed.planner.sql.SqlScript;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class LexicalRulesTest {
  private OrdersFixture orders;

  @BeforeEach
  void createOrders(@TempDir Path directory) {
    orders = new OrdersFixture(20, directory);
  }

  static List<Arguments> listEquivalentExpressions() {
    return List.of(
        arguments("2 * 1_000", "2000"),
        arguments("1_0.2_5e0_1", "102.5"),
        arguments("0x10 + 0X_f_F + 0o17 + 0b101", "291"),
        arguments("-0x8000000000000000", "-9223372036854775808"),
        arguments("1 /* a /* b */ + 1 */ + 2", "3"),
        arguments("1 +/* a */2 *-- b\r3", "7"),
        arguments("1<-+-2", "true"),
        arguments("E'a\\tb\\'c''d\\\\e\\q'", "'a\tb''c''d\\eq'"),
        arguments("e'\\101\\x42\\xc3\\xa9\\u00e9\\U0001F600\\ud83d\\ude00\\xz'", "'ABéé😀😀xz'"),
        arguments("$$a'b\\$$ || $t$ $$ -- $tt$ $t$", "'a''b\\ $$ -- $tt$ '"),
        arguments("U&'\\0041\\+01F600\\\\' || u&'!0042' UESCAPE '!'", "'A😀\\B'"),
        arguments("'a' -- comment\n 'b'", "'ab'"),
        arguments("E'\\x4'\n'1\\t'", "'\0041\t'"),
        arguments("U&\"i\\0064\"", "id"));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentExpressions")
  void readsTokensAsPostgresqlDoes(String expression, String expected) {
    String sql = "SELECT (%s) AS value FROM orders WHERE id = 3";
    assertThat(orders.query(sql.formatted(expression)))
        .hasSize(1)
        .isEqualTo(orders.query(sql.formatted(expected)));
  }

  @Test
  void aNumberIsNotSplitIntoANumberAndAnAlias() {
    assertThat(orders.query("SELECT id * 1_000, 0x10 FROM orders WHERE id = 0b11"))
        .isEqualTo(orders.query("SELECT id * 1000, 16 FROM orders WHERE id = 3"));
  }

  static List<Arguments> listMalformedTokens() {
    return List.of(
        arguments("100abc", "trailing junk after numeric literal at or near \"100abc\""),
        arguments("1_", "trailing junk"),
        arguments("1__0", "trailing junk"),
        arguments("1._5", "trailing junk"),
        arguments("1e", "trailing junk"),
        arguments("0x", "trailing junk"),
        arguments("0b12", "trailing junk"),
        arguments("$1a", "trailing junk after parameter"),
        arguments("0x" + "f".repeat(900), "more than 800 digits"),
        arguments("1 /* /* */", "the opening /* is not closed"),
        arguments("$a$ x $b$", "the opening $a$ is not closed"),
        arguments("E'a\\'", "the opening ' is not closed"),
        arguments("E'\\0'", "U+0000"),
        arguments("E'\\ud83d'", "unpaired surrogate"),
        arguments("E'\\xff'", "not valid UTF-8"),
        arguments("E'\\u12'", "invalid Unicode escape"),
        arguments("U&'a' UESCAPE '+'", "invalid Unicode escape character"),
        arguments("1 \"\"", "a quoted identifier is empty"),
        arguments("'a' 'b'", "syntax error"),
        arguments("5 %- 2", "the operator %-"));
  }

  @ParameterizedTest
  @MethodSource("listMalformedTokens")
  void refusesMalformedTokens(String expression, String expectedMessage) {
    assertThat(orders.getError("SELECT " + expression)).contains(expectedMessage);
  }

  @Test
  void splitsAScriptOnlyAtSemicolonTokens() {
    assertThat(SqlScript.split("SELECT E'\\';'; /* /* ; */ ; */ SELECT $a$;$a$, 1x;; SELECT $$;"))
        .isEqualTo(new SqlScript(List.of("SELECT E'\\';'", "SELECT $a$;$a$, 1x"), "SELECT $$;"));
  }

  @Test
  @Timeout(60)
  void splitsRepetitiveTextInLinearTime() {
    for (String unit : List.of("+", "/*", "'a'\n", "$a", "u&'a' ", "*/**/")) {
      assertThat(SqlScript.split("SELECT " + unit.repeat(1_000_000)).statements()).isEmpty();
    }
  }
}
