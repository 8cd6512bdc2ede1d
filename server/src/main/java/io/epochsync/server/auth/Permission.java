package io.epochsync.server.auth;

import io.epochsync.protocol.Identifiers;
import java.util.stream.Stream;

/** What a token permits. */
public enum Permission {
  /** Sync as a tablet. */
  DEVICE("a device claim"),
  /** Change teams, members, devices and assignments. */
  ACCESS("admin:access"),
  /** Read patients, held writes and listings. */
  READ("admin:read"),
  /** Push to any patient, import, and release or discard held writes. */
  WRITE("admin:write"),
  /** Purge data and read the progress of purges. */
  PURGE("admin:purge"),
  /** Place and release legal holds. */
  LEGAL_HOLD("admin:legal-hold"),
  /** Read the change export, which has every patient. */
  EXPORT("admin:export"),
  /** Operate the cluster. */
  CLUSTER("admin:cluster"),
  /** Read and decide the held writes of the teams that the token names. */
  REVIEW("review:TEAM");

  static final String REVIEW_PREFIX = "review:";

  private final String requirement;

  Permission(String requirement) {
    this.requirement = requirement;
  }

  /** Returns the scope or the claim that grants this permission. */
  public String getRequirement() {
    return requirement;
  }

  public static boolean isKnownScope(String scope) {
    return REVIEW.isGrantedByScope(scope)
        ? Identifiers.isValid(scope.substring(REVIEW_PREFIX.length()))
        : Stream.of(values()).anyMatch(permission -> permission.isGrantedByScope(scope));
  }

  boolean isGrantedByScope(String scope) {
    return this == REVIEW
        ? scope.startsWith(REVIEW_PREFIX)
        : this != DEVICE && (scope.equals("admin") || scope.equals(requirement));
  }
}
