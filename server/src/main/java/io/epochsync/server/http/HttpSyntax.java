package io.epochsync.server.http;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Date;

/** The limits and the interpretation of a request's head, and the date of a response. */
final class HttpSyntax {
  static final String CHUNKED_HEADER = "transfer-encoding: chunked\r\n";
  static final byte[] LAST_CHUNK = "0\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

  private static final int MAX_REQUEST_LINE_BYTES = 2 << 10;
  private static final int MAX_HEADER_BYTES = 8 << 10;
  private static final HttpHeadersFactory HEADERS_FACTORY =
      DefaultHttpHeadersFactory.headersFactory().withValueValidator(HttpSyntax::validateValue);

  private static volatile DateHeader dateHeader = new DateHeader(0, "");

  private record DateHeader(long epochSecond, String line) {}

  private HttpSyntax() {}

  /** {@code content} must not be empty, because that chunk ends a body. */
  static byte[] encodeChunk(byte[] content) {
    return new ByteWriter(content.length + 16)
        .writeRaw(
            (Integer.toHexString(content.length) + "\r\n").getBytes(StandardCharsets.US_ASCII))
        .writeRaw(content)
        .writeRaw(new byte[] {'\r', '\n'})
        .toByteArray();
  }

  /** Returns the header line with the current date, which is formatted once per second. */
  static String getDateHeader() {
    long epochSecond = System.currentTimeMillis() / 1000;
    DateHeader header = dateHeader;
    if (header.epochSecond != epochSecond) {
      Date date = Date.from(Instant.ofEpochSecond(epochSecond));
      header = new DateHeader(epochSecond, "date: " + DateFormatter.format(date) + "\r\n");
      dateHeader = header;
    }
    return header.line;
  }

  static void requireIdentityEncoding(HttpRequest head) {
    if (head.headers().contains(HttpHeaderNames.CONTENT_ENCODING)
        && !head.headers().getAll(HttpHeaderNames.CONTENT_ENCODING).stream()
            .allMatch("identity"::equalsIgnoreCase)) {
      throw new ApiException(
          ErrorCode.UNSUPPORTED_ENCODING,
          "Content-Encoding is not supported; send the body without gzip or other compression");
    }
  }

  static HttpRequestDecoder createDecoder() {
    return new HttpRequestDecoder(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setHeadersFactory(HEADERS_FACTORY)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(Limits.MAX_REQUEST_BYTES));
  }

  /** The decoder's message is left out, because it can quote a token or a part of a body. */
  static ApiException createRefusal(Throwable decoderFailure) {
    return decoderFailure instanceof TooLongFrameException
        ? new ApiException(
            ErrorCode.TOO_LARGE,
            "the request line exceeds "
                + MAX_REQUEST_LINE_BYTES
                + " bytes, or the headers exceed "
                + MAX_HEADER_BYTES
                + " bytes")
        : new ApiException(
            ErrorCode.INVALID_REQUEST,
            "the request line, a header or the chunk framing is not valid HTTP/1.1");
  }

  static boolean isKeepAlive(HttpRequest head) {
    return head.protocolVersion().equals(HttpVersion.HTTP_1_1) && HttpUtil.isKeepAlive(head);
  }

  /** Netty's validator makes a call for each character, so it gets only unusual values. */
  private static void validateValue(CharSequence value) {
    if (!(value instanceof String text && !text.startsWith(" ") && isPrintableAscii(text))) {
      DefaultHttpHeadersFactory.headersFactory().getValueValidator().validate(value);
    }
  }

  private static boolean isPrintableAscii(String text) {
    int signs = 0;
    for (byte character : text.getBytes(StandardCharsets.UTF_8)) {
      signs |= (character - ' ') | ('~' - character);
    }
    return signs >= 0;
  }
}
