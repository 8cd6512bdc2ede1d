package io.epochsync.client.runtime;

import io.epochsync.protocol.Backlog;
import io.epochsync.protocol.DeferredResponse;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.PullRequest;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.X509TrustManager;
import okhttp3.Call;
import okhttp3.Headers;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.BufferedSink;
import org.jspecify.annotations.Nullable;

/** A transport on OkHttp with one daemon thread for each open request. Thread-safe. */
public final class HttpTransport implements Transport {
  /** How long a node may take to accept a TCP connection. */
  public static final int CONNECT_TIMEOUT_SECONDS = 5;

  private static final int READ_BUFFER_BYTES = 16 << 10;
  private static final int WRITE_CHUNK_BYTES = 8 << 10;

  private final OkHttpClient httpClient;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DaemonThreadFactory("epochsync-http"));

  /** Creates a transport that trusts {@code trustStore}, or the platform's authorities if null. */
  public HttpTransport(@Nullable KeyStore trustStore) {
    OkHttpClient.Builder builder =
        new OkHttpClient.Builder()
            .socketFactory(new TunedSocketFactory())
            .followRedirects(false)
            .connectTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .readTimeout(0, TimeUnit.SECONDS)
            .writeTimeout(0, TimeUnit.SECONDS);
    if (trustStore != null) {
      try {
        X509TrustManager trustManager = TrustStores.createTrustManager(trustStore);
        builder.sslSocketFactory(
            TrustStores.createSslContext(trustManager).getSocketFactory(), trustManager);
      } catch (GeneralSecurityException e) {
        throw new IllegalArgumentException("trustStore is not usable: " + e.getMessage(), e);
      }
    }
    httpClient = builder.build();
  }

  @Override
  public Cancellable send(Request request, ResponseHandler handler) {
    Exchange exchange = new Exchange(request, handler);
    executor.execute(exchange);
    return exchange;
  }

  @Override
  public void closeIdleConnections() {
    // Closing a TLS connection writes to it, which can block.
    executor.execute(httpClient.connectionPool()::evictAll);
  }

  @Override
  public void close() {
    executor.shutdown();
    httpClient.connectionPool().evictAll();
  }

  /** Converts a date, which a proxy can send, to seconds by the clock of its sender. */
  private static @Nullable String readRetryAfter(Headers headers) {
    Date retryDate = headers.getDate("Retry-After");
    if (retryDate == null) {
      return headers.get("Retry-After");
    }
    Date responseDate = headers.getDate("Date");
    Instant now = responseDate == null ? Instant.now() : responseDate.toInstant();
    return Long.toString(Math.max(0, now.until(retryDate.toInstant(), ChronoUnit.SECONDS)));
  }

  /** A body that reports each chunk that the connection has accepted. */
  private static final class ProgressBody extends RequestBody {
    private final MediaType mediaType;
    private final byte[] bytes;
    private final ResponseHandler handler;

    ProgressBody(String contentType, byte[] bytes, ResponseHandler handler) {
      mediaType = MediaType.get(contentType);
      this.bytes = bytes;
      this.handler = handler;
    }

    @Override
    public MediaType contentType() {
      return mediaType;
    }

    @Override
    public long contentLength() {
      return bytes.length;
    }

    @Override
    public void writeTo(BufferedSink sink) throws IOException {
      for (int offset = 0; offset < bytes.length; offset += WRITE_CHUNK_BYTES) {
        sink.write(bytes, offset, Math.min(WRITE_CHUNK_BYTES, bytes.length - offset));
        handler.onUploadProgress();
      }
    }
  }

  private final class Exchange implements Runnable, Cancellable {
    private final Request request;
    private final ResponseHandler handler;
    private final byte[] array = new byte[READ_BUFFER_BYTES];
    private volatile @Nullable Call call;
    private volatile boolean isCancelled;

    Exchange(Request request, ResponseHandler handler) {
      this.request = request;
      this.handler = handler;
    }

    @Override
    public void cancel() {
      isCancelled = true;
      Call startedCall = call;
      if (startedCall != null) {
        startedCall.cancel();
      }
    }

    @Override
    public void run() {
      Call newCall;
      try {
        newCall = httpClient.newCall(buildRequest());
      } catch (RuntimeException e) {
        // The application's token supplier can throw anything.
        handler.onFailure("cannot build the request to " + request.baseUrl() + ": " + e);
        return;
      }
      call = newCall;
      if (isCancelled) {
        return;
      }
      try (Response response = newCall.execute()) {
        InputStream body = Objects.requireNonNull(response.body()).byteStream();
        ByteBuffer buffer = ByteBuffer.allocate(0);
        if (DeferredResponse.isEnvelope(response.code(), response.header("Content-Type"))) {
          buffer = readDeferredHead(body);
        } else {
          reportHead(response.code(), response.headers());
        }
        for (; buffer != null; buffer = readChunk(body)) {
          if (buffer.hasRemaining()) {
            handler.onData(buffer);
          }
        }
      } catch (IOException | MalformedDataException e) {
        handler.onFailure("request to " + request.baseUrl() + " failed: " + e);
        return;
      }
      handler.onEnd();
    }

    /** Returns the bytes that have followed the head. */
    private ByteBuffer readDeferredHead(InputStream body) throws IOException {
      DeferredResponse deferred = new DeferredResponse();
      ByteBuffer buffer = ByteBuffer.allocate(0);
      while (!deferred.readHead(buffer)) {
        handler.onKeepalive();
        buffer = readChunk(body);
        if (buffer == null) {
          throw new EOFException("a deferred response ended before its head");
        }
      }
      Headers.Builder headers = new Headers.Builder();
      try {
        deferred.getHeaders().forEach(headers::add);
      } catch (IllegalArgumentException e) {
        throw new ProtocolException("a deferred response has an invalid header: " + e.getMessage());
      }
      reportHead(deferred.getStatus(), headers.build());
      return buffer;
    }

    /** Reads into {@code array}. Returns null at the end of {@code body}. */
    private @Nullable ByteBuffer readChunk(InputStream body) throws IOException {
      int length = body.read(array);
      return length < 0 ? null : ByteBuffer.wrap(array, 0, length);
    }

    private void reportHead(int status, Headers headers) {
      String history = headers.get(PullRequest.HISTORY_HEADER);
      if (history != null) {
        handler.onHistory(history);
      }
      String backlog = headers.get(Backlog.HEADER);
      if (backlog != null) {
        handler.onBacklog(backlog);
      }
      Date date = headers.getDate("Date");
      if (date != null) {
        handler.onDate(date.toInstant().toEpochMilli());
      }
      handler.onHeaders(status, readRetryAfter(headers));
    }

    private okhttp3.Request buildRequest() {
      okhttp3.Request.Builder builder =
          new okhttp3.Request.Builder()
              .url(BaseUrls.requireSecure(request.baseUrl()) + request.path())
              .header(PullRequest.CLIENT_HEADER, CLIENT_VERSION)
              .header("Accept", request.accept() + ", " + DeferredResponse.MEDIA_TYPE);
      if (request.history() != null) {
        builder.header(PullRequest.HISTORY_HEADER, request.history());
      }
      String token = request.tokenSupplier().get();
      if (token != null) {
        builder.header("Authorization", "Bearer " + token);
      }
      byte[] body = request.body();
      return (body == null
              ? builder
              : builder.method(
                  request.method(), new ProgressBody(request.getContentType(), body, handler)))
          .build();
    }
  }
}
