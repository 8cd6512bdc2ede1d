package io.epochsync.bench.load;

/** Signs tokens that the cluster under test accepts for the length of a run. Thread-safe. */
public interface TokenIssuer {
  String createDeviceToken(String user, String device);

  String createAdminToken(String user);
}
