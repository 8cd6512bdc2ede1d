package io.epochsync.consensus.peer;

import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.log.Entry;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.log.MalformedRecordException;
import io.epochsync.consensus.peer.PeerMessage.GroupMessage;
import io.epochsync.consensus.peer.PeerMessage.RpcRequest;
import io.epochsync.consensus.peer.PeerMessage.RpcResponse;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The wire format of {@link PeerMessage}: a length, a type byte and fixed-width, big-endian fields.
 */
final class MessageCodec {
  /** The ordinals are part of the wire format. */
  private enum Type {
    RPC_REQUEST,
    RPC_RESPONSE,
    GROUP_MESSAGE,
    KEEPALIVE
  }

  /** The ordinals are part of the wire format. */
  private enum BodyType {
    APPEND,
    APPEND_ACCEPTED,
    APPEND_REJECTED,
    HEARTBEAT,
    HEARTBEAT_RESPONSE,
    VOTE_REQUEST,
    VOTE_RESPONSE,
    START_ELECTION,
    PROBE,
    PROBE_RESPONSE
  }

  private static final int QUIESCENT_GROUP_BYTES = 7;
  private static final Type[] TYPES = Type.values();
  private static final BodyType[] BODY_TYPES = BodyType.values();

  private MessageCodec() {}

  static void write(ByteBuf output, PeerMessage message) {
    int start = output.writeInt(0).writerIndex();
    writeMessage(output, message);
    output.setInt(start - Integer.BYTES, output.writerIndex() - start);
  }

  private static void writeMessage(ByteBuf output, PeerMessage message) {
    switch (message) {
      case RpcRequest request -> {
        writeType(output, Type.RPC_REQUEST)
            .writeLong(request.callId())
            .writeShort(request.group())
            .writeInt(request.type());
        Encoding.writeBytes(output, request.payload());
      }
      case RpcResponse response -> {
        writeType(output, Type.RPC_RESPONSE)
            .writeLong(response.callId())
            .writeBoolean(response.isFailure());
        Encoding.writeBytes(output, response.payload());
      }
      case PeerMessage.Keepalive keepalive -> {
        writeType(output, Type.KEEPALIVE).writeInt(keepalive.groups().size());
        for (PeerMessage.QuiescentGroup group : keepalive.groups()) {
          output.writeShort(group.group()).writeInt(group.term()).writeBoolean(group.isLeader());
        }
      }
      case GroupMessage envelope -> {
        writeType(output, Type.GROUP_MESSAGE)
            .writeShort(envelope.group())
            .writeLong(envelope.senderGeneration())
            .writeLong(envelope.targetGeneration())
            .writeInt(envelope.term());
        writeBody(output, envelope.body());
      }
    }
  }

  /**
   * Returns the messages of {@code frame} that this release can decode, and passes the error of
   * each other one to {@code errorHandler}.
   *
   * @throws MalformedRecordException if a message's length is invalid
   */
  static List<PeerMessage> readFrame(
      byte[] frame, Consumer<MalformedRecordException> errorHandler) {
    return Encoding.decode(
        frame,
        input -> {
          List<PeerMessage> messages = new ArrayList<>();
          while (input.isReadable()) {
            int length = Encoding.readCount(input, 1);
            try {
              messages.add(
                  Encoding.decode(frame, input.readerIndex(), length, MessageCodec::readMessage));
            } catch (MalformedRecordException e) {
              errorHandler.accept(e);
            }
            input.skipBytes(length);
          }
          return messages;
        });
  }

  private static PeerMessage readMessage(ByteBuf input) {
    return switch (Encoding.readEnum(input, TYPES)) {
      case RPC_REQUEST ->
          new RpcRequest(
              input.readLong(), input.readShort(), input.readInt(), Encoding.readBytes(input));
      case RPC_RESPONSE ->
          new RpcResponse(input.readLong(), input.readBoolean(), Encoding.readBytes(input));
      case KEEPALIVE ->
          new PeerMessage.Keepalive(
              Stream.generate(
                      () ->
                          new PeerMessage.QuiescentGroup(
                              input.readUnsignedShort(), input.readInt(), input.readBoolean()))
                  .limit(Encoding.readCount(input, QUIESCENT_GROUP_BYTES))
                  .toList());
      case GROUP_MESSAGE ->
          new GroupMessage(
              input.readUnsignedShort(),
              input.readLong(),
              input.readLong(),
              input.readInt(),
              readBody(input));
    };
  }

  private static ByteBuf writeType(ByteBuf output, Enum<?> type) {
    return output.writeByte(type.ordinal());
  }

  private static void writeBody(ByteBuf output, RaftMessage body) {
    switch (body) {
      case RaftMessage.Append append -> {
        append.previous().write(writeType(output, BodyType.APPEND));
        output
            .writeLong(append.commitIndex())
            .writeInt(append.attempt())
            .writeInt(append.entries().size());
        append.entries().forEach(entry -> entry.write(output));
      }
      case RaftMessage.AppendAccepted accepted ->
          writeType(output, BodyType.APPEND_ACCEPTED).writeLong(accepted.matchIndex());
      case RaftMessage.AppendRejected rejected ->
          writeType(output, BodyType.APPEND_REJECTED)
              .writeInt(rejected.attempt())
              .writeLong(rejected.suggestedNextIndex());
      case RaftMessage.Heartbeat heartbeat -> {
        heartbeat.committed().write(writeType(output, BodyType.HEARTBEAT));
        output.writeLong(heartbeat.sequence()).writeBoolean(heartbeat.hasWithheldEntries());
      }
      case RaftMessage.HeartbeatResponse response ->
          writeType(output, BodyType.HEARTBEAT_RESPONSE)
              .writeLong(response.sequence())
              .writeLong(response.lastIndex())
              .writeLong(response.appliedIndex())
              .writeLong(response.syncLatencyMillis())
              .writeBoolean(response.isDiskFull())
              .writeBoolean(response.isDiskExhausted())
              .writeBoolean(response.isStoreHung());
      case RaftMessage.VoteRequest request -> {
        writeType(output, BodyType.VOTE_REQUEST)
            .writeBoolean(request.isPreVote())
            .writeBoolean(request.isSticky());
        request.last().write(output);
      }
      case RaftMessage.VoteResponse response ->
          writeType(output, BodyType.VOTE_RESPONSE)
              .writeBoolean(response.isPreVote())
              .writeBoolean(response.isGranted());
      case RaftMessage.StartElection request ->
          request.last().write(writeType(output, BodyType.START_ELECTION));
      case RaftMessage.Probe probe ->
          writeType(output, BodyType.PROBE)
              .writeLong(probe.roundId())
              .writeBoolean(probe.hasLostMajority());
      case RaftMessage.ProbeResponse response -> {
        writeType(output, BodyType.PROBE_RESPONSE).writeLong(response.roundId());
        response.last().write(writeType(output, response.probeStatus()));
        output.writeLong(response.commitIndex());
        Encoding.writeMembers(output, response.initialVoters());
        response.committedConfiguration().write(output);
        response.configuration().write(output);
        output.writeInt(response.lostNodes().size());
        response.lostNodes().forEach(output::writeInt);
      }
    }
  }

  private static RaftMessage readBody(ByteBuf input) {
    return switch (Encoding.readEnum(input, BODY_TYPES)) {
      case APPEND ->
          new RaftMessage.Append(
              LogPosition.read(input), input.readLong(), input.readInt(), readEntries(input));
      case APPEND_ACCEPTED -> new RaftMessage.AppendAccepted(input.readLong());
      case APPEND_REJECTED -> new RaftMessage.AppendRejected(input.readInt(), input.readLong());
      case HEARTBEAT ->
          new RaftMessage.Heartbeat(LogPosition.read(input), input.readLong(), input.readBoolean());
      case HEARTBEAT_RESPONSE ->
          new RaftMessage.HeartbeatResponse(
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readBoolean(),
              input.readBoolean(),
              input.readBoolean());
      case VOTE_REQUEST ->
          new RaftMessage.VoteRequest(
              input.readBoolean(), input.readBoolean(), LogPosition.read(input));
      case VOTE_RESPONSE -> new RaftMessage.VoteResponse(input.readBoolean(), input.readBoolean());
      case START_ELECTION -> new RaftMessage.StartElection(LogPosition.read(input));
      case PROBE -> new RaftMessage.Probe(input.readLong(), input.readBoolean());
      case PROBE_RESPONSE ->
          new RaftMessage.ProbeResponse(
              input.readLong(),
              Encoding.readEnum(input, RaftMessage.ProbeStatus.values()),
              LogPosition.read(input),
              input.readLong(),
              Encoding.readMembers(input),
              Configuration.read(input),
              Configuration.read(input),
              readNodes(input));
    };
  }

  private static List<Integer> readNodes(ByteBuf input) {
    return Stream.generate(input::readInt).limit(Encoding.readCount(input, Integer.BYTES)).toList();
  }

  private static List<Entry> readEntries(ByteBuf input) {
    int count = Encoding.readCount(input, Entry.HEADER_BYTES);
    List<Entry> entries = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      entries.add(Entry.read(input));
    }
    return entries;
  }
}
