package io.epochsync.server.auth;

import com.nimbusds.jwt.JWTClaimsSet;
import io.epochsync.server.config.ConfigException;
import io.epochsync.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates the roles in a token into scopes. Immutable. */
final class RoleMapping {
  /**
   * At the end of a role it matches any suffix, and in that role's scopes it stands for the suffix.
   */
  private static final String WILDCARD = "*";

  private final String claim;
  private final Map<String, List<String>> scopesByRole;

  /** Throws {@link ConfigException} if a role has an unknown scope. */
  RoleMapping(NodeConfig.Auth config) {
    claim = config.roleClaim();
    scopesByRole = config.roles();
    scopesByRole.forEach(
        (role, scopes) -> scopes.forEach(scope -> requireScope(role, String.valueOf(scope))));
  }

  List<String> readScopes(JWTClaimsSet claims) {
    List<String> roles = findRoles(claims, claim);
    if (roles == null) {
      throw Authenticator.createRefusal(describeMalformedClaim(claim));
    }
    return scopesByRole.isEmpty()
        ? roles
        : roles.stream().flatMap(role -> listScopes(role).stream()).toList();
  }

  /** Returns the values of the claim at {@code path}, or null if it is malformed. */
  static @Nullable List<String> findRoles(JWTClaimsSet claims, String path) {
    return switch (findClaim(claims.getClaims(), path)) {
      case null -> List.of();
      case String text -> Stream.of(text.split(" ", -1)).filter(role -> !role.isEmpty()).toList();
      case List<?> values when values.stream().allMatch(String.class::isInstance) ->
          values.stream().map(String.class::cast).toList();
      default -> null;
    };
  }

  static String describeMalformedClaim(String path) {
    return "the token's " + path + " must be a string or an array of strings";
  }

  private List<String> listScopes(String role) {
    List<String> granted = new ArrayList<>();
    scopesByRole.forEach(
        (pattern, scopes) -> {
          int prefixLength = pattern.length() - 1;
          if (pattern.endsWith(WILDCARD) && role.regionMatches(0, pattern, 0, prefixLength)) {
            scopes.forEach(
                scope -> granted.add(scope.replace(WILDCARD, role.substring(prefixLength))));
          } else if (pattern.equals(role)) {
            granted.addAll(scopes);
          }
        });
    return granted;
  }

  /** Dots in {@code path} separate nested members, but can also be part of a name such as a URL. */
  private static @Nullable Object findClaim(Map<?, ?> members, String path) {
    Object value = members.get(path);
    for (int index = path.indexOf('.');
        value == null && index >= 0;
        index = path.indexOf('.', index + 1)) {
      if (members.get(path.substring(0, index)) instanceof Map<?, ?> nested) {
        value = findClaim(nested, path.substring(index + 1));
      }
    }
    return value;
  }

  private static void requireScope(String role, String scope) {
    if (!Permission.isKnownScope(
        role.endsWith(WILDCARD) ? scope.replace(WILDCARD, "TEAM") : scope)) {
      throw new ConfigException(
          "auth.roles."
              + role
              + " has '"
              + scope
              + "', expected a scope such as admin, admin:read or review:TEAM");
    }
  }
}
