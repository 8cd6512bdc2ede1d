package io.epochsync.client.runtime;

import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.PushCodec;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends HTTP requests for a client. It applies no timeout and no retry; the client does. */
public interface Transport extends AutoCloseable {
  /** The value to send in the header {@code Epochsync-Client} of each request. */
  String CLIENT_VERSION = "java/0.5.0";

  /**
   * A request whose {@code body} has the type {@link #getContentType}. The transport decodes a
   * response that has {@code Content-Encoding: gzip}.
   *
   * @param tokenSupplier gives the bearer token, or null for a request without one; it can block,
   *     so {@link #send} must not wait for it. If it throws, the request must fail without being
   *     sent
   * @param history the value of the header {@code Epochsync-History}, or null for none
   */
  record Request(
      String method,
      String baseUrl,
      String path,
      String accept,
      byte @Nullable [] body,
      Supplier<@Nullable String> tokenSupplier,
      @Nullable String history) {
    /** Creates a GET, or with {@code body} a POST, that names no history. */
    public Request(
        String baseUrl,
        String path,
        String accept,
        byte @Nullable [] body,
        Supplier<@Nullable String> tokenSupplier) {
      this(body == null ? "GET" : "POST", baseUrl, path, accept, body, tokenSupplier, null);
    }

    /** Returns the media type of {@code body}. A push has that of its response. */
    public String getContentType() {
      if (method.equals("PUT")) {
        return AttachmentDescriptor.CHUNK_MEDIA_TYPE;
      }
      return accept.equals(PushCodec.MEDIA_TYPE) ? accept : "application/json";
    }
  }

  /**
   * Receives {@link #onHeaders}, any number of {@link #onData} and {@link #onEnd}; or {@link
   * #onFailure} at any point. Calls come from one thread at a time and never from inside {@link
   * #send}. They return when the data is stored, which is the client's backpressure.
   */
  interface ResponseHandler {
    /** A further part of the request body was written to the connection. */
    default void onUploadProgress() {}

    /** A byte of a {@link io.epochsync.protocol.DeferredResponse} has arrived before its head. */
    default void onKeepalive() {}

    /** Precedes {@link #onHeaders} if the response has the header {@code Epochsync-History}. */
    default void onHistory(String history) {}

    /** Precedes {@link #onHeaders} if the response has the header {@code Epochsync-Backlog}. */
    default void onBacklog(String headerValue) {}

    /** Precedes {@link #onHeaders} if the response has the header {@code Date}. */
    default void onDate(long epochMillis) {}

    void onHeaders(int status, @Nullable String retryAfter);

    /** Consumes all of {@code data}, which the transport can reuse afterwards. */
    void onData(ByteBuffer data);

    void onEnd();

    void onFailure(String detail);
  }

  /**
   * Starts {@code request} without blocking. The client ignores calls that follow a cancellation.
   */
  Cancellable send(Request request, ResponseHandler handler);

  /** Closes the pooled connections, which may be half-open after another one has timed out. */
  default void closeIdleConnections() {}

  @Override
  default void close() {}
}
