package io.docfed.server.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the count of a request's headers, because each takes far more memory than its text. */
final class LimitedHeadersFactory implements HttpHeadersFactory {
  private static final int MAX_HEADER_COUNT = 100;

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders() {
      @CanIgnoreReturnValue
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() >= MAX_HEADER_COUNT) {
          throw new TooLongHttpHeaderException(
              "the request has more than " + MAX_HEADER_COUNT + " headers");
        }
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
