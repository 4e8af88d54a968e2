package io.docfed.store.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.subquery.Selection;
import io.docfed.store.http.FakeService.Reply;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first page of /v1/items has record a and the tested header. The second has record b. */
class LinkHeaderTest extends LicencesFixture {
  @BeforeEach
  void configurePaging() {
    endpoint.putAll(
        Map.of(
            "path",
            "/v1/items",
            "paging",
            Map.of("type", "link", "page_size", 2, "stable_cursor", true)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "</v1/items?after=a>; title=\"<more>\"; rel=\"next\"",
        "</v1/items?after=a>; title=\"size < 3\"; rel=next",
        "</v1/items?after=a>; title=\"a, \\\"b\\\"; rel=prev\"; rel=next",
        "</other>; title=\"x; rel=next, y\"; rel=prev, </v1/items?after=a>; rel=next",
        "</other>; rel=prev\n</v1/items?after=a>; rel=next",
        "</other>; rel=prev; rel=next, </v1/items?after=a>; rel=next; rel=prev",
        "</other>; rel=\"next-archive\",, </v1/items?after=a>; rel=\"last  next\",",
        "</v1/items?after=a&x=1,2;3> ; crossorigin ; REL = NEXT",
        "</v1/items?after=a>; title*=UTF-8'de'n%c3%a4chste; rel=next",
        "</v1/items?after=a>; rel=\"http://www.iana.org/assignments/relation/next\"",
        "</other>; rel=next; anchor=\"#item\", </v1/items?after=a>; rel=next",
        "</other>; anchor=\"/v1/other\"; rel=next, </v1/items?after=a>; rel=next; anchor=\"items\"",
        "</v1/items?after=a>; rel=next; anchor=\"\"",
        "<?after=a>; rel=next",
        "<items?after=a#top>; rel=next",
        "<./items?after=a>; rel=next",
        "<../../../v1/items?after=a>; rel=next",
        "</v1/other/../items?after=a>; rel=next",
        "<//HOST/v1/items?after=a>; rel=next",
        "<HTTP://HOST/v1/items?after=a>; rel=next"
      })
  void followsTheNextLink(String header) {
    servePages(header.replace("//HOST", service.getUrl().replace("http:", "")));
    assertThat(count(Selection.of())).isEqualTo(2);
    assertThat(service.listCalls())
        .extracting(call -> call.path() + "?" + call.get("after", ""))
        .containsExactly("/v1/items?", "/v1/items?a", "/v1/items?a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "</other>; title=\"; rel=next,\"; rel=prev",
        "</other>; rel=next; anchor=\"/comments\"",
        "</other>; rev=next",
        "style.css; rel=stylesheet"
      })
  void endsWithoutANextLink(String header) {
    servePages(header);
    assertThat(count(Selection.of())).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/items?after=a; rel=next",
        "</v1/items?after=a; rel=next",
        "</v1/items?after=a> rel=next",
        "</other>; title=\"open, </v1/items?after=a>; rel=next",
        "</other>; rel=prev </v1/items?after=a>; rel=next"
      })
  void reportsAMalformedHeaderThatMayNameTheNextPage(String header) {
    servePages(header);
    assertCountFails(ErrorCode.SOURCE_ERROR, "not valid by RFC 8288");
  }

  private void servePages(String header) {
    service.setHandler(
        call ->
            call.parameters().containsKey("after")
                ? Reply.of(ONE_ROW.replace("\"a\"", "\"b\""))
                : new Reply(
                    call.path().equals("/v1/items") ? 200 : 404, ONE_ROW, Map.of("Link", header)));
  }
}
