package io.epochsync.server.http;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.Caller;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Frame;
import io.epochsync.server.auth.Principal;
import io.epochsync.server.json.Parameters;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An authorized request with its whole body. Getters throw {@link ApiException} for invalid input.
 *
 * @param principal null if the route needs no token, or if it accepts an expired one and got none
 * @param acceptHeader the {@code Accept} header if the route returns record data, or else empty
 * @param contentType the {@code Content-Type} header, or empty
 * @param clientHeader the client's name and version, if the route returns record data
 * @param call null unless the route is an administrator's change
 * @param isAbandoned returns, on any thread, whether the client has closed the connection
 * @param bulkPushRefusal admits the request as a bulk push and returns null, or returns its refusal
 */
public record Request(
    Router.Match match,
    @Nullable Principal principal,
    String acceptHeader,
    String contentType,
    @Nullable String clientHeader,
    byte[] body,
    @Nullable AdminCall call,
    BooleanSupplier isAbandoned,
    Supplier<@Nullable ApiException> bulkPushRefusal) {
  private static final Pattern BUNDLES_MEDIA_RANGE =
      Pattern.compile(Pattern.quote(Frame.MEDIA_TYPE) + " *; *bundles=1\\b");
  private static final int DEFAULT_LIMIT = 1000;
  private static final int MAX_LIMIT = 10_000;

  public Caller getCaller() {
    return requireNonNull(principal).caller();
  }

  /** Returns the user of an administrator's or a reviewer's token, or null. */
  public @Nullable String findAdministrator() {
    return principal == null || principal.isDeviceOnly() ? null : principal.caller().user();
  }

  public AdminCall getCall() {
    return requireNonNull(call);
  }

  /** Returns whether the request asks for any version of the binary stream. */
  public boolean acceptsFrames() {
    return acceptHeader.contains(Frame.OUTDATED_MEDIA_TYPE);
  }

  public boolean acceptsOnlyOutdatedFrames() {
    return acceptsFrames() && !acceptHeader.contains(Frame.MEDIA_TYPE);
  }

  public boolean acceptsBundles() {
    return BUNDLES_MEDIA_RANGE.matcher(acceptHeader).find();
  }

  Request withCall(AdminCall newCall) {
    return new Request(
        match,
        principal,
        acceptHeader,
        contentType,
        clientHeader,
        body,
        newCall,
        isAbandoned,
        bulkPushRefusal);
  }

  /** Returns the subject of the token. */
  public String getActor() {
    return getCaller().user();
  }

  /** Returns the path segment {@code {name}}, which is a valid identifier. */
  public String getPathParameter(String name) {
    return match.getPathParameter(name);
  }

  public @Nullable String findQuery(String name) {
    List<String> values = match.query().get(name);
    return values == null ? null : values.getFirst();
  }

  /** Returns the parameter {@code allowPartial} of a listing, which is false by default. */
  public boolean allowsPartial() {
    String text = findQuery("allowPartial");
    if (text != null && !text.equals("true") && !text.equals("false")) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "allowPartial must be true or false");
    }
    return "true".equals(text);
  }

  public @Nullable String findQueryIdentifier(String name) {
    String value = findQuery(name);
    return value == null ? null : Parameters.requireIdentifier(name, value);
  }

  public @Nullable String findQueryIdentity(String name) {
    String value = findQuery(name);
    return value == null ? null : Parameters.requireIdentity(name, value);
  }

  /** Returns the {@code limit} query parameter of a paged listing. */
  public int getLimit() {
    String text = findQuery("limit");
    if (text == null) {
      return DEFAULT_LIMIT;
    }
    if (!text.matches("[1-9][0-9]{0,8}") || Integer.parseInt(text) > MAX_LIMIT) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "limit must be an integer from 1 to " + MAX_LIMIT);
    }
    return Integer.parseInt(text);
  }

  /** Parses the body, which may have only {@code members}. */
  public Parameters parseBody(String... members) {
    return Parameters.parse(body, members);
  }

  /** Returns whether any thread may parse the body, so that it need not wait behind bulk pushes. */
  public boolean hasSmallBody() {
    return body.length <= Admission.SMALL_BODY_BYTES;
  }
}
