package io.epochsync.bench.net;

import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.protocol.PushCodec;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.ByteBuffer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request.
 *
 * @param token the bearer token, or the empty string
 * @param pageStream if present, asks for binary pages and consumes the body of a 200 response on
 *     the connection's event loop, with the {@link Response#earliestArrivalMicros} of each part
 */
public record Request(
    HttpMethod method,
    String path,
    String token,
    String contentType,
    byte[] body,
    @Nullable ObjLongConsumer<ByteBuffer> pageStream) {
  public static final String JSON = "application/json";

  public static Request createGet(String path, String token) {
    return createJson(HttpMethod.GET, path, token, new byte[0]);
  }

  /** Returns the push whose {@code body} {@link PushCodec} has encoded. */
  public static Request createPush(String token, byte[] body) {
    return new Request(
        HttpMethod.POST, RequestEncoder.PUSH_PATH, token, PushCodec.MEDIA_TYPE, body, null);
  }

  public Request withPath(String newPath) {
    return new Request(method, newPath, token, contentType, body, pageStream);
  }

  public static Request createJson(HttpMethod method, String path, String token, byte[] body) {
    return new Request(method, path, token, JSON, body, null);
  }
}
