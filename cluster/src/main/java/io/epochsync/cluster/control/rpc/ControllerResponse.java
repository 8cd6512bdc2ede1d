package io.epochsync.cluster.control.rpc;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;

/** The answer to a {@link ControllerRequest}. */
public sealed interface ControllerResponse {
  /** The request succeeded. {@code changes} update the sender's {@link StateCache}. */
  record Success(byte[] changes, byte[] body) implements ControllerResponse {}

  /** The request was refused and changed nothing. */
  record Refusal(ErrorCode code, String detail) implements ControllerResponse {}

  /** The receiver does not lead. {@code leaderNode} can be {@link RaftGroup#NO_LEADER}. */
  record Redirect(int leaderNode) implements ControllerResponse {}

  /** The ordinals are part of the format, so new types go last. */
  enum Type {
    SUCCESS,
    REFUSAL,
    REDIRECT
  }

  static ControllerResponse decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return switch (reader.readEnum(Type.values())) {
      case SUCCESS -> new Success(reader.readBytes(), reader.readBytes());
      case REFUSAL -> new Refusal(ErrorCode.valueOf(reader.readString()), reader.readString());
      case REDIRECT -> new Redirect((int) reader.readSignedVarint());
    };
  }

  default byte[] encode() {
    ByteWriter writer = new ByteWriter();
    switch (this) {
      case Success(byte[] changes, byte[] body) ->
          writer.writeEnum(Type.SUCCESS).writeBytes(changes).writeBytes(body);
      case Refusal(ErrorCode code, String detail) ->
          writer.writeEnum(Type.REFUSAL).writeString(code.name()).writeString(detail);
      case Redirect(int leaderNode) ->
          writer.writeEnum(Type.REDIRECT).writeSignedVarint(leaderNode);
    }
    return writer.toByteArray();
  }
}
