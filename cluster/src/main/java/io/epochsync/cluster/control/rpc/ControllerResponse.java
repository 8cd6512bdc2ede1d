package io.epochsync.cluster.control.rpc;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Tag;

/** The answer to a {@link ControllerRequest}. */
public sealed interface ControllerResponse {
  /**
   * The request succeeded. {@code changes} bring the sender's {@link StateCache} to {@code
   * version}, at which the state has {@code digest}.
   */
  record Success(byte[] changes, long version, long digest, byte[] body)
      implements ControllerResponse {}

  /** The request was refused and changed nothing. */
  record Refusal(ErrorCode code, String detail) implements ControllerResponse {}

  /** The receiver does not lead. {@code leaderNode} can be {@link RaftGroup#NO_LEADER}. */
  record Redirect(int leaderNode) implements ControllerResponse {}

  /** The sender's cache is ahead of a confirmed leader, so the controller has lost changes. */
  record Rollback() implements ControllerResponse {}

  /** The receiver has relayed the request, and {@code leaderNode} has sent {@code response}. */
  record Relayed(int leaderNode, byte[] response) implements ControllerResponse {}

  /** The ordinals are part of the format, so new types go last. */
  enum Type {
    @Tag(0)
    SUCCESS,
    @Tag(1)
    REFUSAL,
    @Tag(2)
    REDIRECT,
    @Tag(3)
    ROLLBACK,
    @Tag(4)
    RELAYED
  }

  static ControllerResponse decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return switch (reader.readEnum(Type.values())) {
      case SUCCESS ->
          new Success(
              reader.readBytes(), reader.readVarint(), reader.readLong(), reader.readBytes());
      case RELAYED -> new Relayed(reader.readVarintAsInt(), reader.readBytes());
      case ROLLBACK -> new Rollback();
      case REFUSAL -> new Refusal(ErrorCode.valueOf(reader.readString()), reader.readString());
      case REDIRECT -> new Redirect((int) reader.readSignedVarint());
    };
  }

  default byte[] encode() {
    ByteWriter writer = new ByteWriter();
    switch (this) {
      case Success(byte[] changes, long version, long digest, byte[] body) ->
          writer
              .writeEnum(Type.SUCCESS)
              .writeBytes(changes)
              .writeVarint(version)
              .writeLong(digest)
              .writeBytes(body);
      case Relayed(int leaderNode, byte[] response) ->
          writer.writeEnum(Type.RELAYED).writeVarint(leaderNode).writeBytes(response);
      case Rollback _ -> writer.writeEnum(Type.ROLLBACK);
      case Refusal(ErrorCode code, String detail) ->
          writer.writeEnum(Type.REFUSAL).writeString(code.name()).writeString(detail);
      case Redirect(int leaderNode) ->
          writer.writeEnum(Type.REDIRECT).writeSignedVarint(leaderNode);
    }
    return writer.toByteArray();
  }
}
