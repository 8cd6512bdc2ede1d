package io.epochsync.core.team;

import java.util.List;

/**
 * A user's membership of a team.
 *
 * @param epoch the membership epoch, which is unique within the team
 * @param joinOffset the head of the feed at the grant; the user never receives earlier changes
 */
public record Member(
    String team, String user, long epoch, long joinOffset, List<String> revokedDevices) {}
