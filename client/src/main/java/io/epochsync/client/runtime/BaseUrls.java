package io.epochsync.client.runtime;

import okhttp3.HttpUrl;

/** Decides to which base URLs a token may be sent. */
public final class BaseUrls {
  private BaseUrls() {}

  /**
   * Returns {@code baseUrl} without a trailing slash.
   *
   * @throws IllegalArgumentException unless it is an https URL, or an http URL on loopback
   */
  public static String requireSecure(String baseUrl) {
    HttpUrl url = HttpUrl.parse(baseUrl);
    if (url == null) {
      throw new IllegalArgumentException(
          "base URL \"" + baseUrl + "\" must have the form https://HOST:PORT");
    }
    if (!url.isHttps() && !url.host().matches("localhost|::1|127(\\.[0-9]{1,3}){3}")) {
      throw new IllegalArgumentException(
          "base URL \""
              + baseUrl
              + "\" must use https, because its host is not a loopback address");
    }
    return baseUrl.endsWith("/") ? baseUrl.substring(0, baseUrl.length() - 1) : baseUrl;
  }
}
