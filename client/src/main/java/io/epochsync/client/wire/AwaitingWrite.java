package io.epochsync.client.wire;

import io.epochsync.protocol.MutationResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A held write of any user, without its values.
 *
 * @param reason why it is held, such as {@code access_revoked}
 * @param heldAt its arrival at the server, in RFC 3339 format
 * @param conflicts the rules that it violates and what its release would replace, or null unless
 *     this client's user wrote it
 */
public record AwaitingWrite(
    String key,
    String user,
    String reason,
    String heldAt,
    @Nullable List<MutationResult.Conflict> conflicts) {}
