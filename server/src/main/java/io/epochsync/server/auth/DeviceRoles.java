package io.epochsync.server.auth;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The roles in a tablet's token. A malformed claim fails only the calls that need them, so that
 * removals still arrive.
 *
 * @param fault why the claim is malformed, or null
 */
public record DeviceRoles(Set<String> names, @Nullable String fault) {
  public static final int MAX_COUNT = 32;
  public static final DeviceRoles NONE = new DeviceRoles(Set.of(), null);

  /** {@code names} are the values of {@code claim}, or null if it has another type. */
  static DeviceRoles of(String claim, @Nullable List<String> names) {
    if (names == null) {
      return new DeviceRoles(Set.of(), RoleMapping.describeMalformedClaim(claim));
    }
    return names.size() > MAX_COUNT
        ? new DeviceRoles(
            Set.of(),
            "the token's %s has %d roles, expected at most %d"
                .formatted(claim, names.size(), MAX_COUNT))
        : names.isEmpty() ? NONE : new DeviceRoles(Set.copyOf(names), null);
  }

  /** Returns the names, or throws a refusal of the token. */
  public Set<String> requireNames() {
    if (fault != null) {
      throw Authenticator.createRefusal(fault);
    }
    return names;
  }
}
